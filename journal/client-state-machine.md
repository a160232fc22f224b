# The client's state machine

## Problem

The client's rules were spread over 3,400 lines of threaded code, and the simulator tested a second
implementation of them. Jobs added many more rules: joins, skipping to a start, failures that count only
when the caller has seen them. A second copy of those would have tested nothing.

## Structure

| Option | Judgement |
|---|---|
| Everything in the state machine, rows included | Not built: one lock would cover the copy and the hash of 300 MB a step |
| One state machine per rank | Not built: numbering, attaching and the window concern all of a client's ranks at once |
| **`ClientSession` without rows, under one lock; rows under a lock per connection** | Chosen. The session sees about three events per rank and step: all rows, the seal, the outcome. |

A client may have 1,000 ranks, so no event may cost a pass over them. Each call keeps counts of its ranks
by state, and an event wakes the session only when a count reaches zero.

## Cases that the model of pairing did not show

- **An idle rank has all of its rows at once.** Its `GetOutputs` would return for a call that must fail,
  and it would restart one layer ahead. A call has outputs only after a row or a seal has shown that it runs.
- **`TokensRefused` is not a noticed failure.** With early outputs it can be thrown for call 5 while call 4
  fails. Counting it would let a rank that carries on pair with one that restarts.
- **A ticket outlives a join.** A disconnected client numbers calls that it never sends. If the job then
  started below those numbers, a ticket would name another call. `Attach` therefore has two indexes: the
  first unsent call, and the first without a ticket.
- **A stale call may have committed.** The node can die between the commit and its notice. A sent call is
  therefore resolved by its outcome even after a join; only unsent ones get `RankLost` at once.
- **The window in bytes can deadlock.** A caller that overlaps two large micro-batches combines the first
  only after it has dispatched the second. A call behind an open dispatch is exempt.
- **A paused node cannot say that its rank is lost.** The client learns it from an outcome without that
  rank. If it owns the whole world and all its nodes are paused, there is no outcome, so it asks another
  node for the members. Clients with peers only ask for the outcome: a status is 64 KB on 512 machines,
  and all of them would ask at once whenever one rank is late.
- **A drop can overtake an expert call.** The node stops waiting for a worker that it suspects, and may then
  tell it to drop weights that a running call still reads. The client waits for its own earlier calls.

## Overlapping output

Rows are never sent twice now, which removed the reported cause. The result of token 0 can still arrive
before token 500 is read, and it is twice as long as an FP8 row. Copying the input would make every
overlap exact, at a cost for all callers; the client rejects the overlap instead.

## Mistakes

- A fetched rank had no digest, so the code that releases the caller's memory took it for a lost one and
  dropped its rows. The first run of the scripted tests crashed there.
- The placement callback first got the union of the old and the new experts, which is all that safety
  needs. Callers use it to veto a placement by its content, so the node now also names the prepared experts.
