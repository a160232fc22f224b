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

## Following a row

A token of `tools/compare_gloo.py` has 8 slots on 5.3 hosts. All figures are from real processes on 8 cores of a busy host.

| Change | Effect |
|---|---|
| Requests are grouped straight from the ring, not from a copy of it | 5.3 of the client's 23 passes over a row. Measured only with the [batches](expert-batching.md#batches-end-at-the-node). |
| Rows wake the client only after 160 KiB of results or 1 MiB of requests; one edge-triggered `epoll_wait` replaces four system calls | Not measured by itself |
| Rings of up to 16 MiB on small clusters, in place of 2 | Hidden size 7168, 512 tokens: ranks' CPU 501 and 521 ms to 394 and 369; the layer 214 and 244 ms to 197 and 172 |

The last one was a surprise: I had kept the rings small for the cache. But a full ring spills into fresh heap memory, which is cleared, written and copied again.

**What a copy costs.** In the profile, each pass over a row of 4 KiB takes 0.8 to 0.95 us. Two threads that pass 160 rows through a ring show why, in ns a row:

| Writer computes terms, reader copies | Same core | Near cores | Distant cores |
|---|---|---|---|
| Plain | 380 + 140 | 480 + 160 | 800 + 450 |
| Prefetching the next row | 350 + 140 | 460 + 180 | 630 + 350 |
| Non-temporal stores | 300 + 380 | 370 + 470 | 370 + 420 |

So the cost is moving cache lines between cores, and the virtual machine does not say which cores share a cache. Neither variant wins everywhere, and the better one would save
about 2% of a layer, so both were left out.

| Tried | Result |
|---|---|
| Pinning each rank and its node to one core | No gain: 9.2 and 73 ms against 8.8 and 58 at 32 and 512 tokens. A pair can then no longer use an idle core. |
| No compression on unlimited links | No gain, although the codec has 5% of the samples: 61, 68, 66 ms with it and 62, 68, 68 without. Smaller rows save as much in the copies. It stays on. |

**The limit.** A token crosses cores about 58 times: 2 in the upload, 24 on links, 26 to and from the workers, and 6 as a result and its copies. At 0.8 us that is 190 ms of CPU
time for a layer of 512 tokens a rank at hidden size 2048, before any sum, hash or route. Half of gloo's time allows 8 cores about 260 ms in all.
