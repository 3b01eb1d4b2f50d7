# An example for Prometheus. The alerts and the dashboard rely on these job names.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: nelfs-server
    static_configs:
      - targets: ["server1.example:7449", "server2.example:7449"]
  - job_name: nelfs-mount
    static_configs:
      - targets: ["workstation1.example:7448"]
