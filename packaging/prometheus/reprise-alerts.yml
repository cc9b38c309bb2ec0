# Alerting rules for Prometheus. The section "Monitoring" of docs/operations.md says what to do for each.
groups:
  - name: reprise
    rules:
      # A target counts as a node for a day after it last exported a metric of Reprise, whatever its job is called.
      - alert: RepriseNodeIsDown
        expr: |
          up == 0 and on (job, instance) (
            last_over_time(reprise_store_writable[1d])
            or last_over_time(reprise_agent_spool_bytes[1d])
            or last_over_time(reprise_trailing_halts_total[1d]))
        for: 2m
        labels: { severity: critical }
        annotations: { summary: "The node {{ $labels.instance }} does not answer" }
      - alert: RepriseRecordingHasGaps
        expr: increase(reprise_agent_gaps_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "Recordings of {{ $labels.instance }} have gaps of the kind {{ $labels.kind }}" }
      - alert: RepriseScriptsRunUnrecorded
        expr: increase(reprise_agent_refusals_total[5m]) > 0
        labels: { severity: warning }
        annotations: { summary: "Scripts run unrecorded on {{ $labels.instance }}" }
      - alert: RepriseScriptsWaitForAgent
        expr: rate(reprise_agent_stall_seconds_total[5m]) > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "Scripts wait for the agent of {{ $labels.instance }}" }
      - alert: RepriseSavesAreSlow
        expr: histogram_quantile(0.99, rate(reprise_agent_save_delay_seconds_bucket[5m])) > 0.25
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The slowest 1% of the saves of {{ $labels.instance }} take over 0.25 s" }
      - alert: RepriseSpoolIsHalfFull
        expr: reprise_agent_spool_bytes > reprise_agent_spool_quota_bytes / 2
        labels: { severity: critical }
        annotations: { summary: "Unsaved events take over half of the spool of {{ $labels.instance }}" }
      - alert: RepriseSpoolIsHeld
        expr: reprise_agent_held_spool_files > 0
        labels: { severity: warning }
        annotations: { summary: "The agent of {{ $labels.instance }} holds back old unsaved events" }
      - alert: RepriseRunningScriptCannotBeReplayed
        expr: increase(reprise_trailing_halts_total[10m]) > 0
        labels: { severity: warning }
        annotations: { summary: "A trailing replay on {{ $labels.instance }} has halted" }
      - alert: RepriseStoreIsBehind
        expr: reprise_store_caught_up == 0
        for: 10m
        labels: { severity: critical }
        annotations: { summary: "The store {{ $labels.instance }} cannot catch up with its peers" }
      - alert: RepriseStoreCannotSave
        expr: reprise_store_writable == 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "The store {{ $labels.instance }} cannot save" }
      - alert: RepriseIndexOfStartsIsBehind
        expr: reprise_store_start_index_delay_seconds > 120
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The store {{ $labels.instance }} summarizes starts over two minutes late" }
      - alert: RepriseNewFailureGroup
        expr: sum by (state) (increase(reprise_store_failure_groups_total[15m])) > 0
        labels: { severity: warning }
        annotations: { summary: "'reprise failures' has a {{ $labels.state }} group" }
      - alert: RepriseWebhookFails
        expr: increase(reprise_store_webhook_errors_total[15m]) > 0
        labels: { severity: warning }
        annotations: { summary: "The store {{ $labels.instance }} cannot post to store.failure_webhook" }
      - alert: RepriseStoreHasQuarantine
        expr: reprise_store_quarantined_bytes > 0
        labels: { severity: warning }
        annotations: { summary: "The store {{ $labels.instance }} has runs that its peers lack" }
      - alert: RepriseDiskCorruptsData
        expr: reprise_store_damaged_objects > 0 or increase(reprise_store_repairs_total[1h]) > 0
        labels: { severity: critical }
        annotations: { summary: "The disk of the store {{ $labels.instance }} has corrupted data" }
