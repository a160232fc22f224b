# Local repair: attempts that outlive an epoch

## Problem

Each epoch voided all relay state, and every source sent all its unfinished tokens again. A kill on 512 machines added 25-29% dispatch records,
although a tree has 19 links, and so about 4% of the tokens in flight cross a given machine. Faster detection would have given each pause the same waste.

## Attempts

A token that is sent again may still be answered, so the first complete attempt wins. The source waits only for the latest one.

| Question | Options | Choice |
|---|---|---|
| What does a replaced attempt's "unavailable" mean? | Merge the failures of all attempts, or ignore it | Ignored. A token then has one state, as before, and no loser can fail a call |
| And that of a surviving attempt of an earlier epoch? | Keep its placement from retiring, or ignore the answer and resend | Resend. That is what every epoch did, so the retirement of placements needed no change |
| Cancel a loser's entries? | A cancel record, or wait for the decision | Wait. A cancellation would let an index be reused before its answer |

## Which attempts are lost

Missing a loss hangs a step, so the rule must cover each way in which a record disappears: a closed connection, a link that is reset and is in the next
epoch again, a held-down link that an epoch omits, a detour, a machine that has restarted or was no member, and any machine that skips epochs.

| Option | Verdict |
|---|---|
| Compare consecutive epoch records | Not built. They do not show a reset link or a detour, and a source can skip one. Sessions in the record would change the format in etcd |
| Each source watches the flooded sessions | Not built. A machine drops records on a connection that began after its epoch. A source that adopts that epoch late already knows the new session, and never sees a change |
| Each relay reports the tokens that it has lost | Not built. Over half of all hops keep no state |
| **Each machine floods, for each port, the latest epoch in which it may have lost a record** | Chosen |

The chosen rule needs no history at the source: it compares two numbers. A machine handles a token only in the token's epoch or later, so its loss epoch is never below the token's.
If it dies before it has published a loss, its parent in the tree loses a link and publishes that; the induction ends at the source.
A link with detours counts as lossy in each epoch. That is too much, but it also moves the tokens off a slow link.

A link state grows by 24 bytes after its machine's first loss.

## Gain

`hulmesh simulate --replicas=2 --tokens=64 --link-rate=10Mbit --steps=3 --fault=step=2,kind=kill,machine=41`, 512 machines:

| Step with the kill | Before | After |
|---|---|---|
| Links per token (18.99 in a healthy step) | 24.33, +28% | 19.28, +1.5% |
| Load ratio (1.07 in a healthy step) | 1.43 | 1.16 |

## What failed

- **Entries that nobody frees.** I assumed that every call is decided at last. The call of a job whose only rank has died is not, and one of 4,000 seeds found
  its entries a minute later. The next epoch used to free them. Now a shard closes the earlier relays of a call without ranks, and refuses their tags.
- **Backup paths.** A token carries the paths of its backup from the time of its routing. After an epoch they can cross a dead link, and the holder would wait for that row.
- **Two requests for one slot.** Each attempt can leave a retained request on the same host, and both would answer a third attempt.

## Two-call steps

They kept the restart at first, because a delivery seemed to need a new record to stay valid ([NW74](bugs/NW74-epochs-restart-a-long-dispatch.md)). It needs none once the relays survive:
a delivered attempt is simply one that is still in flight, and the same loss rule replaces it. Both sources now share the table of attempts, the loss rule and the hedges. A two-call hedge keeps its hosts and changes only the tree.

The restart had hidden one race. A caller may return one term for all its slots of a token, so a host must not hold a slot that its source has moved elsewhere. A source therefore believed a rejection only
once its older attempts were delivered. An attempt that is lost in one branch never is, and yet can reach the host later on another.

| Option | Verdict |
|---|---|
| A number in each attempt | Not built: the dispatch header cannot grow |
| Hosts take new slots only from their present epoch | Not built. It is the old rule, and would resend every token that an epoch finds on the links |
| **A host that has rejected a slot takes no new slot of an earlier epoch** | Chosen. It is one number for each step, and rejections are rare |

A source ignores a rejection in an earlier epoch's attempt, and asks the same host again. Only a token's latest attempt can finish it, since an earlier one may have used a rank that is lost.
A token that is sent again counts as undelivered, although its hosts usually have it: one of them may have restarted.

A source must now follow the loss of ranks between two rounds too. If a snapshot of the log hides a host's loss and return from it, the barrier can pass before that host has the token again. The slot is then refused, which the failure of its host permits.

## Planted bugs

Failing seeds of 0-1999, with nondeterministic experts in half of them. A seed's meaning changes with the code, so these counts do too.

| Planted bug | Seeds | Otherwise |
|---|---|---|
| `ignore_reset_link` | 26 | |
| `accept_stale_epoch` | 10 | |
| `recompute_finished_tokens` | 7 | |
| `reuse_handle_of_lost_attempt` | 2 | |
| `ignore_detours` | 1 | |
| `return_losing_attempt` | 0; 1 with hedging | |
| `use_stale_delivery` | 0; 1 with data threads | |
| `ignore_late_loss` | 1; 0 with hedging | A unit test |
| `accept_epoch_before_admission`, `answer_slot_twice`, `count_failure_of_earlier_epoch`, `use_backup_path_of_earlier_epoch`, `load_before_shard_knows` | 0 | A unit test each |

With two-call attempts and the [commit tree](commit-tree.md), the same seeds gave: `merge_report_of_other_subtree` 14, `ignore_lost_delivery` 5 and `keep_report_at_old_parent` 4.
None found `drop_early_report`, `skip_broadcasts_for_new_child`, `accept_slot_after_rejection` or the older `fail_punctual_source`, which have a unit test each.

A campaign's steps have few tokens and end within milliseconds, so an attempt seldom outlives an epoch and then completes. A focus on long steps with frequent epochs is missing.
