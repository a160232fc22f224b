# The history checker

## Problem

The simulator and `hulmesh bench` share code and assumptions with the node. The promises needed a
check that knows only what a user knows, on real processes. The rules were written from the promises
alone, before the first run and without reading the node. All figures here are from real processes
on 32 cores with a load average of 250 to 440.

## Design

| Question | Options | Choice |
|---|---|---|
| What explains a refusal? | The cluster's own `dead_machines`, or the injected faults | The faults. Trusting the status would excuse every false eviction. Only `attach`, which injects nothing, uses the status. |
| Schedule | Faults at independent random times, or episodes with a recovery between them | Episodes. With constant overlap nearly every refusal and failure is excusable, and the check says little. `storm` overlaps five faults on three known machines. |
| Record | Digests, or rows | Rows, so that a report names the token. Inputs are regenerated from seed, group and sequence. |
| Load | Large rows, or slow links | Slow links (2 to 20 Mbit/s) and 32 to 128 values a row. A step takes 30 to 400 ms on a small torus, so a fault lands inside one, and NumPy verifies every row. |
| Exact sum | Integers, or floats | float64 when the terms span at most 38 binary orders; otherwise `math.fsum`, rounded to odd by its residual. 0.2% of the weights are scaled by up to 2^60 to exercise both. |

## What it found

About 1,000 faults on 8 to 64 processes, 56 on 512 and 10 on 1,000 gave no wrong row, no step out of
order and no lost row.

| Finding | Evidence | Cause |
|---|---|---|
| In two-call mode, all tokens of a rejoining rank were refused, naming healthy experts | 4 steps in 3 of the first 4 two-call runs | The rank joined after the previous epoch's dispatch barrier. It is now reported as lost; 118 faults then passed, with the failing seeds. |
| A fetch through a hot host timed out after 8 s | 2 of 186 fetches through it, none of 744 through others (2 Mbit/s, window 2) | Fetches had the lowest priority, and that host's links are always busy. With a guaranteed share of 1/16, the same schedule passed (16 faults). |
| Repair took over 40 s | One run; 11 copies were left | The same, with 512 retained steps: about 5 MB for links of 250 KB/s |
| `ResultLost` with no fault active | One fetch, 135 steps old | First guess: the starved holder. In fact the rank had no tokens, so there was no copy, and the outcome had left the history of 128. |
| Steps failed during an isolation and a split | Two concurrent runs, in the same 40 s of host overload; steps took up to 4 s before the split | The link timeout grows with the scheduling delay, so the eviction took 10 and 11 s, beyond the calls' 8 s. |

## Mistakes in the checker

- **"Through any node" was not tested at first.** A client asks the rank's own machine, whichever
  ranks it connected with. Each fetch now uses a view of the state directory that holds one machine.
  Only then did the starvation show.
- **Real-time order was too strong.** A client whose ranks are all lost lags behind its group and is
  told of old steps: 22 false reports in one split. The rule now binds calls with a served rank.
- **A wiped etcd member counted as recovered at once.** The next episode killed another member 0.4 s
  later, which is the loss of a majority. The recorder now waits for the member's `/health`.
- **The steps of a killed client were not counted** toward the retention period, so one expiry looked
  early. A step number that is missing from the record now counts.
- **`ResultLost` for a rank without rows** is accepted once the step has left the history of 128. The
  answer is misleading, but no row is lost, and the manual states it.
- With 64 retained steps, fetches late in an episode met expired results and proved nothing. The
  default is 512, and one run of the campaign keeps 8.
- A run under `nice` on the overloaded host failed steps at their 8 s timeout; even steps without a
  fault took 2 to 5 s in place of 0.3 s. The same schedule without `nice` failed none.

## Planted bugs

The first attempt used `crash_wiped` and `pause` with top-4, and took any failure as a detection. All
three builds failed, but two of them only through the starved fetch above, which the unchanged build
showed too. Each bug must now cause its own kind of violation, and the unchanged build must pass.

| Bug | First attempt | Why it escaped | What exposes it |
|---|---|---|---|
| Overlapping masks | 52 wrong results | With top-2 it escaped: the one duplicated token in 16 steps never met an incomplete sum. | The patch must also deliver duplicates, since a correct run has none; now one token of each rank. |
| Acknowledging before the backup | Missed in 18 faults | Backups overtake tokens, so they arrive long before the last rank reports. | `blocked_backup`: cut three outbound links and take a step that has no tokens on links. 5 of 6 episodes lost a result. |
| Stale epoch | Missed in 8 faults | The relays' handle and mask checks reject most stale records, and reset the link. | Fewer slots, so that masks coincide, and 128 tokens a rank: 22 wrong results in 7 faults with top-1 |

