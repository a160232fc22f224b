# The client's threads and memory

## Problem

One process has to drive up to 1,000 ranks, with 160 MB in and 300 MB out per step, and a step may lose
only about 40 ms to software. Any of its nodes may be dead or paused at any moment. The same library
must stay cheap for one token.

All figures are from real processes on a 32-core host with a load average of 250 to
450. Wall times varied by a factor of 2 to 5 between identical runs, so the decisions rest on the CPU
time of the client process (`experiments/client_timing.cc`; median per step, three alternating runs).

## Threads

| Option | Judgement |
|---|---|
| A blocking thread per rank | Not built: 1,000 wake-ups a step, and a paused node holds a thread inside the caller's memory |
| One event loop | Not built: the client uses 160 ms of CPU for 42,192 tokens, so about 570 ms for the reference step |
| Event loops that own their connections and take commands from a queue | Designed first. Ending a step needs proof that no thread still touches the caller's memory, which is a round trip to every loop. |
| **Up to 16 event loops, and a mutex per connection** | Chosen. Any thread can detach a step or write an expert's reply directly. The thread that reads the last notice completes the step. |

With one token on each of 512 ranks the client uses 30 ms of CPU a step, two thirds of it in the kernel,
spread over 16 threads; it returns 0.5 ms after the last notice. Thread counts were not compared: the
load made wall times meaningless.

Three details keep the system calls down. A receipt waits 5 ms, so that it shares a write with the next
submission. Only the first outcome notice of a step is decoded; the others are matched by their first 20
bytes. Validation was planned to be parallel and is serial: it is one range check per expert id.

## Memory

2x2x2, 293 tokens a rank, hidden 7168, BF16. Each row adds one change to the row above it.

| Case | Change | CPU ms a step |
|---|---|---|
| `Exchange` | Fresh output memory | 55, 55, 51 |
| | Pooled mappings with huge pages | 29, 29, 29 |
| `Dispatch` and `Combine` | Requests and rows in growing vectors; terms copied into replies | 469, 593, 508 |
| | Requests and rows from the pool | 233, 252, 226 |
| | Terms written from the caller's memory | 185, 189, 177 |

The two-call path was first written as if it were not critical, and took five times as long as
`Exchange`. Its profile was page faults and unmapping, not copying. The pool first kept three mappings;
per-rank buffers need hundreds, so it now keeps up to twice the peak in use.

The expert threads and the huge pages were later replaced: [client-experts.md](client-experts.md).

## Faults

- **A query is not passive.** Asking for the outcome of a step that nobody has in flight records it as
  failed. The first plan was to ask as soon as all own nodes were dead. A worker on a dead machine that
  keeps calling would then run ahead of its peers and fail each of their steps. It now waits until
  another node's welcome shows that the group has reached that call.
- **A paused node looks connected.** Its client waited for the whole timeout. After 1 s without a row the
  client now opens a new connection to its own nodes, since only a serving node sends a welcome. A
  status request would also tell, but it crosses links and is large.
- **Provisional rows are kept across a reconnection.** Discarding them is unnecessary: each token's
  latest row replaces its hash in the digest, and the digest decides. If the step had committed, this
  saves the fetch.
- **A rejected call is submitted only if the group has other clients.** Otherwise it would use up a
  step number for nobody.
- **Found by reading:** submissions for a paused node piled up in its queue, one per step.
- **Found by ThreadSanitizer, in a test:** a pending step that outlived its client used freed memory.
  The header forbade it, but it is too easy to do; a step now shares ownership of the connections.
