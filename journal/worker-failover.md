# Worker failover, and the shape of the exchange

## Problem

The exchange treated machines as the only things that fail. With two replicas of every expert, one
killed worker of eight made every step refuse 44-59% of its tokens, and a paused one failed every
step (real processes). Nothing on a token's path knew which worker computed a term, or what it had
loaded. A second job's `expert_fn` served the first job, and a worker that had missed a placement
change served experts that it did not hold. Once rows reach the caller before the commit, failing
the step afterwards cannot repair either.

## Decision

A host answers each slot exactly once: with a term, or as *unavailable* with a reason. It gives a
term only if its worker is attached, is not paused, has confirmed the expert, has the model id of
the token's tag, and did not replace another owner after the job's start. The tag carries the start's
log position and a hash of the model id, which took it from 19 to 40 bytes, once per frame and step.

When all slots of a token are answered and one is unavailable, the source discards the whole attempt,
excludes that host for that slot, and routes the token again.

| Option | Why not |
|---|---|
| A new epoch for each worker fault | It voids the tokens in flight of every job, and needs an etcd write. A worker that raises would need one per exception. |
| Retry only the failed slots, and keep the other terms | Relays would have to send a partial sum together with a failure, and sources would hold sums across attempts. It saves the bytes of one token per failure. Discarding needs no attempt number, because two attempts are never in flight together. |
| The host forwards the slot to a replica | The host would need the placement, the prices and the other hosts' answers, and the tree would no longer be the source's. |
| The source remembers the host of each slot | That costs a walk of the tree per token in every step. The answer names its host instead: 7 bytes, only after a failure. |
| The host holds tokens until a worker connects (the earlier design) | A held token cannot go to a live replica. The source now waits, from 2 ms doubling to 200 ms, and only if no replica is left. |

These were compared by argument; only the chosen one was built.

Five reasons were needed, where the first design had two. *No worker* is final after the job's first
3 s. *Starting* is never final, because a load of weights may take minutes, and the call's timeout
names that worker. *Failed* excludes the host. *Other model* excludes it too, but fails the call
instead of refusing the token when no replica is left. *Owner changed* always fails the call. The
model is checked before the owner, so a replica with the right model saves the step.

## Two-call steps

Waiting for all answers does not work here: terms come only after the barrier, and the barrier needs
every token delivered. So a source moves a slot as soon as the log says that its host has left the
call, and keeps the token's other hosts. Those recognize the token, and give their caller only the
slots that it has not seen.

- Holding all tokens at the node until the barrier would give the caller each token once. It would
  also put the whole copy to the caller behind the barrier in every step, to avoid a second row for
  a token after a lost rank.
- A wrong guess: that a host outside the call could simply answer *unavailable*. Its log may be
  behind the source's, and the answer then arrives only with the other hosts' terms, after the
  barrier, as a needless refusal. The delivery record therefore says which slots were taken.
- Requests are kept by source and token index, so they must also be tied to the job's start.
  Otherwise a rank's new process could get the reply for its predecessor's token.

## Memory

A legal batch of 131,072 x 7,168 killed a node with 1 GiB. A fixed limit would be wrong on most
hosts, so the node asks for the least of its resource limits, its control groups' headroom and the
host's available memory. That reads several files, so an answer buys a credit of up to 16 MiB. A
batch is checked whole when it is submitted, and again as its rows arrive, because the nodes of one
host are all admitted against the same free memory.

## Sharing links

Links sent the step that had opened first, so a one-token step of 6 ms took 16 s beside another
job's prefill. Jobs now take turns of 8 KiB, and a job's calls go in the order of their indexes. A
turn costs a tag, 0.5% of its bytes, and only while two jobs wait for the link.