## The campaign on an idle host

On commit `b24b59d`, 8 of 9 runs passed: 182 faults on small tori, 43 at 512 processes and 9 at 1,000.
The detection timeouts of the overloaded host did not recur. The ninth run found a new fault: a client
that was stopped for 9 s could not resolve its `OutcomeUnknown`, because another group had meanwhile
filled the history of 128 outcomes. The faster host had exposed it. The notice was in the client's
socket all along, so the client now keeps the outcomes of its failed calls. The same seed then passed.

## The campaign after the new queues, etcd client and archive

Commit `112902b`, fresh seeds, real processes on 30 cores. Builds, the test suite and other clusters
shared them, at load averages of 650 to 1,300.

The campaign had two gaps. All large runs had at most 8 tokens a rank, which now skips the guidance, and
no small run did. It gained `small_steps`, full batches at both sizes, two calls at 512 and client
experts at 1,000.

| Processes | Experts, window, most tokens a rank | Runs | Faults | Rows verified | Violations |
|---|---|---|---|---|---|
| 18 to 64 | All modes | 42 | 786 | 8,275,148 | 1 `progress` |
| 24 | Built-in, 1, 32; only `client_stall` and `pause` | 4 | 128 | 1,074,637 | |
| 512 | Built-in, 1, 8 | 3 | 34 | 687,998 | |
| 512 | Built-in, 2, 293 | 1 | 6 | 1,962,038 | |
| 512 | Streaming, 2, 8 | 2 | 11 | 262,832 | |
| 512 | Two calls, 1, 32 | 2 | 5 | 535,848 | |
| 1,000 | Built-in, 2, 8 | 1 | 2 | 145,762 | |
| 1,000 | Built-in, 1, 150 | 1 | 1 | 766,842 | 1 step: `availability` |
| 1,000 | Streaming, 1, 32 | 2 | 3 | 678,004 | |

The 976 faults gave no wrong row, no step out of order, no lost result and no unexplained eviction.
Six faults at 1,000 processes are thin evidence. Two runs failed:

| Run | Symptom | Cause |
|---|---|---|
| `one_client`, seed 8200 | A client recorded nothing after a stall of 9 s. | First guess: a deadlock after its timeout, which 105 stalls of a stress script did not show. But killing it took 0.2 ms, against 18 ms or more for a live client, so it was already dead. The shell job that had started the campaign ended during the stall, and a stopped `sleep` gets SIGHUP in that situation. The client's own signal was not recorded; the recorder now reports the exit code. Under `setsid`, the same seed passed, and so did the four stall runs. |
| `1000_full_load`, seed 8405 | A step failed at its timeout of 28 s, during the isolation of a hot host. | Overload: steps without a fault took 11 to 15 s, and this one had four epochs. On `5bdc009`, with less load beside it, steps took 1 to 5 s and the same isolation failed none. That repetition was stopped after 59 s; its record, of one fault and 972,950 rows, passes. |

The simulator passed seeds 700000 to 703999 on `ba67755`. With the root's event loop stopped by `ptrace`
and its heartbeat thread running, the step ended after 30.8 s with only that rank lost, and the
machine rejoined when it was released.

### The stale-epoch bug changed its symptom

The unchanged build passed, and two planted bugs gave their violations. The stale-epoch build failed as
`availability` and `progress`, not as `P1`: stale sums hit the relays' handle check, each reset of a
link began an epoch with more stale frames, and no step committed. The patch now also skips the records
that fail those checks, which makes the bug quieter. It gave 2 and 18 `P1` violations on seeds 1 and 2.

### Tests that changed

No rule of the simulator or the history checker became weaker. Two unit tests did, by design:

- `DrainsSlowPortOfHotHost...` slows both directions, where it slowed one. Its old form fails (4.3 at
  10%), because such a port now keeps traffic that the transport detours. `tests/tools/test_plan.py` holds that
  case to 1.2, but through the planner's model of the detours.
- `SpreadsPersistentStallsEvenly` expects the full slowdown after 200 rounds, where it was 11, because
  the estimate of a real network's rate is now smoothed.

### The repeat on `6a5019c`

