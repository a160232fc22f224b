# PL890: an intermittent fault of all workers makes the rebalancer move most experts

**Open.**

## Found by

Independent testing of a fix, on real processes.

## Symptom

Three passes failed, one step succeeded, and another pass failed. After the recovery, the rebalancer moved 96 of 128 replicas, and the initial placement stayed rejected.

## Cause

The fix of [PL888](PL888-recovered-workers-lose-their-experts.md) marks an expert that raises in two outages, and one good batch ends an outage. A broken layer looks the same until that layer's next call. The marks then stay, as in [PL881](PL881-invalid-rows-block-drain.md); a trial of a marked replica would end both. No fix was tried.

## Test

`test_intermittent_outage_of_a_worker_marks_no_expert` in `tests/client/test_failing_replicas.py`, an expected failure. Only `--runxfail` runs it.
