# The least that Prometheus needs. The addresses are the "metrics" fields of cluster.json.
global:
  scrape_interval: 15s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: paddock
    static_configs:
      - targets: ["m1:9400", "m2:9400", "m3:9400", "b1:9410", "b2:9410", "b3:9410"]
