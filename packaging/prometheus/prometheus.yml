# A Prometheus configuration for the example network of docs/operating/deployment.md.
global:
  scrape_interval: 5s
  evaluation_interval: 5s

rule_files: [alerts.yml]

scrape_configs:
  # The alert rules depend on this job name.
  - job_name: treecast-manager
    scheme: https
    tls_config: {ca_file: /etc/prometheus/treecast/ca.crt}
    authorization: {credentials_file: /etc/prometheus/treecast/viewer.token}
    static_configs:
      - targets: ["192.0.2.11:7400", "192.0.2.12:7400", "192.0.2.13:7400"]

  # These ports are open only after "treecast init --metrics-port 7410".
  - job_name: treecast-node
    static_configs:
      - targets: ["192.0.2.21:7410", "192.0.2.22:7410", "192.0.2.23:7410", "192.0.2.24:7410"]
      - targets: ["192.0.2.31:7410", "192.0.2.32:7410"]
