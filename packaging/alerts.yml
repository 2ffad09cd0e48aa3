# Prometheus alert rules for a studio whose hubs and stores run with --metrics.
groups:
  - name: rushes
    rules:
      # What the bucket may hold. Set it to your own.
      - record: rushes_bucket_capacity_bytes
        expr: vector(1e15)

      - alert: RushesBucketFillingUp
        expr: >
          max(predict_linear(rushes_store_bucket_bytes[7d], 14 * 86400))
          > on() rushes_bucket_capacity_bytes
        for: 6h
        labels: {severity: warning}
        annotations: {summary: "At this rate the bucket is full in two weeks. See `rushes usage` and `rushes admin retain`."}
      - alert: RushesBucketNearlyFull
        expr: max(rushes_store_bucket_bytes) > on() 0.9 * rushes_bucket_capacity_bytes
        labels: {severity: critical}
        annotations: {summary: "The bucket is nine tenths full. Once it is full, nothing commits."}
      - alert: RushesBucketFailing
        expr: rushes_store_bucket_is_failing == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.instance }} cannot use the bucket. `rushes admin status` says why."}
      - alert: RushesBucketRequestsFailing
        expr: rate(rushes_store_bucket_failures_total[10m]) > 1
        for: 30m
        labels: {severity: warning}
        annotations: {summary: "Requests from {{ $labels.instance }} to the bucket keep failing."}
      - alert: RushesBlocksLost
        expr: rushes_hub_lost_blocks > 0 or increase(rushes_store_damaged_blocks_total[1h]) > 0
        labels: {severity: critical}
        annotations: {summary: "The bucket has lost or damaged blocks. Run `rushes admin verify`."}
      - alert: RushesCollectorFailing
        expr: max(rushes_hub_collector_is_failing) == 1
        for: 1d
        labels: {severity: warning}
        annotations: {summary: "No space is coming back. `rushes admin collect` says why."}
      - alert: RushesProjectNearQuota
        expr: max(rushes_hub_fullest_quota_ratio) > 0.9
        for: 10m
        labels: {severity: warning}
        annotations: {summary: "A project has used nine tenths of its quota. `rushes usage` shows which."}
      - alert: RushesHubHasNoLeader
        expr: absent(rushes_hub_is_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations: {summary: "Nothing commits. See `rushes admin status`."}
      - alert: RushesHubWaitsForBucket
        expr: max(rushes_hub_is_waiting_for_bucket) == 1
        for: 2m
        labels: {severity: critical}
        annotations: {summary: "Nothing commits until a store can write to the bucket."}
      - alert: RushesHubDiskSlow
        expr: rushes_hub_disk_is_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "The disk of {{ $labels.instance }} has stalled, or is very slow."}
      - alert: RushesBackupOld
        expr: >
          time() - max(rushes_hub_last_backup_timestamp_seconds) > 2 * 86400
          and sum(increase(rushes_hub_submissions_total[1d] offset 1d)) > 0
        for: 1h
        labels: {severity: warning}
        annotations: {summary: "The hub has not been backed up for two days. See `rushes admin status`."}
