# In each pair of series, "bad" must raise the alert and "good" must not.
rule_files: [../../../monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - {series: 'nelfs_server_log_waiters{volume="bad"}', values: 3+0x20}
      - {series: 'nelfs_server_log_waiters{volume="good"}', values: 0+0x19 3}
      - {series: 'nelfs_server_call_duration_seconds_bucket{volume="bad", class="metadata", le="0.1"}', values: 0+950x20}
      - {series: 'nelfs_server_call_duration_seconds_bucket{volume="bad", class="metadata", le="1"}', values: 0+1000x20}
      - {series: 'nelfs_server_call_duration_seconds_bucket{volume="bad", class="metadata", le="+Inf"}', values: 0+1000x20}
      - {series: 'nelfs_server_call_duration_seconds_bucket{volume="good", class="metadata", le="0.1"}', values: 0+995x20}
      - {series: 'nelfs_server_call_duration_seconds_bucket{volume="good", class="metadata", le="1"}', values: 0+1000x20}
      - {series: 'nelfs_server_call_duration_seconds_bucket{volume="good", class="metadata", le="+Inf"}', values: 0+1000x20}
      - {series: 'nelfs_server_call_errors_total{volume="bad", errno="EIO"}', values: 0+0x19 1}
      - {series: 'nelfs_server_call_errors_total{volume="good", errno="ENOENT"}', values: 0+100x20}
      - {series: 'nelfs_certificate_expiry_timestamp_seconds{volume="bad"}', values: 1000000+0x20}
      - {series: 'nelfs_certificate_expiry_timestamp_seconds{volume="good"}', values: 2000000+0x20}
      - {series: 'nelfs_server_free_inodes{volume="bad"}', values: 4+0x20}
      - {series: 'nelfs_server_inodes{volume="bad"}', values: 100+0x20}
      - {series: 'nelfs_server_free_inodes{volume="good"}', values: 6+0x20}
      - {series: 'nelfs_server_inodes{volume="good"}', values: 100+0x20}
      - {series: 'nelfs_mount_volumes{instance="a"}', values: 1+0x20}
      - {series: 'nelfs_mount_volumes{instance="b"}', values: 1+0x20}
      - {series: 'nelfs_mount_volumes{instance="c"}', values: 1+0x20}
      - {series: 'nelfs_mount_volume_unavailable{instance="a", volume="good"}', values: 1+0x20}
      - {series: 'nelfs_server_role{volume="bad", role="failed"}', values: 1+0x20}
      - {series: 'nelfs_server_role{volume="good", role="primary"}', values: 1+0x20}
      - {series: 'nelfs_server_role{volume="good", role="standby"}', values: 1+0x20}
      - {series: 'nelfs_server_standby_in_sync{volume="bad"}', values: 0+0x20}
      - {series: 'nelfs_server_standby_in_sync{volume="good"}', values: 1+0x17 0 0 0}
      - {series: 'nelfs_server_standby_in_sync{volume="bad", instance="other"}', values: 1+0x20}
      - {series: 'nelfs_server_replication_lag_seconds{volume="bad", instance="other"}', values: 2+0x20}
      - {series: 'nelfs_server_replication_lag_seconds{volume="good"}', values: 0.01+0x20}
    promql_expr_test:
      - expr: count by (alertname, volume) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{alertname="NelfsLogFull", volume="bad"}', value: 1}
          - {labels: '{alertname="NelfsSlowCalls", volume="bad"}', value: 1}
          - {labels: '{alertname="NelfsIOErrors", volume="bad"}', value: 1}
          - {labels: '{alertname="NelfsCertificateExpiring", volume="bad"}', value: 1}
          - {labels: '{alertname="NelfsVolumeAlmostFull", volume="bad"}', value: 1}
          - {labels: '{alertname="NelfsVolumeFailed", volume="bad"}', value: 1}
          - {labels: '{alertname="NelfsNoPrimary", volume="bad"}', value: 1}
          - {labels: '{alertname="NelfsMirrorDegraded", volume="bad"}', value: 1}
          - {labels: '{alertname="NelfsReplicationLag", volume="bad"}', value: 1}
