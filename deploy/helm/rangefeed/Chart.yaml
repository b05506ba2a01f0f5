apiVersion: v2
name: rangefeed
description: A Rangefeed cluster and its sinks
version: 0.1.0
kubeVersion: ">=1.27.0-0"
