# For `promtool test rules`. In each test one series should fire the alert, and the others not.
rule_files: [../../packaging/alerts.yml]

tests:
  - interval: 1m
    input_series:
      - {series: 'up{job="strake", instance="a"}', values: 0x9}
      - {series: 'up{job="strake", instance="b"}', values: 1x9}
      - {series: 'up{job="node"}', values: 0x9}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples: [{labels: '{alertname="StrakeDown", job="strake", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_cluster_serving{job="a"}', values: 0x20}
      - {series: 'strake_cluster_serving{job="b", instance="a"}', values: 0x20}
      - {series: 'strake_cluster_serving{job="b", instance="b"}', values: 1x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeNoPrimary", job="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_cluster_can_lose_one{job="a"}', values: 0x20}
      - {series: 'strake_cluster_can_lose_one{job="b", instance="a"}', values: 0x20}
      - {series: 'strake_cluster_can_lose_one{job="b", instance="b"}', values: 1x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeCannotLoseAMember", job="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_problems{instance="a"}', values: 1x20}
      - {series: 'strake_problems{instance="b"}', values: 0x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeProblem", instance="a"}', value: 1}]

  # The member from which b's backup was taken has been down for a day.
  - interval: 4m
    input_series:
      - {series: 'strake_backup_age_seconds{job="a"}', values: 0+240x400}
      - {series: 'strake_backup_age_seconds{job="b", instance="a"}', values: _x30 0+240x3}
      - {series: 'strake_backup_age_seconds{job="b", instance="b"}', values: 999999x400}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 26h30m
        exp_samples: [{labels: '{alertname="StrakeBackupOverdue", job="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_disk_free_bytes{folder="log"}', values: 100000000000-100000000x60}
      - {series: 'strake_disk_free_bytes{folder="pages"}', values: 100000000000-1000000x60}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 50m
        exp_samples: [{labels: '{alertname="StrakeDiskFilling", folder="log"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_archive_lag_bytes{instance="a"}', values: 60x20}
      - {series: 'strake_archive_lag_bytes{instance="b"}', values: 40x20}
      - {series: 'strake_archive_lag_limit_bytes{instance="a"}', values: 100x20}
      - {series: 'strake_archive_lag_limit_bytes{instance="b"}', values: 100x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeArchiveBehind", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_cleaner_lag_bytes{instance="a"}', values: 80x20}
      - {series: 'strake_cleaner_lag_bytes{instance="b"}', values: 70x20}
      - {series: 'strake_cleaner_lag_limit_bytes{instance="a"}', values: 100x20}
      - {series: 'strake_cleaner_lag_limit_bytes{instance="b"}', values: 100x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeCleanerBehind", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_commit_seconds_bucket{instance="a", le="0.256"}', values: 0+950x20}
      - {series: 'strake_commit_seconds_bucket{instance="a", le="0.512"}', values: 0+1000x20}
      - {series: 'strake_commit_seconds_bucket{instance="a", le="+Inf"}', values: 0+1000x20}
      - {series: 'strake_commit_seconds_bucket{instance="b", le="0.256"}', values: 0+999x20}
      - {series: 'strake_commit_seconds_bucket{instance="b", le="0.512"}', values: 0+1000x20}
      - {series: 'strake_commit_seconds_bucket{instance="b", le="+Inf"}', values: 0+1000x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeSlowCommits", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_failures_total{cause="corrupt"}', values: 0+1x20}
      - {series: 'strake_failures_total{cause="conflict"}', values: 0+99x20}
      - {series: 'strake_failures_total{cause="storage_full"}', values: 5x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeFailingRequests", cause="corrupt"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_oldest_snapshot_seconds{instance="a"}', values: 8000x20}
      - {series: 'strake_oldest_snapshot_seconds{instance="b"}', values: 1200x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeOldSnapshot", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_oldest_check_out_seconds{instance="a"}', values: 1300000x20}
      - {series: 'strake_oldest_check_out_seconds{instance="b"}', values: 600000x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeOldCheckOut", instance="a"}', value: 1}]

  - interval: 1m
    input_series:
      - {series: 'strake_check_out_bytes{instance="a"}', values: 1300000x20}
      - {series: 'strake_check_out_bytes{instance="b"}', values: 1200000x20}
    promql_expr_test:
      - expr: count without (alertstate, severity) (ALERTS{alertstate="firing"})
        eval_time: 15m
        exp_samples: [{labels: '{alertname="StrakeCheckOutsFilling", instance="a"}', value: 1}]
