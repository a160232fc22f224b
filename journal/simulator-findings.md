# The simulator and what it found

## Problem

Real clusters reach a few faults a second and rarely hit a window of 100 microseconds. The node is a state machine without I/O,
so a virtual-time driver can run the production code through about 1,000 faults a second on 8 cores and replay any of them.

The difficulty is the oracle. "The step may fail" is too weak: a router that loses a message and times out would pass.

| Oracle | Weakness | Kept as |
|---|---|---|
| Safety only, then progress after all faults end | A lost message shows only if no later epoch repairs it and no deadline hides it | Runs with overlapping faults and short deadlines |
| One fault, and no step may fail | Misses bugs that need two faults | 40% of the runs |
| Overlapping faults, correct clients, no deadline, and no step may fail | Says nothing about client mistakes | Added later; no new violation |

Faults start at protocol points and not only at random times: steps take milliseconds and the gaps between them up to a second,
so most random times fall into an idle cluster.

## Bugs in the product

The first 10,000 seeds had 95 violations. None was a wrong sum. The first two causes and the fourth explain most of them.

| Seeds | Symptom | Cause | Fix |
|---|---|---|---|
| 32, 605, 2277 | Steps time out for good, with no new epoch | One flipped bit in a frame's size field. The receiver waited for up to 4 MiB, and the heartbeats that it swallowed kept the link live. | 16 bits of the checksum cover the size alone and are checked first |
| 417, 757, 2001 | One call has two outcomes; a group is blocked until a deadline | A client whose node was away for more than 128 steps submitted calls that had left the history. In the other direction, a node closed undecided calls when it skipped history. At 200 steps a second a pause of 1 s is enough. | The history keeps each group's last expired call (256 groups), in etcd too |
| 159 | Two healthy machines are evicted, with no fault at all | The first epoch overtook the link states, which are batched for 30 ms. Its receiver knew half of the members and replaced it. | Link states are flooded ahead of an epoch; an epoch read from etcd starts a delay |
| 2046, 3834 | A node closes a correct client's connection | An evicted node collected every submission while the client went on through other nodes | Submissions 32 calls behind are dropped |
| 543, 4857 | Results on an intact disk are lost | Commit records were written lazily; see [result-storage.md](result-storage.md) | Written with the outcome |
| 10038, 15605 | A step or a query waits for good in a healthy cluster | etcd's answer to an epoch write was lost. Another machine read the epoch and spread it, and the reports reached a root that had no service yet. | The root starts another epoch |
| 33575 | A fetch calls a decided step undecided | Three of eight machines still believed in their epoch after the other five had replaced it | A minority waits |
| 5668 | A release calls a decided step undecided | An evicted machine read the outcome from etcd and told its client while the root was still repeating the write | The root answers once its write is resolved |
| 63521, 68271 | **One cut link or isolated machine loses acknowledged results** | For the 0.7 s of detection, a subtree got no outcomes, while another group committed more than 128 steps. The subtree stayed a member, skipped the outcome of its own step and discarded its copies. Both seeds have one copy, but with two the holders are neighbors and mostly in the same subtree. | Members confirm every 32nd outcome, and the root stays at most 72 ahead |
| 3909, 578, 2986, 3063, 3896, 3629, 4121, 4303, 4779 | **A two-call client gets rows for an expert that it no longer hosts** | Each slot is pinned to its host when it is planned, and the pin outlived a placement change. The change could also fall inside a two-call step: the root started such steps while it recorded the placement, and the root of a new epoch did not yet know the steps in flight. | Pins are dropped with the placement. No step starts during that write, and a node prepares no placement while it has a two-call step from an earlier epoch. |
| 48765 | The repair never ends in a healthy cluster | A machine offered a corrupt copy, dropped it when it was read, and got a new one. It still awaited the answer to its first offer, which the holder had forgotten. | It offers the new copy again |

The placement bug showed as one needless refusal in 27,000 seeds, once the refusal rule was narrowed (see below). The simulated
clients can run any expert, so the sums were right. A direct check, that a machine is asked only for experts that it hosts, then
failed 55 of 4,000 seeds. Dropping the pins alone left 4 of 4,000, and deferring the preparation too left 4 of 6,000.

The loss of acknowledged results appeared twice in 60,000 seeds, and only because 8% of the runs on small tori are longer than the history.

One campaign also died of a bus error, which was not reproduced. Two structs with the same name in different modules (a
violation of the one-definition rule) were renamed at the same time and are the likely cause. UndefinedBehaviorSanitizer stopped
in GCC's AVX-512 lane reduction, which adds signed integers.
A later run of seeds 0-1999 with both sanitizers (7,039 faults) was clean.

