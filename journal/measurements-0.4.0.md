# What the fixes of version 0.4.0 cost

Each comparison alternated 615ae9a with a later commit, three times, on a host with 32 cores that ran nothing else. All runs are of real processes, and verified
every token. The manual of version 0.4.0 has the last comparison, of a8da329, whose runs had 4 to 29 s of steal.

| Commit | Has | `reference`, step p50 | 615ae9a beside it | Step with a kill |
|---|---|---|---|---|
| 56a78aa | About 210 fixes, without NW11 | 0.87-0.90 s | 0.89-0.90 s | Not run |
| e0c4ce4 | The first fix of [NW11](bugs/NW11-late-prices.md) | 1.05-1.06 s | 0.88-0.90 s | 2.12-2.20 s, against 1.77-1.80 s |
| 12f748c | The narrowed fix | 0.90-0.94 s | 0.87-1.00 s | 2.05-2.07 s, against 1.78-1.83 s |
| a8f6867 | Further fixes | 0.87-0.89 s | 0.86-0.88 s | Not run |
| 87efc10 | About 50 further fixes | 0.90-0.99 s | 0.91-0.92 s | Not run |
| 61f88a1 | Nearly the same, on a slower host | 1.00-1.07 s | 1.03-1.06 s | 2.06-2.12 s, against 1.78-1.81 s |
| a8da329 | All fixes of the nodes | 0.92-1.04 s | 0.94-0.97 s | In the manual |

- NW11 held every step of `reference` for its prices, although its load ratio was 0.93. The planner, with its default latency, had shown a cost of 1% on random
  scenarios. Only this measurement showed the 20%, and the rule was narrowed.
- The step with a kill stays 15% slower. The hold after a change of the graph is the likely cause; that was not isolated.
- In the comparison of 12f748c, the hypervisor withheld 70 CPU seconds from one run of 615ae9a, which is its 1.00 s, and 16 from one of 12f748c.
- The comparisons of 87efc10 and 61f88a1 lost up to 41 CPU seconds a run to the hypervisor.
- With only 40 steps, which include the start, `decode/small` had 24,200-38,800 tokens a second on 12f748c, against 39,900-41,800. With 400 the ranges overlap.

## The manual's large steps

615ae9a alternated with 76cbcc3 on a host without AVX-512. Each run had all cases, and took 4 to 5 minutes. The CPUs waited for the hypervisor for 243, 121 and 28 s in the runs of 615ae9a,
and for 145, 4 and 2 s in those of 76cbcc3, so the third pair compares best. Times are those of the mean step, in seconds. The recorded traffic had seed 31.

| Case | 615ae9a | 76cbcc3 |
|---|---|---|
| `reference` | 0.92, 1.03, 0.91 | 1.01, 0.92, 0.95 |
| `--compression off` | 1.18, 1.19, 1.18 | 1.20, 1.20, 1.22 |
| `--no-fsync` | 0.89, 1.05, 0.86 | 0.96, 0.90, 0.91 |
| `--expert-mode client` | 1.15, 1.50, 1.15 | 1.33, 1.06, 1.08 |
| `--link-rate 80Mbit` | 0.95, 1.14, 0.82 | 0.86, 0.81, 0.84 |
| `--torus 10x10x10` | 3.04, 2.48, 2.54 | 3.35, 2.63, 2.64 |
| `--hidden 7168 --link-rate 100Mbit --retain-steps 2 --steps 6` | 6.46, 5.03, 5.44 | 5.85, 5.28, 4.97 |
| Recorded traffic, one machine an expert | 1.69, 1.68, 1.66 | 1.78, 1.77, 1.75 |
| Recorded traffic, 160 slots | 1.06, 0.89, 0.87 | 1.21, 1.04, 1.05 |
| Recorded traffic, 512 slots | 1.18, 0.70, 0.69 | 1.06, 0.97, 0.97 |
| `balanced` | 0.94, 0.88, 0.66 | 0.93, 0.83, 0.83 |
| `reference --rebalance-slots 512`, steps 10 to 21 | 0.88, 0.89, 0.69 | 1.09, 1.06, 1.05 |

- The earlier comparisons had only `reference`, and missed the largest cost: cases with replicas take 20-50% longer in the third pair. Rebalancing now makes `reference` slower on this host, not faster.
  Their busiest links carry 2-24% less. Most of the cost arose in the 18 commits from NW11's fix to NW43's: in two pairs without steal, dbd25ee took 0.79-0.82 s with rebalancing and 0.76-0.77 s for `balanced`,
  and 66c77ad 1.07-1.08 s and 0.85-0.87 s. The load ratios fell from 1.7-1.8 to 1.34, and from 3.1-3.2 to 2.3-2.4. In a third pair, dbd25ee had 268 s of steal, and was the slower one.
- The second run of 615ae9a with client-hosted experts had 3,757 unexplained refusals in its first step. All runs of 76cbcc3 verified every token.

## Faults on 1,000 processes

A history checker that is not the project's ran on an idle host, for 70 s with each of three seeds. The faults were kills of the root, of several machines
and of an etcd member, pauses, wiped disks and placement changes. 74a67bf had no violation in 49 faults and 1,573 committed steps, and 615ae9a none in 49 and 1,728.
Three similar runs of 1e49a0c at load averages of several hundred had steps time out, and did not recover in 70 s. Two of them had many epochs with unchanged
members. [NW52 and NW53](bugs) are the causes that were found later.

With cut and slow links and restarts added, and three new seeds, 57c4b4d had no violation in 54 faults and 3,482 committed steps, and 615ae9a none in 60 and 3,590.
