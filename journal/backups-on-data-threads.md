# Backups on the data threads

All figures are from real processes. *Quiet* ones are from 32 Zen 3 vCPUs that ran nothing else, though the hypervisor took CPU time in some runs; the others are from
32 Zen 4 vCPUs at a load average of 60 to 150, where only CPU times and counts mean something. *Fast* is `short/fast`, and *ring* is `short/ring_10gbit`, both with 6 steps.

## Problem

With [data threads](data-threads.md), backups still passed the node's thread and its connections. Between the encoder and the two disks, a row was copied seven times: into a message for the node, the
retained message, the local write buffer, a buffer that joined the record's parts, the link queue, the holder's read buffer and its write buffer.
The node's thread used 130 ms of CPU time in a fast step, so it would limit more than five data threads.

## Timeline

Quiet, after the first change below, in ms. The first result is counted from the submission, and the commit from the last result.

| | Step | Upload ends | First result | Results stream | Backup, sync and commit |
|---|---|---|---|---|---|
| Fast, first step | 404 | 38 | 50 | 349 | 6 |
| Fast, sixth step | 337 | 19 | 18 | 311 | 8 |
| Ring, first step | 326 | 32 | 108 | 213 | 5 |
| Ring, sixth step | 234 | 10 | 11 | 220 | 3 |

I had assumed that the sync follows the step. It takes 3 to 14 ms, also before any change, since the log is written while the results stream, and `--no-fsync` changed nothing.
Fast keeps 25 cores busy, and the ring 21. The ring's first step waited about 50 ms for its first prices.

## The disk's roofline

All 8 machines share one virtio device, and a fast step writes 640 MB to it. Time for as much with direct I/O, in ms: new blocks, and then two overwrites.

| Writers | Request | Pages | Quiet | CPU ms of the first | Loaded Zen 4 host |
|---|---|---|---|---|---|
| 8 | 128 KiB | Huge | 336, 237, 236 | 211 | 1,069, 1,170, 829 |
| 8 | 256 KiB | Huge | 217, 161, 159 | 112 | 911, 488, 597 |
| 8 | 1 MiB | 4 KiB | 302, 277, 289 | 49 | 812, 462, 666 |
| 8 | 1 MiB | Huge | 153, 151, 130 | 37 | 304, 378, 321 |
| 8 | 4 MiB | Huge | 134, 116, 114 | 14 | 261, 214, 212 |
| 32 | 1 MiB | Huge | 159, 133, 135 | 46 | 379, 636, 523 |

So the disk needs large requests from contiguous memory, and gains nothing from more writers. It is then no limit on the quiet host, but on the other it alone takes the 0.2 s that are the target.

## Options

| Option | Verdict |
|---|---|
| A holder, a log and a writer for each plane | Not built. Seals, space and recovery would span several logs, and the table shows no gain from 32 writers |
| Planes choose holders and send by themselves | Not built. Each replacement of a holder would race with the planes' rows |
| **The node decides, and planes move blocks** | Chosen. The backup protocol and the stored format are unchanged |
| A record type for whole blocks, which needs no change of their heads | Not built. It changes the format, and direct I/O would give its header a sector of its own |
| Sort the holders by the planes' prices, which the node's router lacks | Not built. The ring's busiest link needed 107-113 ms without prices, and 109-116 with one thread, which has them. It needs 96-103 ms without backups |

A block has the rows as log records. A row is now copied four times: into the block, the link queue, the holder's read buffer and its block. The node's thread writes 41 bytes of each.
The log pads a block to 4 KiB, which costs about 1% of the space. The writer merges 16 buffers into a request, up from 8.

## Gain

Steps 2 to 6, quiet, with alternating runs of two builds that differ only in this change. Runs with much stolen time are in the second row of each pair.

| | Before, ms | After, ms | Nodes' CPU seconds | Their peak GB |
|---|---|---|---|---|
| Fast | 387-405 | 338-385 | 52.4; 50.3 | 1.40; 1.53 |
| | 386-568 | 499-555 | 54.8; 54.3 | 1.34; 1.53 |
| Ring | 256-271 | 242-264 | 31.4; 30.3 | 0.94; 1.07 |
| | 299-485 | 386-459 | 33.4; 33.5 | 0.96; 1.06 |

The gain is small, because the CPUs of this host are the limit and not the node's thread. The first steps did not change.

## Between hosts

Eight hosts with loopback addresses, the fast case over TCP, quiet. A status request every 0.3 s showed no degraded link in any run.

| Links | Data threads | Steps, ms |
|---|---|---|
| 10 Gbit/s | 1 | 1,125-1,509 |
| 10 Gbit/s | 4 | 544-676 |
| The same without emulation | 4 | 553-710 |
| Unlimited | 4 | 638-798 |

Several hosts therefore get data threads by default. Each host computes the settings by itself, so the count cannot depend on its CPUs; it assumes 8.
A test stops each data thread of a host for 0.4 s during a step, and requires that no epoch and no degraded link follow. That needed no change.

## Wrong guesses

| Guess | Measured |
|---|---|
| Incomplete frames are copied again and again while they arrive | 0.01-0.02 bytes for each received one, and 0.08-0.15 with the smaller send buffer of limited links |
| The ring has a hot machine | The busiest node's planes used 14% more CPU time than the mean |
| The disk is the floor of the fast case | Only on some hosts |
