# JB1095: the reservations of a failed dispatch fail the next step

Open.

## Found by

A test on real processes under limits on their memory.

## Symptom

With two data threads, about a third of the small steps that directly followed a dispatch with `NO_CAPACITY` failed too. None did after a wait of 50 ms, or with one data thread.

## Cause

By reading: the outcome reaches the client before each data thread has closed the call and returned its reservation.

## Why it is open

No fix was built. A refused admission would have to wait until the data threads have applied the node's earlier commands.

## Test

`test_small_step_directly_follows_a_refused_dispatch` in `tests/network/test_node_memory.py` is an expected failure.
