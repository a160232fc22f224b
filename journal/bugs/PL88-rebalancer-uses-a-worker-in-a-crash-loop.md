# PL88: the rebalancer moves experts to a worker in a crash loop

## Found by

Independent testing of the core.

## Symptom

A worker was killed every 4.5 s and restarted. After each return it got the only replicas of healthy workers' experts, so tokens were refused for 18 s of 60.

## Cause

Each change of the serving hosts requested a search, which excluded only workers whose load had failed.

## Fix

A host that stops serving twice within a minute gets no expert from a search for twice the duration of its crash loop. A worker that is only busy with a load does not count. Repairs still use such a host, since it may be the only host with a free slot.
A search ignores these backoffs if more than half of its hosts have one: two restarts of all workers would otherwise stop rebalancing, with the experts on a few hosts.

## Cost

After such a loop, its slots stay unused for 10 s to an hour. Every machine counts the crashes, so only a root that has itself restarted lacks them.

The second crash still refuses tokens. Until then, a crash loop looks like a single restart, after which a host must get experts again, and its period has no bound. `--min-replicas 2` prevents those refusals.

## Test

`RebalancerTest.GivesNoExpertToHostsInACrashLoopUntilItHasEnded` and the three tests after it in `src/control/rebalancer/rebalancer_test.cc`.