## Errors in the checker

| Seeds | Expected wrongly | Now |
|---|---|---|
| 241, 1861 | No refusal if any replica has a worker | A token that a disconnecting worker has received is refused, by design. Only that expert's hosts are excused. |
| 99236 | A result survives one corrupt disk | The cluster had shrunk to that one machine before the commit. A loss is excused if all recorded holders are corrupt. |
| 4857 | A result survives while any disk has it | Excused if all of its holders failed and the step has left the history |
| 86, 145, 167 | Every member of the world is in a commit | A rank that joins a two-call step after its barrier now withdraws. Its absence is accepted only if its process was outside an earlier epoch of that step. The campaign had missed the refusals that led to this change, because it excused every refusal in a two-call step with a membership change; now only replicas of the affected experts are excused. |
| 92783 | A node accepts a client that reconnects | The model let a new connection overtake the close of the old one, which local sockets do not. They are now ordered. The daemon can still read the new hello before the old connection's end; the real client then connects again, which the simulator does not exercise. |
| 2724 | A fetch is answered during a single fault | The simulated client drew the paused machine in all its attempts. It now tries the machines in turn, as the library does. |
| 65820 | At some moment no request is open | A lagging client kept making new ones. All requests that exist at the start of the wait must be answered. |

Three excuses were later removed or narrowed. Fetches of old steps have none since the outcome archive. A refusal was excused for
every expert on a machine that shared any expert with an affected one, and for all experts around a placement change; now one
epoch must explain each slot of the token. A rank could be missing from any two-call step that it had joined; now the barrier must
have passed in an epoch without it. Under the old rules, 500,000 seeds on small tori and 300 at 8x8x8 had passed (commit `79f83f2`),
with the placement bug and the loss of results after 128 steps in the product.

## Earlier campaigns

| `--campaign` | Commit | Faults | Committed steps | Verified tokens | Violations |
|---|---|---|---|---|---|
| `100000-139999` | `7d2d857` | 141,361 | 1,294,755 | 16,798,471 | 0 |
| `6000-99999` | `9fbbad1` | 332,688 | 2,979,710 | 39,398,201 | 1, fixed in `7c36ed8`: a repair that never ended |
| `0-29 --torus 8x8x8` | `9fbbad1` | 85 | 228 | 110,377 | 0 |

## A client that was too slow

The simulated client waited for the outcome notices of all its nodes. The library returns at the first notice if the rows match, so
a node can get the receipt and the next submission before the outcome. The model now does the same: in seeds 0-199, 8,654 of
22,711 receipts reach their node early. Seeds 0-14999 showed no violation with it.

## Planted bugs

Each was put into the product by itself and run on seeds 0-1999.

| Planted bug | Seeds that fail |
|---|---|
| Reporting before the holder has confirmed | 1, when only later fetches were checked; 155 after adding a look at the holders' disks at each commit |
| Accepting frames of another epoch | 14 |
| Adding a contribution twice | 469 |
| No sync with `--fsync` | 14 |
| Ignoring the archived commit records | 4 |
| Ignoring the archived summary | 60 |
| No rewrite after a failed sync | 0: it needs a power loss after the failure. `SegmentTest` covers it. |
| Expiring results without the client's receipt | 814 |
| Dropping a surplus copy before the holders have theirs | 1 |

The last row is a weak spot of the campaign. `DropsSurplusCopyOnlyAfterHoldersHaveTheirs` in the store's tests covers it directly.

A seed names a run only for one version of the code: any change in timing moves the faults to other moments. The cluster, the
clients and the kind of run stay the same, so old seeds remain useful but are no proof that a bug stays fixed.

## Jobs, workers and the real client

500,000 seeds had passed while a restarted job got wrong results on real processes. The simulator had only machine faults, and its
clients were a second implementation that never exited. Everything above is about that version.

| Question | Options | Choice |
|---|---|---|
| The client | A model, or the library's state machine | The library's. Two of the bugs below are in it, one of them a wrong pairing. |
| What is a right pairing? | Equal call numbers; equal layers; equal positions in the callers' passes | Positions, which the protocol never sees. Three quarters of the runs have one layer, so the root's own comparison cannot hide a mistake. |
| What is a right row, when workers differ? | One model for all, or a record of executions | Each execution records its worker and a model variant. The checker recomputes the terms from the caller's own input and searches for the combination that gives the row, so it can say whose weights are in it. With random variants, a token that is computed twice differs. |
| When may a step fail? | In any run with a client fault | Each failure code needs its own evidence: a cancelled call, a joiner, a worker with other weights, too few disks with space. |
| When do callers stop? | After a fixed number of calls | Never. With restarts, callers no longer agree on a count. |

