# A Prometheus for one cluster. List every node's --listen address.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: rangefeed
    static_configs:
      - targets: [10.0.0.1:7400, 10.0.0.4:7600, 10.0.0.9:7500]
    # With TLS, after `rangefeed cert monitor prometheus`:
    # scheme: https
    # tls_config:
    #   ca_file: monitor-prometheus/ca.crt
    #   cert_file: monitor-prometheus/tls.crt
    #   key_file: monitor-prometheus/tls.key
