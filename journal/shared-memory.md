# Shared memory between a client and its node

## Problem

With client-hosted experts, every row crossed a Unix socket up to four times: as a token, as an expert's
input, as a term and as a result. Each crossing is two kernel copies and a buffer allocation, and the node
first copied its output into a queue.

## Options

| Option | Judgement |
|---|---|
| The caller's arrays in shared memory, read in place | Not built. Retries and backups would read memory that the caller can still write. |
| A region per call, which the node reads until the tokens are finished | Not built. It saves one more copy of each token, which is an eighth of the expert rows. But a region must then stay untouched while its node is paused, and the node's logic would need buffers that the simulator cannot own. |
| Expert rows gathered straight from the ring | Not built. A slow expert would keep the ring full, and results and outcomes would wait behind its rows. |
| **A byte ring each way that replaces the socket's stream** | Chosen. The node's logic, the messages and the simulator are unchanged. A paused process can write only into its own connection, so no buffer is ever reused under it. |

Each ring is mapped twice in a row, so a message is contiguous and is decoded in place. A client computes
terms directly into the ring. The memory is a sealed memfd, so a client cannot shrink it under the node.
Connections that only ask for a status or a fetch stay plain sockets: they would pay for six mappings.

Wake-ups stay on the socket, one byte and only if the reader has said that it waits. An eventfd is cheaper,
but the node would write to a descriptor that the client chose, and that write could block.

A ring that is simply cycled through touches all of its 1 MiB: 1 GiB on 512 machines, and always cold. The
writer skips to the start whenever the ring is empty. A node's share is 187 KB in `reference` on 4x4x4.

## Gain

Real processes on 32 cores with a load average of 50 to 100, both versions side by side, three runs.
`bench --torus 2x2x2 --workload uniform --hidden 7168 --dispatch-dtype bf16 --tokens 512 --steps 10
--link-rate unlimited --expert-mode client --no-fsync`, on commit a760b9b and its parent:

| | Step p50, ms | Client CPU, s | Node CPU, s | Node memory, GB |
|---|---|---|---|---|
| Sockets | 301, 310, 281 | 7.2, 6.8, 6.9 | 13.7, 13.4, 13.3 | 0.33, 0.35, 0.34 |
| Rings | 264, 277, 251 | 4.8, 4.7, 4.8 | 11.4, 11.2, 11.1 | 0.41, 0.42, 0.39 |

The rings explain at most 8 MB of the additional memory. The cause of the rest was not looked for.

Small steps were not measured separately. Their profile shows wake-ups, not bytes, and those remain.

## Two more copies

`tools/compare_gloo.py --hidden 2048 --tokens 512 --methods pipelined`; CPU time of the 8 ranks per layer:

| Change | Before, ms | After, ms |
|---|---|---|
| A grouped function passes its own output, and terms are computed from it (side by side, two runs) | 170, 202 | 135, 168 |

The nodes' time, which this cannot change, differed by 6 to 10% in those runs, so about half of that gain is
certain. Earlier, a fifth of the ranks' time had been one `std::ranges::copy`: libstdc++ 12 copies constant
elements one at a time.
