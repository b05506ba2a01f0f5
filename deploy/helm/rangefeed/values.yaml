# An image that you have built from deploy/Dockerfile. Required.
image: ""
imagePullSecrets: []

# A Secret with a node's ca.crt, tls.crt and tls.key. Required, unless insecure is true.
certsSecret: ""
# Lets anybody who can reach a pod do everything. This cannot be changed after the first start.
insecure: false

clusterDomain: cluster.local
# The label of Kubernetes nodes that says which can fail together. No two control nodes share
# a value, and nor do the capture nodes of a shard. With this default, its values are also the nodes' --zone.
topologyKey: topology.kubernetes.io/zone

control:
  storage: 10Gi
  storageClass: ""
  # As for the stores. "rangefeed backup" and "rangefeed restore" need them when you run those in a control node's pod.
  envSecret: ""
  serviceAccount: ""
  args: []
  resources:
    requests: {cpu: 1, memory: 1Gi}
  nodeSelector: {}
  tolerations: []

store:
  # How many stores to run for each value of topologyKey, such as {us-east-1a: 2, us-east-1b: 2, us-east-1c: 2}.
  # At least three racks are required.
  racks: {}
  storage: 100Gi
  storageClass: ""
  # The store's --memory. Request about twice that, so that the page cache has room too.
  memory: 4GiB
  # Backups need keys for S3. Name a Secret of environment variables, or a service account that has a role in your cloud.
  envSecret: ""
  serviceAccount: ""
  args: []
  resources:
    requests: {cpu: 3, memory: 8Gi}
  nodeSelector: {}
  tolerations: []

capture:
  # Each shard has two nodes.
  shards: 1
  storage: 25Gi
  storageClass: ""
  memory: 512MiB
  disk: 20GiB
  args: []
  resources:
    requests: {cpu: 2, memory: 1Gi}
  nodeSelector: {}
  tolerations: []

# Each sink, by its name. For example:
#
#   warehouse:
#     kind: parquet
#     args: [--to, "s3://lake/rangefeed", --interval, 5m]
#     certsSecret: consumer-warehouse
#     envSecret: aws-credentials  # A Secret of environment variables.
#     serviceAccount: lake        # Or one that has a role in your cloud.
#     partitions: 8
#     workers: 2                  # Pods that share the partitions. Without this, each partition has a pod.
#     tables: |                   # The text of its tables file.
#       ...
#     resources: {}
sinks: {}
