rule_files:
  - alerts.yml

scrape_configs:
  - job_name: poolstore
    scrape_interval: 15s
    metrics_path: /_poolstore/metrics
    # Basic authentication sends the secret, so keep it inside TLS. Nodes without tls-cert need `scheme: http`.
    scheme: https
    # tls_config: {ca_file: poolstore-ca.pem} # for a private authority
    basic_auth: # from: poolstore key create prometheus --permission metrics
      username: prometheus
      password_file: poolstore.secret
    static_configs: # list every node: the control leader, which can be any, exports the cluster's state
      - targets: ["node1:9000", "node2:9000", "node3:9000"]