### Bugs in the product

The first 1,900 seeds on the new code had 44 violations and no wrong row. More than half were mistakes of the simulated launcher and
callers, or of a rule.

| Symptom | Cause |
|---|---|
| **A step pairs position 1 with position 0** (1 of 3,100 seeds) | `synchronize` skips only if the latest call has failed, and the client took the call that was retired last for the latest. A rejected call retires at once, while earlier, committed calls may still wait for a fetch. |
| **A term from a worker that the job has not accepted** (1 of 4,100) | A machine that caught up after its eviction served with its cached worker, although the log had it detached. The job had started without it, and would have accepted a successor too. |
| A rank is lost with no fault at all (1 of 18) | After `synchronize`, a client learns of the start from one node and submits to all. A node whose log lagged took that for a protocol error and closed the connection. The checker had excused it in tens of thousands of seeds, since a closed connection explains a lost rank; it showed only as a hang in another run. A node may now close no valid client. |
| A client restarts its numbering at 0, and is then rejected for good (1 of 1,000) | While it joined through one rank, it believed the last state that another, cut-off rank had sent. |
| A client is rejected for good by a paused and evicted root | A rejection needs no log entry, so it was sent without the write that would have failed. |
| The root stops, or a link is reset (1 of 2,000) | A source sent an empty sample to the router, which rejected it as corrupt. |
| The root crashes | A joiner that had left one of its ranks was erased from a superseded job, while its other rank still named it. |
| A replacement is rejected in favor of its dead predecessor | Twice: a restarted node had not yet declared the old client gone; and the position at which a worker connected came from lagging nodes. |
| A job starts without a model id, and the next worker fails a step | No worker was attached at that moment, or the clients' ids differed. |
| Thousands of epochs without a step (2 of 8,000) | A drain request reached the root while it wrote an epoch. The adoption of that epoch forgot the change but not the request for another epoch, during whose write the repeated request arrived. The first guess, opposing requests for one machine, was wrong. |
| Unclaimed results expire up to an eighth too early | The serving time of a step lagged by up to one interval of the log's clock. |
| `undrain` succeeds, but the machine stays drained (1 of 1,500) | A paused and evicted root confirmed the request from its stale epoch record, which needed no write. Now only an epoch that the root wrote after it first saw the request confirms it. |
| Two ranks with overlapping dispatches wait until the timeout (1 of 1,000) | One rank cancelled a dispatch without tokens. Its node ignored that, since all its tokens were finished, so the peer awaited a combine. A dispatch can now be cancelled until its barrier. |

### Two late violations that were not the product's

| Seed, on `9509c5c` | Report | Cause | Now |
|---|---|---|---|
| 201231 | `P1`: a term from a worker that the job has not accepted | The checker chose the job's run by the call's index alone. An evicted machine resumed, and gave early outputs from its own worker, which the run that it knew had accepted. The job had since started again at that index without the machine, and the step failed. | Rows may also be judged by the latest run at whose start the source was a member. They then count as a violation if the step commits with them. |
| 401990 | `pairing`: position 0 with position 4 | The simulated caller broke the manual's rule. The outcome of its timed-out call had expired, and it restarted alone, although the step was committed. | It exits, and its successor joins. The pairing rule is unchanged. |

Choosing the run by the time of the execution would have been simpler, but would let a machine commit such rows after it has rejoined.

### Seeds from 93000000

About 100,000 seeds on `1e49a0c` had 7 violations. Five had three causes in the product: [NW45](bugs/NW45-expired-outcome-pairs-passes.md), a wrong pairing,
[NW46](bugs/NW46-joiner-waits-for-a-node-that-missed-its-job.md) and [NW47](bugs/NW47-resumed-client-is-lost-again.md). Two were the checker's, the first two below.
A campaign with those fixes found another wrong pairing, [NW48](bugs/NW48-lost-rejection-pairs-passes.md), a hang, [NW49](bugs/NW49-unattached-client-blocks-its-job.md),
and the other errors of the simulator.