`campaign --seed 90 --stages small 512_full_load 1000_full_load`, on another 32-core host, injected 229
faults (10 at 512 processes, 4 at 1,000) and verified 14.5 million rows. Eight runs passed. `replicas`, seed
9002, had one `P6` violation: 6,951 bytes on the slowed link, against 15,810 on the busiest.

With `--kinds drain` alone, 59 of 88 samples failed. The traffic had drained, but the status was stale: a
step that is too small to price sent telemetry only once a second, and these steps take 50 ms. The root
now asks for telemetry in every step while a link is degraded. The same four seeds then passed all 54
samples.

## The campaign after the spliced links

A spliced frame stays in the sender's pages until its neighbor reads it. Two gaps hid bugs there:

- The runs had rows of 32 to 128 values on slow links, and only a frame of 16 KiB is spliced.
  `large_frames` has 1,024 values at 50 Mbit/s.
- A sender that reuses a page too early fails the receiver's frame checks. The link is reset, the tokens
  are sent again, and every row is right. Both planted bugs of this kind passed all rules that clients can
  observe, so the rule `link` now reads the cluster's log.

| Build, 90 s of `pause` episodes | Rows verified | Wrong | Rejections on links |
|---|---|---|---|
| Unchanged | 995,287 | 0 | 0 |
| Reuses chunks before they are read | 595,123 | 0 | 2,356 |
| Reuses the chunks of a closed link | 1,016,411 | 0 | 39 |

The three older bugs gave their violations again. The stale epoch did so narrowly, with 2 wrong rows in 9 faults.

On `d7b8400`, the runs that the manual then listed all passed at their first attempt. So
did one with unlimited links, whose send buffers are larger: 23 faults and 448,350 rows, from
`run --seed 73113 --seconds 30 --torus 3x3x2 --hidden 1024 --tokens 128 --link-rate unlimited --window 2
--retain-steps 64 --kinds crash crash_wiped pause isolation cut_link`. In all, that is 336 faults and 28.7
million rows. No large run drew the episode `isolation`. The stages `512`, `512_streaming` and
`1000_streaming` were not run.

Checking now takes longer than recording: 4 minutes on one core for the 60 s of `512_full_load`. The later
large runs were therefore started with `run`, each while the previous record was being checked.

Listing the promises of all pages showed one without a test: a node stops if etcd contradicts it.
`tests/etcd/test_etcd_restore.py` now restores an old copy of all three members, and it passed without a change to
the product.

The link connector's test gained a warm-up before it sets the descriptor limit to 0, because UBSan needs a
pipe. It still fails if the error of the dial or of the accept is rethrown, or if the redial is left out.

## Jobs, workers, early outputs and power loss

The checker had passed 56 faults on 8 hosts while a restarted job got another layer's results. It could not see that, for three reasons:
inputs were a function of the group and the call's number, every restart used a new group name, and any client fault excused every
failure and refusal.

| Question | Options | Choice |
|---|---|---|
| What identifies a call? | The group's call number, or the client's own count | The client's count. A joiner does not know the job's number, and a check that trusts it assumes the pairing that it should test. Calls meet in the record only through their step number. |
| How to see a wrong pairing? | Layers, which the cluster compares itself, or a position that it never sees | A position, which a caller resets after a failed step. With `--layers 1` nothing else tells two calls apart. |
| Whose rows are in a fetch for a killed client? | Skip such fetches, or record each call before it is made | The second: the rows must be those of one of its open calls. |
| What may a client's fault cost? | Anything, as before | An episode names the ranks that may be lost, the hosts that may refuse, and the number of joins. A join must fail a step, and at most a window of them. |
| Weights | A function of the expert id | A worker computes wrong rows for an expert that it has not loaded, or has dropped. |
| Power loss | Truncating files by the product's own account; intercepting `fsync` with `LD_PRELOAD`; a file system of its own | ext4 on a loop device. All processes are stopped and killed, `EXT4_IOC_SHUTDOWN` drops the dirty pages and the journal, and the mount recovers. It knows nothing of the format, and covers etcd and directory entries too. It does not model a drive that loses or reorders flushed writes. |

### On the released code

The checker of commit `9abfe96` against the program and package of `fbe2bc7`, with `run --torus 2x2x1 --experts 4 --top-k 2 --hidden 32 --clients 2
--layers 1 --episodes 2`:

