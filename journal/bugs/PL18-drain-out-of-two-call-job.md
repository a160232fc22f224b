# PL18: `drain` moves experts out of a two-call job

## Found by

independent testing of placement changes and of the operator's commands

## Symptom

`drain` reported safe after it had moved an expert to a machine outside a running two-call job, whose tokens for it were then refused.

## Cause

Without workers, every member was a target.

## Fix

The status names the ranks of each job that has passed a dispatch barrier. Without workers, a job that has all experts' machines counts too.
The commands take their targets from those ranks, and refuse a placement in which such a job loses an expert's last host.

With only that, an `undrain` just after a restart was refused if the machine had returned before its rank. It now waits for such ranks.

## Cost

A status field.

## Test

`test_drain_keeps_the_experts_of_a_two_call_job_on_its_ranks` and `test_undrain_waits_for_the_lost_rank_of_a_two_call_job`.
