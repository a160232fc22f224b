# JB578: without etcd, any machine's death turns non-durable refusals into timeouts

## Found by

A test of the fix of JB409 with three faults at once.

## Symptom

With two etcd members paused and an unneeded machine dead, each step with a refused token timed out.

## Cause

A side that cannot record a loss may be the one that is cut off from etcd, and so may have been evicted.

## Fix

A process that has exited evicts nobody. While its side cannot record a loss, a machine asks the kernel each second whether a missing neighbor on its host still has its abstract socket, and floods the answer.
A majority whose missing members are all proven dead trusts its epoch. The proof is renewed, so it ends within a second of a restart.

A closed connection was rejected as evidence, since a live process can close it. So was a refused TCP connection, which a firewall can cause.

## What remains

A machine that is paused or cut off, or that has no surviving neighbor on its host, may be alive with a path to etcd. It can then evict the others and get the refused expert, and no message tells that from its death.
Even a single machine can do so, since a side of any size takes over from a root that has stopped writing. The others receive the same messages in both histories, so any rule that refuses in one repeats [JB409](JB409-evicted-machine-refuses-token.md) in the other.
Forbidding that takeover would bring back the lasting outage of NW320. Such steps still time out, and name etcd.

## Cost

One more field in a link state. A machine in that state is also ready again.

## Test

`test_death_of_an_unneeded_machine_delays_no_refusal_without_etcd` in `tests/client/test_non_durable_jobs.py`, and `ExitDetectorTest`, which also requires the wait without a proof. The first has an expected failure for a paused machine, which only `--runxfail` runs.