| Seed | Report | Cause | Now |
|---|---|---|---|
| 93062546 | Nothing explains a `MISMATCH` | A dispatch was in flight behind a rejected call, and so failed with that call's reason, as the manual says (JB19). The checker accepted that only if no other failure lay between the two. | A dispatch may be rejected with the failure of an earlier, undecided call, which needs its own cause. |
| 93072758 | A needless refusal | A machine was cut off and evicted, and the others changed the placement. Its early outputs refused experts that had no live host in the only placement that it could know. | A refusal may be judged by a placement that was retired while its source was evicted. It then counts as a violation if the step commits with it. |
| 93331169 | A step fails after all faults | A superseded job's last call was abandoned 1 s after its node's restart. Its only live caller had got `RankLost`, and was in the next job. | Such a record is accepted if all of its calls have ended. |
| 93353673 | A commit omits a live rank | Three ranks returned after their peer had passed the barrier alone. One needed no expert of that peer and so committed, and the checker took its dispatch for the barrier. | A rank that itself returned after the others' dispatches does not count as a peer. The run then reports a needless refusal: the token's hosts were lost in that way, and its other replica was past the barrier. The manual permits that; see the audit below. |
| 93381877 | A step fails after all faults | A caller's fault came from a timer, 2 ms after the end of the faults. | The timer does nothing then. |
| 93394423 | No progress | A caller synchronized alone between its peer's overlapping dispatches. The manual lets them wait until a timeout, and the run had none. | Without timeouts, such a caller resolves the outcome first. |
| 93500780 | A commit omits a live rank | A paused client resumed 9 ms after a step had timed out, and was lost as the manual says. | See the audit below |
| 93482027 | Nothing explains `ABANDONED`: "rank 0 has already run this call" | The product's. A joiner's attachment was recorded before its predecessor's departure, which names the calls that the node has used. The job started at one of them, and the store's guard failed that step. No result was wrong. | Fixed: [NW50](bugs/NW50-joiner-starts-at-a-used-call.md) |
| 95006115 | A needless refusal | A paused and evicted root resumed, and its early outputs refused the experts of a rank that had returned only after its eviction. The step had committed without them. | See the audit below |

### An audit of those changes

An independent review judged each changed rule by the manual. None had hidden a violation in its seed, but each accepted more than its case needs.

| Seed | Accepted needlessly | Now |
|---|---|---|
| 93062546 | An inherited failure whose origin was decided as a consequence, and so never judged | The origin must be explained when it is rejected, and undecided at the dispatch's start. A version without the second condition accepted the stale rejection of a decided call; 3,000 seeds pass with it |
| 93072758 | A retired placement, if any node of the client was behind | The source's own node must have missed that epoch |
| 93331169 | Any ended call, also in runs with a single fault | Each live caller has got `RankLost`; the rule for a single fault applies again |
| 93353673 | A rank that had returned while a peer, which was lost later, had not dispatched | At some moment of its absence, all ranks of the step had dispatched |
| NW48's | Any `REJECTED` for the rest of a run, if the rejecting client had died | That client has a call in the failed step |
| 93381877 | Nothing | Unchanged |
| 93394423 | Nothing, but after the timeout of a wait, callers avoided the lone `synchronize` in runs with timeouts too | Only in runs without timeouts |

The three remaining reports break no promise, and the rules now name their evidence.

| Seed | Accepted only if |
|---|---|
| 93353673 | A host of the refused slot is lost in that step, which the rule for lost ranks judges |
| 93500780 | The client was paused or disconnected at its job's latest timeout, or later |
| 95006115 | The host returned in an epoch that omits the source, and that its node had not reached. The rows must not commit. |

Four planted bugs no longer applied to the sources, so none could be run. Six new ones undo the fixes of ST1, PL31, JB10 and JB19, or lose a healthy rank.
No seed of 8,000 found JB19's, which needs three open dispatches, so some callers now have three; 3 of 12,000 seeds then find it. `refuse_for_late_source` and `lose_punctual_source` show in 2 and 1 of 8,000 seeds.
`run_before_start` now gives needless refusals instead of a wrong pairing. `return_after_restart` shows in 1 of seeds 2000-11999.

Seeds from 98000000 found one bug in the product, [ST43](bugs/ST43-unclaimed-result-expires-early.md).

### Scripted scenarios

A seed replays another run after any change of timing, so `fault_scenario_test.cc` scripts each schedule that once lost a result or gave a wrong one. A script waits for
a protocol event, such as the moment at which etcd has a commit that no machine knows yet, and runs under all of the campaign's checkers with four seeds for the delays.

| Planted bug | Failing runs of the scripts | Failing seeds of 600 |
|---|---|---|
| `truncate_for_absent_holder` | 10 of the 12 with absent holders | 1 |
| `ignore_seal_epoch` | 4 of its script's 4 | 35 |
| `seal_before_reading_log` | 16 | 19 |
| `join_without_failure`, `accept_new_owner` | 4 of 4; 3 of 4 | 93; 29 |

