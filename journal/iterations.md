# Iterations

## The problem

Calls [pair by position](jobs-and-pairing.md). A rank that raises in its own code, skips a batch, or is interrupted where no handler runs makes the same calls as one that is late.
So passes shifted with no error (CN63, JB62), or a job with a collective between its attempts never resumed (CN95). Each patch guessed the program's intent from hooks and call counts, and two broke correct programs (CN89).

`exchange` also took a barrier step after each backward pass, since a worker could serve before its process had updated the experts. One call then used one or two indexes, which took about 90 lines of state
in Python, outside the simulator's reach, and caused CN66, CN72 and JB67.

## Options

| Option | Verdict |
|---|---|
| More inference from hooks, or a count of calls in the label | Counts differ for good after one exception (CN63) |
| Synchronize after a second failure | Pairs different calls of a job that continues (CN95) |
| The index in every step's label, with no further step | Finds a shift, but an exception after the last call leaves the others committed. It also takes the label from the caller |
| Iterations in the replicated log | Could also reject an index that the job has passed. It changes the protocol for what two ordinary steps give |
| **An entry step that compares the index, and a commit step** | Chosen. Both are steps without tokens, with reserved labels, and the client keeps no state between scopes |

A prototype ran 400 iterations on three ranks with 299 injected events. Exactly the 209 affected iterations failed, on all ranks, and the other 191 had the gradient bits of a run without errors.

## Choices within the design

| Question | Chosen | Rejected, and why |
|---|---|---|
| How a rank learns that it is behind | The entry label *falls* with the index, so a mismatch's `minimum_label` is the highest index, which becomes `next_index` | With rising labels, the rank learns only that some label is higher, which a backward step's is too. A restarted process would try each index in turn |
| What the scope raises | One `IterationFailed` for the four errors of a step | Passing them on: a loop could not tell an `OutcomeUnknown` in the block, after which nothing commits, from one of the commit |
| When the entry is repeated | After `REJECTED`, `MISMATCH`, `TIMEOUT` or `JOIN`, in the first half of its timeout. An earlier attempt's failure arrives at once, and the step's own timeout near the end | Raising a `TIMEOUT` that has this index's label: with a barrier between attempts, the ranks would time out in turn for good, as in CN95. `OWNER_CHANGE` must reach the caller |
| The context manager | A class | A generator's handler runs when an abandoned scope is collected, and would reject a step of a later iteration |
| The barrier after a backward pass | Deleted. A trainable client has no worker; with a worker, `exchange` raises until a dispatch or an entry has waited for all ranks | Deleting it silently gives old weights. Moving it into the client's state machine keeps two indexes for one call, for programs that gain from `trainable=True` |

## What failed

With `allow_lost_ranks=True`, a lost client committed too (CN130). The tests with injected exceptions had passed; a campaign with machine faults found it.
In that campaign, three clients on eight machines ran the retry loop for 50 s, with kills, pauses, exceptions and delays beyond the timeout.
By default, three runs committed 542, 678 and 714 iterations, each on all ranks and with the same steps. With `allow_lost_ranks=True`, four runs after the fix had no index with two sets of steps.

## What stays undetectable

Outside a scope, a rank that skips a batch makes exactly the calls of a rank that is late, so only the program can tell, through an index or a `label`.
An interrupt between the commit and the caller's update leaves one rank without that update, as any exception outside the block does.
The cluster stores no index, so with `allow_lost_ranks=True` a returning rank can repeat an index if all ranks that have passed it are lost.

## Cost

Two steps without tokens. The prototype's scope took 7.7 ms on three machines of an idle host. Here an empty scope took 5.5 to 45 ms, and one empty step 3.5 to 20 ms, in the six runs of [gradients](gradients.md#cost) on an overloaded host.
