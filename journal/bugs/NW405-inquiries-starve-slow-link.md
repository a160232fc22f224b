# NW405: inquiries about a slow step starve a slow link

**Open.**

## Found by

A fault test on real processes.

## Symptom

On a line of 200 machines with one link at 10% of 1 Mbit/s, a step whose tokens need at most 25 s times out after 90 s.

## Cause

As read from the code: each rank of a call that is 3 s old asks the root every 3 s, and answers its inquiries (`CallTracker::Poll`, `JobService::AnswerInquiry`). These messages are routed one by one, and have strict priority over tokens.

## Test

`test_inquiries_of_200_machines_do_not_starve_a_slow_link` in `tests/network/test_open_routing_bugs.py`, an expected failure. Only `--runxfail` runs it.
