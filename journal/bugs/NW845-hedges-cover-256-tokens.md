# NW845: a short step of 1,000 tokens waits for the eviction of a paused relay

**Open.**

## Found by

Independent testing of hedging, on real processes.

## Symptom

A step of 1,000 tokens, whose links need 2 ms, took 0.73-0.78 s instead of 0.02 s beside a paused relay. With 200 tokens, or two data threads, it went around the relay.

## Cause

As read from the code: `kMaxHedgeBurst` allows 256 hedges at once, and the send window admits more tokens than that. The others wait for the epoch. No fix was tried.

## Test

`test_short_step_of_1000_tokens_avoids_a_paused_relay` in `tests/network/test_open_routing_bugs.py`, an expected failure. Only `--runxfail` runs it.
