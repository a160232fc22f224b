# What the fixes of version 0.4.0 cost

Each comparison alternated 615ae9a with a later commit, three times, on a host with 32 cores that ran nothing else. All runs are of real processes, and verified
every token. The [manual](../docs/performance.md#this-version-against-030) has the last comparisons: a8f6867 without faults, and 61f88a1 with them.

| Commit | Has | `reference`, step p50 | 615ae9a beside it | Step with a kill |
|---|---|---|---|---|
| 56a78aa | About 210 fixes, without NW11 | 0.87-0.90 s | 0.89-0.90 s | Not run |
| e0c4ce4 | The first fix of [NW11](bugs/NW11-late-prices.md) | 1.05-1.06 s | 0.88-0.90 s | 2.12-2.20 s, against 1.77-1.80 s |
| 12f748c | The narrowed fix | 0.90-0.94 s | 0.87-1.00 s | 2.05-2.07 s, against 1.78-1.83 s |
| 87efc10 | About 50 further fixes | 0.90-0.99 s | 0.91-0.92 s | Not run |
| 61f88a1 | Nearly the same, on a slower host | 1.00-1.07 s | 1.03-1.06 s | In the manual |

- NW11 held every step of `reference` for its prices, although its load ratio was 0.93. The planner, with its default latency, had shown a cost of 1% on random
  scenarios. Only this measurement showed the 20%, and the rule was narrowed.
- The step with a kill stays 15% slower. The hold after a change of the graph is the likely cause; that was not isolated.
- In the comparison of 12f748c, the hypervisor withheld 70 CPU seconds from one run of 615ae9a, which is its 1.00 s, and 16 from one of 12f748c.
- The comparisons of 87efc10 and 61f88a1 lost up to 41 CPU seconds a run to the hypervisor, so the manual keeps a8f6867's figures for the cases that are bound by the CPUs.
- With only 40 steps, which include the start, `decode/small` had 24,200-38,800 tokens a second on 12f748c, against 39,900-41,800. With 400 the ranges overlap.

## Faults on 1,000 processes

A history checker that is not the project's ran on an idle host, for 70 s with each of three seeds. The faults were kills of the root, of several machines
and of an etcd member, pauses, wiped disks and placement changes. 74a67bf had no violation in 49 faults and 1,573 committed steps, and 615ae9a none in 49 and 1,728.
Three similar runs of 1e49a0c at load averages of several hundred had steps time out, and did not recover in 70 s. Two of them had many epochs with unchanged
members; the cause was not isolated.
