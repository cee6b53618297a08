rule_files:
  - alerts.yml

scrape_configs:
  - job_name: poolstore
    scrape_interval: 15s
    metrics_path: /_poolstore/metrics
    # Basic authentication sends the secret, so keep it inside TLS. Nodes without tls-cert need `scheme: http`.
    scheme: https
    # tls_config: {ca_file: poolstore-ca.pem} # for a private authority
    basic_auth: &credentials # from: poolstore key create prometheus --permission metrics
      username: prometheus
      password_file: poolstore.secret
    # The cluster lists its nodes, without those that are evicted or retired. Give one URL, that of the load balancer:
    # Prometheus keeps the last list of a URL that has stopped answering.
    http_sd_configs:
      - url: https://s3.example.com/_poolstore/targets
        refresh_interval: 30s
        basic_auth: *credentials
        # tls_config: {ca_file: poolstore-ca.pem}
