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
        expr: increase(hulmesh_failed_steps_total[5m]) > 0
        labels:
          severity: warning
        annotations:
          summary: Steps have failed in the last 5 minutes.
