# Prometheus for the three nodes of docs/installation.md. List every node, because the alerts combine their metrics.
global: {scrape_interval: 5s, evaluation_interval: 5s}
rule_files: [/etc/prometheus/alerts.yaml]
scrape_configs:
# The alert ScrapeFailing selects this job by its name.
- job_name: sentinel-sync
  scheme: https
  tls_config: {ca_file: /etc/prometheus/sentinel-sync-ca.crt}
  # This file holds the value of SENTINEL_SYNC_READ_ONLY_TOKEN.
  authorization: {credentials_file: /etc/prometheus/sentinel-sync-token}
  static_configs:
  - targets: [sync-0.internal.example:8081, sync-1.internal.example:8081, sync-2.internal.example:8081]
