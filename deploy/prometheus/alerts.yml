# Alert rules for the metrics of `hulmesh dashboard`. docs/monitoring.md explains each kind of problem.
groups:
  - name: hulmesh
    rules:
      - alert: HulmeshExporterDown
        expr: up{job="hulmesh"} == 0
        for: 1m
        labels:
          severity: critical
        annotations:
          summary: The exporter {{ $labels.instance }} does not answer.
      - alert: HulmeshProblem
        expr: hulmesh_problem == 1
        for: 1m
        annotations:
          summary: "`hulmesh status` on {{ $labels.instance }} lists {{ $labels.kind }}."
      - alert: HulmeshStepsFail
        expr: >
          increase(hulmesh_failed_steps_total[5m])
          + increase(hulmesh_non_durable_failed_steps_total[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: Steps have failed in the last 5 minutes.
      - alert: HulmeshTokensRefused
        expr: >
          increase(hulmesh_refused_tokens_total[5m])
          + increase(hulmesh_non_durable_refused_tokens_total[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: Tokens were refused in the last 5 minutes; `hulmesh events` has the cause.
      - alert: HulmeshSlowSteps
        expr: >
          histogram_quantile(0.99, rate(hulmesh_step_seconds_bucket[5m]))
          > 3 * histogram_quantile(0.5, rate(hulmesh_step_seconds_bucket[1h]))
        for: 10m
        labels:
          severity: warning
        annotations:
          summary: The p99 step time is 3 times the hour's median; `hulmesh steps` names the party.
      - alert: HulmeshMembershipFlaps
        expr: max_over_time(hulmesh_epoch[10m]) - min_over_time(hulmesh_epoch[10m]) > 10
        labels:
          severity: warning
        annotations:
          summary: More than 10 epochs began in 10 minutes; `hulmesh events` has their causes.
      - alert: HulmeshStillDrained
        expr: hulmesh_drained_machines > 0
        for: 1d
        labels:
          severity: warning
        annotations:
          summary: Machines have been drained for a day; `hulmesh undrain` returns them.