The first script for stale seals paused the source, and missed `ignore_seal_epoch`: the outcome then omits the rank, whatever the epoch. It takes a *holder* that
dies between its seal and the commit. The scripts also find `confirm_with_earlier_sync`, `expire_without_receipt` and `switch_before_load`. The other planted bugs
are left to the campaign.

### Rules that had to change

| Expected wrongly | Why it is no violation |
|---|---|
| A job never starts with another model id than a client's | A start by skipping cannot fail. The rule now is on rows: no term of another model. |
| No needless refusal in the early outputs of a two-call step | A host whose own call fails refuses its tokens. The rule now applies if the step commits. |
| A rank that returns into a two-call step gets its rows | It may have missed the barrier. Its tokens are refused by name; the manual states this limit. |
| Any callers make progress without timeouts | One that waits for the outcome of a cancelled dispatch deadlocks with peers that wait for its next dispatch. |

### Planted bugs

The first attempt ran 600 seeds of the uniform mix, and 9 of 20 bugs escaped. Callers were idle at most faults, and two rare events seldom met in
one job. Three changes followed.

| Change | Bugs that it exposed |
|---|---|
| Seeds that concentrate on jobs, workers or storage, on at most 5 machines; callers that wake up at a fault; a fault at an expert's request | `run_before_start`, `timeout_announces_join`, `count_late_reply`, `retire_early`; and the real wrong pairing above |
| Direct checks: weights at a switch, and the commit records on all disks | `switch_before_load` and `ignore_seal_epoch`. Neither changes a result: a host that is loading makes its tokens wait, and a stale seal has the same rows, since finished tokens stand. |
| Clients that die with their machine; holders that stay away while the log is truncated | `truncate_for_absent_holder` |

One bug was replaced. Resubmitting after a reconnection had no effect, because the rank's first index also prevents it; recomputing
finished tokens in a new epoch breaks the same promise.

Of seeds 0-599, before callers could be late within a pass. A crash ends a campaign, so it counts once.

| Bug of `bugs.toml` | Seeds | First report |
|---|---|---|
| `join_without_failure` | 93 | `pairing` |
| `resume_uninformed` | 154 | `pairing` |
| `run_before_start` | 2 | `pairing` |
| `timeout_announces_join` | 11 | `pairing` |
| `return_after_restart` | 0 |  |
| `count_late_reply` | 1 | `crash` |
| `accept_new_owner` | 29 | `P1` |
| `accept_other_model` | 8 | `P1` |
| `serve_before_load` | 48 | `P1` |
| `retire_early` | 30 | `P1` |
| `switch_before_load` | 123 | `placement` |
| `recompute_finished_tokens` | 20 | `early outputs` |
| `reuse_index_of_joiner` | 2 | `availability` |
| `ignore_seal_epoch` | 35 | `P4` |
| `seal_before_reading_log` | 19 | `P4` |
| `confirm_with_earlier_sync` | 146 | `P4` |
| `truncate_for_absent_holder` | 1 | `P4` |
| `write_unconditionally` | 1 | `crash` |
| `expire_without_receipt` | 240 | `P4` |
| `accept_stale_epoch` | 5 | `P1` |

`return_after_restart` needs a caller that has an open, failed call and has neither waited for it nor made its next one. No simulated caller
ever paused within a pass. With such pauses, 1 of seeds 0-1999 finds it, so this remains the campaign's weakest spot, with
`truncate_for_absent_holder`.

## A true wire

The simulator used the rate limiter of real processes, whose burst of 4 ms is 200 MB at 400 Gbit/s: a whole step left at once. A wire now
sends frames of at most 1 ms or 32 KiB one after another, and a frame arrives with its last byte. Frames of one record would be exact, but
a `reference` step has 8 million record hops. The fixed random delays of workload mode (20 us a link, up to 50 us a wake-up) are gone,
since they exceeded the whole step at that rate.

Against real processes, `--torus 4x4x4 --steps 6` on commit `dba9d2c`, median step time in seconds. The host had 32 cores and, from other work, a
load average of 56 to 170, so the real steps at the higher rates waited for CPUs. The goal of 15% at three rates is shown at one only.

| `--link-rate` | `bench`, three runs | `simulate` | With `--record-time 3us --sync-latency 10ms` |
|---|---|---|---|
| 10Mbit | 1.60, 1.60, 1.63 | 1.54 | 1.54 |
| 50Mbit | 0.41, 0.41, 0.41 | 0.31 | 0.32 |
| 200Mbit | 0.32, 0.30, 0.20 | 0.084 | 0.096 |
