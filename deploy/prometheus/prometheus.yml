# An example. alerts.yml relies on the name ferry-controller.
global:
  scrape_interval: 10s
  evaluation_interval: 10s

rule_files: [alerts.yml]

scrape_configs:
  - job_name: ferry-controller
    static_configs:
      - targets: ["10.0.0.1:7401", "10.0.0.2:7401", "10.0.0.3:7401"]
  - job_name: ferry-agent
    static_configs:
      - targets: ["10.0.1.1:7501", "10.0.1.2:7501"]
