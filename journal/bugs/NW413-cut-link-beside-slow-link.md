# NW413: a cut link beside a slow one stalls a short step

**Open.**

## Found by

A fault test on real processes.

## Symptom

If a link runs at 25% and one of the next machine is cut, a short step takes 0.75 s, until the link's eviction.

## Cause

Suspected, and not traced: hedging resends the attempts whose trees have the silent link, but not those that are tunneled through it.

## Test

`test_short_step_avoids_a_cut_link_beside_a_slow_one` in `tests/network/test_open_routing_bugs.py`, an expected failure. Only `--runxfail` runs it.