| Flags | Report |
|---|---|
| `--expert-api two_call --kinds job_restart` | 9 `pairing` in 26 calls: after the first restart, one client is a position ahead in every step |
| `--expert-api streaming --kinds competing_worker` | 2 `ownership` (the second `connect` succeeded), 19 `P1` (the other model's rows, acknowledged), and 5,482 `P3` (the first worker was never asked again) |

Later versions of the checker need `load_fn`, which that package lacks.

The power loss has its control on the new code. With `--no-fsync`, all 123 fetches after 2 power losses gave `ResultLost`; with the default, all
347 after 5 returned the acknowledged rows. The first version mounted the same image again, and on a busy host got the stopped file system
back, probably because another mount namespace still had it. It now mounts a copy.

### Rules that were wrong for the new protocol

- **Experts are not dead while etcd is.** The outage of `etcd_majority` meant "no machine can serve", which held while nothing was returned
  before the commit. Early outputs are right there: 20 false `P3`. The outage now blocks only acknowledgements.
- **A refusal cannot name a death that nobody has detected.** In `second_crash`, 3 tokens were refused for the first machine's expert, 44 ms
  after the second machine was killed, and did not name its expert too. The old core passed because each step first waited for the root.
  Such a token must still be refused at once, and must name every host that has been dead for 3 s.

### What it found

| Finding | Cause |
|---|---|
| Two steps after a link was slowed, `status` showed it with 45-88% of the busiest link's bytes | First guess: the router, since its weight was already 10. But 11,597 bytes at that rate take 0.19 s, and no step took over 0.11 s. The loads were those of a step before the fault: they were refreshed only every 0.46 s. |
| `status` showed no bytes on any link | A step that spanned an epoch forgot its loads, and marking a link as slow starts an epoch. |
| One `availability` violation in `rank_a_process`, on commit `f73b278` | The checker: `drained_crash` had not declared the join of the returning client. The same seed passes with the declaration. |

## Full-size steps, several hosts and full disks

Large runs had used hidden size 32, because the record held every row and NumPy summed every token. At hidden size 1024, one step of 512 machines is 230 MB
of rows and 900 million terms.

| Option | Why, or why not |
|---|---|
| Check a sample of the rows | A fault that spoils one token of 110,000 would pass. |
| Use the C++ reference of `bench` | The checker would share the product's code for the built-in expert and the rounding. |
| Draw each batch at random from 2,048 tokens, and record a CRC-32 a row (chosen) | Every row is checked, and the sums are computed once a layer. A row of another token, rank or step passes with a probability of 1 in 2,048. Small runs still make new tokens. |

Hosts are state directories on loopback addresses, each with its own clients, workers and loop volume. That exercises TCP links, the holders in other hosts and
etcd's TLS, but not a real network's loss or delay.

The first run on 512 real hosts reported 35 false violations of P3: `attach` read an unanswered `status` as a sample without dead machines. Such a sample now says
that any machine may be dead, and the report counts those samples, so that a run with many of them is seen to prove little about refusals.

The checker cannot know the rebalancer's placements, so it used to permit any refusal for as long as a machine was dead. The episode `rehosting` ends that permission
once `status` lists no expert without a host, and keeps the machine dead for two more steps.

## The check of version 0.3.0

Real processes on one host with 32 cores, commit `f26d7e7`, hidden size 1024, one run of 70 to 100 s for each stage of the campaign. No run had a violation. A full-size episode takes
10 to 45 s, so those runs have few faults, and the counts include the restarts that move a data directory.

| Stage | Episodes | Faults | Verified rows |
|---|---|---|---|
| `512_small_steps` | Crashes with each kind of disk, second crashes, storms, pauses, isolation, splits, full disks, power losses | 45 | 462,189 |
| `512` | Full disks, power loss | 7 | 7,935,592 |
| `512_workers` | Worker death and pause, job restart, wiped disk, crash during a placement change | 5 | 10,441,720 |
| `512_rebalancing` | Worker death, rehosting, rolling restart | 6 | 9,075,748 |
| `512_hosts` | A host wiped, full and without power; a split | 4 | 4,252,670 |
| `1000` | Pause, wiped root | 2 | 9,237,168 |
| `1000_workers` | Worker death | 1 | 2,874,488 |

`512_two_call` was not run. Two earlier runs failed on a host that other work overloaded. One got 3 cores for 512 machines, and its first step timed out. In one of 18 machines, 34 calls timed
out waiting for disks, while two unrelated clusters stalled at the same times; a stall of the host's disk is the inferred cause.

Campaigns of the simulator during development found two hangs: a dispatch that was cancelled at its barrier, and a `drain` and an `undrain` that started epochs in turn for ever.
Both are fixed. Seeds 660000-661999 pass on that commit.
