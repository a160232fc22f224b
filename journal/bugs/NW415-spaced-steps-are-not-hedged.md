# NW415: steps with idle time between them are not hedged

**Open.**

## Found by

A fault test on real processes.

## Symptom

If steps of 10 ms are 0.5 s apart, one beside a paused relay takes 0.65 s.

## Cause

As read from the code: `LinkProber::RecordOutcomes` takes the interval between two outcomes as the duration of a step, including idle time. The hedge comes after twice that interval.

## Test

`test_step_after_an_idle_interval_avoids_a_paused_relay` in `tests/network/test_open_routing_bugs.py`, an expected failure.
