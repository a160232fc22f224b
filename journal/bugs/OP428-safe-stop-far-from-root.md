# OP428: `down --if-safe` always refuses far from the root

## Found by

A test on real processes in network namespaces.

## Symptom

At a round trip of 290 ms, a drained host six hops from the root "may have the only copy of some results", although none is stored.

## Cause

`PrepareStop` had a constant timeout, which left 1.5 s for the root's answer. Six hops need 1.74 s, so the node gives its local status, which has no result counts.

## Fix

The timeout doubles with each attempt, from 2 s to 16 s.

## Cost

If no node answers, the refusal takes 14 s instead of 10 s.

## Test

`test_drained_host_six_slow_hops_from_the_root_is_safe_to_stop` in `tests/network/test_open_network_bugs.py`. It takes long and depends on the host's speed, so only `--runxfail` runs it.
