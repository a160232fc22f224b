# Generations for relay handles

## Problem

An answer names its relay entry by an index. Only the frame's epoch kept a late answer from entering another token's sum, so every change of a
link or member had to void all relay state. Resending only the affected tokens, and sending a token twice, need another fence.

A late answer can meet a wrong entry in two ways: the index has been reused, or the machine has restarted and counts from 0 again.

## Options

| Option | Bytes | Verdict |
|---|---|---|
| A random 32-bit counter in each record | 4 a record | Not built: a collision is unlikely, not impossible |
| The token's source and index in each answer | 4 a record | Not built. An answer of another attempt of that token passes the check, takes slots that the entry's own child then repeats, and can leave the entry waiting |
| 16 bits of the relay's epoch and a 16-bit reuse count in each record; an index is retired at 65,535 uses | 4 a record | Built, and dropped; see below |
| **The source's epoch in the step tag, and no reuse before the last answer** | 4 a frame | Chosen |

**What failed.** I had estimated the third option's cost at 0.3% of the link bytes, from rows of 1 kB and more, and taken that for nothing. It passed
10,000 simulator seeds. But `hulmesh plan --workload random --seed 102` then had a load ratio of 1.2010 in its first step, and its test allows 1.2.
The router stops improving once it is within the limit, so some steps have no margin at all.

That made me ask what the reuse count protects against. A dispatch record gets at most one answer, and an entry is freed only when all its answers have
arrived. So within one relay no answer is ever late, unless a link replays records or an entry is cancelled, and neither is planned. That leaves
restarts and closed relays, and both concern a whole relay. Its identity is the tag, which a frame carries once.

## Consequences

- Relays of several epochs can exist side by side, since their tags differ. A shard accepts the one-call tokens of each epoch
  from that of its own admission on; see [local repair](local-repair.md).
- An entry whose answer is lost must stay until its relay closes. It takes 64 bytes and its held sums.
- The transport no longer drops step records by the frame's epoch. The planted bug `accept_stale_epoch` now maps an old tag to the current relay.
