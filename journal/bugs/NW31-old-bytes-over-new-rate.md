# NW31: an idle status divides old bytes by a link's new rate

## Found by

Independent testing of the pages and reports.

## Symptom

When a link's rate changed after the latest step, that step's busy time and heat changed too. The dashboard never showed drained machines.

## Cause

The telemetry had a step's bytes, but not the rate at which they were sent. The page ignored `drained_machines`.

## Fix

Each machine notes its links' measured rates when a step commits. Busy times, the busiest links, the ideal switch and the heat map use that `step_fraction`. A tile lists the drained machines.

## Cost

12 bytes of telemetry for each machine. A slowdown that is measured only after a step's commit counts from the next step.

## Test

`test_busy_time_of_a_step_stays_when_the_rate_changes_later` and `test_dashboard_forgets_a_removed_cluster_and_shows_drained_machines`.
