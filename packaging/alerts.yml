# Prometheus alerting rules for one pipesort cluster. Scrape every coordinator: see docs/monitoring.md.
groups:
  - name: pipesort
    rules:
      - alert: PipesortDeadlineAtRisk
        expr: pipesort_job_deadline_at_risk == 1
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: Job {{ $labels.job_id }} is expected to miss its deadline.
          action: Run `pipesort status {{ $labels.job_id }}` for the bottleneck and the stragglers.
      - alert: PipesortDeadlineMissed
        expr: time() - (pipesort_last_late_job_finish_timestamp_seconds > 0) < 900
        labels: {severity: warning}
        annotations:
          summary: A {{ $labels.kind }} job has ended after its deadline in the last 15 minutes.
          action: Run `pipesort jobs`, and `pipesort status` for the late job.
      - alert: PipesortJobFailed
        expr: time() - pipesort_last_job_finish_timestamp_seconds{state="failed"} < 900
        labels: {severity: warning}
        annotations:
          summary: A {{ $labels.kind }} job has failed in the last 15 minutes.
          action: Run `pipesort jobs`, and `pipesort status` for the failed job.
      - alert: PipesortNoRecentSort
        expr: time() - pipesort_last_job_finish_timestamp_seconds{kind="sort", state="succeeded"} > 26 * 3600
        labels: {severity: critical}
        annotations:
          summary: No sort has succeeded for 26 hours.
          action: Check the scheduler that submits the nightly sort.
      # The series above exists only once a sort has succeeded.
      - alert: PipesortNoRecentSort
        expr: absent(pipesort_last_job_finish_timestamp_seconds{kind="sort", state="succeeded"})
        for: 26h
        labels: {severity: critical, history: empty}
        annotations:
          summary: No sort has succeeded for 26 hours, and the job history has no earlier one.
          action: Check the scheduler that submits the nightly sort, and run `pipesort jobs`.
      - alert: PipesortDatasetUnavailable
        expr: pipesort_dataset_unhealthy{health="unavailable"} == 1
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: A file of dataset {{ $labels.dataset }} has no reachable replica.
          action: Run `pipesort nodes`, and restart the workers that are down.
      - alert: PipesortDatasetDegraded
        expr: pipesort_dataset_unhealthy{health="degraded"} == 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Dataset {{ $labels.dataset }} has too few replicas, and automatic repair has not restored them.
          action: Run `pipesort repair`.
      - alert: PipesortNoLeader
        expr: absent(pipesort_leader == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No coordinator leads.
          action: Check that a coordinator runs and that etcd has a quorum. The coordinators log campaign_failed.
      - alert: PipesortWorkerDown
        expr: pipesort_worker_up == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Worker {{ $labels.worker }} is down.
          action: Restart or replace it.
      - alert: PipesortWorkerSlow
        expr: pipesort_worker_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Sorts avoid worker {{ $labels.worker }}, because its link or processor is slow.
          action: Run `pipesort nodes` for the measured rate. The worker is used again once it has recovered.
      - alert: PipesortStraggler
        expr: pipesort_job_stragglers > 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: A disk, link or processor is slow in job {{ $labels.job_id }}.
          action: Run `pipesort status {{ $labels.job_id }}` for the part and its mean rate.
      - alert: PipesortDiskFailed
        expr: pipesort_disk_failed == 1
        labels: {severity: warning}
        annotations:
          summary: Worker {{ $labels.worker }} has stopped using disk {{ $labels.disk }}.
          action: Run `pipesort nodes` for the reason.
      - alert: PipesortDiskAlmostFull
        expr: pipesort_disk_available_bytes / pipesort_disk_size_bytes < 0.1 and pipesort_disk_failed == 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Disk {{ $labels.disk }} of worker {{ $labels.worker }} is more than 90% full.
          action: Run `pipesort ls`, and remove datasets with `pipesort rm`.
      - alert: PipesortSlowCatalog
        expr: histogram_quantile(0.9, rate(pipesort_catalog_commit_seconds_bucket[15m])) > 1
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Catalog commits take more than a second.
          action: Check the disks of the etcd members.
      - alert: PipesortCatalogAlmostFull
        expr: max(pipesort_catalog_size_bytes > 0.7 * pipesort_catalog_quota_bytes)
        labels: {severity: warning}
        annotations:
          summary: The database of an etcd member has {{ $value | humanize1024 }}B. At its quota, no job can start or finish.
          action: Follow "etcd is full" in docs/catalog.md.
