# Fewer timing constants, and where 15,000 lines went

## Problem

Version 0.5.0 was to have no more lines than 0.4.0 (4bc7132), and a third fewer timing constants, because its redesigns would replace older mechanisms.
**It misses both.** All figures here are counts of the source.

| | 4bc7132 | Before this work | After | Target |
|---|---|---|---|---|
| Lines without tests | 101,399 | 116,745 | 116,764 | 101,399 |
| Timing constants, outside tests and the simulator | 225 | 198 | 158 (-30%) | 150 |
| The same, with those declared with braces or as `Timeout` | 263 | 230 | 185 (-30%) | 175 |

```sh
git ls-files | grep -E '^(src|include|python|tools)/.*\.(cc|h|py|pyi|js)$' | grep -vE '_test\.cc$|/testing/|/test_' | xargs cat | wc -l
git grep -hE 'constexpr.*(Duration|chrono).*=' COMMIT -- src ':!*_test.cc' ':!*/simulator/*' ':!*/testing/*' | wc -l
```

At first we counted 251 constants at 4bc7132, and took 166 for a success. That command excluded `src/tools/simulator`, but the simulator was then in `src/simulator`, with 26 constants.
"After" has only this entry's changes; features that landed beside them add their own lines. The release has 117,389 lines and 158 constants.

## Constants

A constant counts as removed only if its mechanism is gone, or if its user now follows the quantity that it depends on.

| Change | Saving | Effect on behavior |
|---|---|---|
| One delay for cheap retries, 2 to 200 ms (`base/backoff.h`): tokens, dials, `RetryUntil`, failed accepts, reads of format 1 | 5 | `RetryUntil` starts at 2 ms instead of 0.5; a failed accept pauses for 200 ms instead of 100 |
| One backoff for costly attempts, up to 32 times the first: polling, CPU contention, slow workers, an etcd member's first checks | 5 | Three already had that ratio. The checks wait 0.2 to 6.4 s instead of 0.1 to 2 |
| Six sleep loops use `RetryUntil` | 4 | Short waits end sooner, and long ones poll every 200 ms |
| One `WarningLimiter`; `epoll_wait`'s own limit instead of one day | 2 | None |
| Five timeouts of the root's inquiries are two | 3 | None |
| Equal quantities in two modules are one: silence, a hang, a normal wait for a CPU, the interval of notices, a reconnection, the load's window, the batching delay, the age of a status | 8 | None |
| The history's flush waits as long as a delayed commit | 1 | 300 ms instead of 250 |
| One interval for trimming memory | 1 | An idle node trims after 4 s instead of 5 |
| Waits in `operations/` and `bench` follow the timeout that they cover | 11 | A paused poller is replaced after 3 s instead of 2; `recover` waits 120 s instead of 60, and `up` 60 s instead of 10 for an exiting process; differing etcd members are compared again after 60 s instead of 30; routes are checked every 0.5 s instead of 1; a late rotation gets 6 s instead of 5; `bench` waits 3 s instead of 2 for the history |

Rejected:

| Candidate | Reason |
|---|---|
| The rebalancer's retry on the shared backoff | Built. It delays the first repeated repair from 100 to 200 ms, and a test of that schedule failed |
| Resignations and slow disks on it | A root could stay resigned for 160 s instead of 40. A slow disk would be tried, and delay a step, about twice as often at first |
| Dials from 2 ms instead of 10 | Three more attempts on each link while 4,096 machines start. Not measured |
| One interval for the rebalancer's and the status's collections | Either rebalancing is 2.5 times slower, or a watched cluster collects 2.5 times as often |
| The 25 or so constants of polling, batching and the emulated wire | They were tuned by measurement, and nothing but a coincidence of values relates them |

Eight more would reach the target, but only by tying unrelated timeouts together, so that tuning one would silently change another.

## Lines

| Change | Lines |
|---|---|
| Set operations on each layer's experts, written three times; the quorum read, twice; two constructors of `EtcdConnection` | -56 |
| The shared policies above, and the longer standard names. Two new headers cost more than the short loops that they replace | +39 |
| The derived timeouts | +5 |
| `PriceUpdate` and `link_penalties` instead of `Wave` and `surcharges`, as earlier entries call them | +31 |

We expected thousands, from the overlaps that a review of 0.4.0 had listed. The large ones had gone already: the inference of weight writes and gradients (-1,694),
surplus copies and stalled holders (-346), the dampers, the rules for stalled links, holding and the worker's batch wait. Four searches found no others:

| Search | Result |
|---|---|
| Symbols that no other object file uses | The public API, and a few small functions for tests |
| Fields that nothing reads | One flag of the link state, now deleted |
| Equal runs of 60 tokens, with variable names ignored | 11 pairs, none above 11 lines |
| Pairs of functions with a third of their words in common | About 100, of which three were the same logic, above |

| Candidate | Estimate | Why it stays |
|---|---|---|
| One etcd client | 250, revised to about 0 | The peer port, `/metrics` and the pairing need HTTP/1.1, and the JSON gateway of etcd 3.4 cannot reach `HashKV`. Moving the operator's requests to gRPC would replace 55 lines of JSON and base64 with about 100 of protobuf. One failover blocks and tries ports; the other must never block |
| grpc++ | 500 | [Rejected earlier](small-step-latency.md): each of 512 nodes would load its dependencies |
| The pickle parser | 400 | `hulmesh import placement` reads `.pt` files without PyTorch, and executes nothing |
| Format 1 | 600 | Released data must open |
| One sensor of link health | 300 | Not attempted. They observe different things: the kernel's acknowledgements, the link's rate, the neighbor's CPU and a probe's reply. |
| `hulmesh roofline` beside `tools/baselines/roofline.cc` | 170 | The first is a released command, with one process a machine; the second adds memory and disks |
| Logic that the checkers and the simulator repeat | 100 | Their independence is their purpose |

## Where the lines are

Net lines of the 267 commits from 4bc7132 to fb515dfe. Each commit of 20 lines or more is assigned to one feature by its subject.

| Feature | Lines | Largest parts |
|---|---|---|
| Fast links | 4,436 | Shards on their own threads 1,683; the data plane's boundary 1,169; backups on those threads 397 |
| Fixes of losses and wrong answers | 2,889 | Reads from non-members 1,383; reads from two etcd members 697 |
| Serving | 2,570 | Jobs that store nothing 1,188; vLLM 785; 4-bit and 8-bit rows 246 |
| Measuring and checking | 2,255 | The short suite and the fault tails 1,216; the MPI peer and the roofline 632 |
| Scale and operations | 1,957 | Live settings and added hosts 758; the limit of each step 589 |
| Fault tails | 1,600 | Hedging 675; etcd's early election 347; tokens across epochs 326; the commit tree 319 |
| Pacing | 183 | |
| Training and model versions | -959 | |
| Small commits | 594 | |
| **Total** | **15,525** | |

The wrong guess was that a redesign replaces what it improves. Shards and hedging were added beside the single thread and the epochs, which dense hosts and evictions still need,
and three of the six largest rows are features with no predecessor. The remaining way to the old size is to drop features: the DeepEP layer has 1,800 lines, the importer 1,600, and format 1 about 600.
