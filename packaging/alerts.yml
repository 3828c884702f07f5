# Prometheus's alert rules for Strake. docs/monitoring.md explains them.
# Scrape each database as one job whose name begins with "strake".
groups:
  - name: strake
    rules:
      - alert: StrakeDown
        expr: up{job=~"strake.*"} == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The server does not answer. See its log.

      - alert: StrakeNoPrimary
        expr: max by (job) (strake_cluster_serving) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No member serves. Run `strake cluster status`.

      - alert: StrakeProblem
        expr: strake_problems > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: The server reports a problem. Run `strake status`.

      - alert: StrakeCannotLoseAMember
        expr: max by (job) (strake_cluster_can_lose_one) == 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: The loss of one more machine may stop the cluster. Run `strake cluster status`.

      # A member knows only of the backups that were taken from it, and may be down for a while.
      - alert: StrakeBackupOverdue
        expr: min by (job) (min_over_time(strake_backup_age_seconds[25h])) > 3600
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: No backup has finished in 26 hours. Run `strake backup`.

      - alert: StrakeDiskFilling
        expr: >
          strake_disk_free_bytes < 2 * 1024^3
          or predict_linear(strake_disk_free_bytes[6h], 24 * 3600) < 0
        for: 30m
        labels: {severity: warning}
        annotations:
          summary: The disk is nearly full, or will be within a day. Saves then fail.

      - alert: StrakeArchiveBehind
        expr: strake_archive_lag_bytes > strake_archive_lag_limit_bytes / 2
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: The archive is behind, and will get a gap at `archive-limit`. Check its disk.

      - alert: StrakeCleanerBehind
        expr: strake_cleaner_lag_bytes > 0.75 * strake_cleaner_lag_limit_bytes
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: The disk of the pages is too slow for the commits, which are being held back.

      - alert: StrakeSlowCommits
        expr: histogram_quantile(0.99, rate(strake_commit_seconds_bucket[5m])) > 0.256
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Saves are slow. `strake top` shows which stage takes the time.

      - alert: StrakeFailingRequests
        expr: rate(strake_failures_total{cause=~"corrupt|storage_full|limit_exceeded"}[5m]) > 0
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Requests keep failing for a cause that no rerun mends.

      - alert: StrakeOldSnapshot
        expr: strake_oldest_snapshot_seconds > 2 * 3600
        labels: {severity: warning}
        annotations:
          summary: A view has kept old versions for over two hours. `strake status` says whose it is.

      - alert: StrakeOldCheckOut
        expr: strake_oldest_check_out_seconds > 14 * 24 * 3600
        labels: {severity: warning}
        annotations:
          summary: A check-out is over two weeks old. Run `strake check-out list`.

      # One account alone is refused at half of the 3 MiB.
      - alert: StrakeCheckOutsFilling
        expr: strake_check_out_bytes > 0.4 * 3 * 1024^2
        labels: {severity: warning}
        annotations:
          summary: New check-outs may soon be refused for lack of room. Run `strake check-out list`, also with `--ended`.
