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

## Page faults and wake-ups

The ring's first step had about 105,000 page faults on the data threads, 61,000 on the nodes' threads and 30,000 in the client. In all steps, waking another thread took 12% of the data threads' CPU time
and 31% of the nodes' threads', since an interrupt leaves the virtual machine.

| Change, by itself | Counts for 4 steps of the ring, loaded host |
|---|---|
| The data threads' pools use huge pages | 75,000 fewer page faults, and 0.05 GB more for all nodes |
| A pipe of 512 KiB for each data thread | 55,000-59,000 context switches instead of 64,000 |
| An idle writer is woken for 4 blocks at a time | Within the noise: 55,000-59,000 instead of 58,000 |
| Limited links with data threads get the large send buffer | Not measured by itself. Before, 3-10% of the bytes did not fit and were copied twice |
| A batch of 4 MiB or more uses huge pages | 53,000 fewer page faults |

The following are three rounds on the quiet host, with the pacing that holds no paced step. Its speed drifted by 20% within a round, so the CPU seconds say more than the times.
The first four changes are on, except in the first row.

| Ring | First step, ms | Median of the others | Nodes' CPU seconds | Kept |
|---|---|---|---|---|
| None of the changes | 267, 307, 340 | 190, 235, 251 | 27.5, 28.6, 28.2 | |
| The first four | 354, 269, 298 | 177, 217, 205 | 27.3, 25.6, 25.1 | Yes |
| And huge pages for the batch | 231, 258, 277 | 171, 204, 204 | 25.4, 25.2, 25.3 | Yes |
| And the client's rings are faulted in when it connects | 279, 292, 247 | 247, 246, 179 | 25.9, 26.0, 23.7 | No. The upload takes 4-10 ms instead of 31-35, but it overlaps the step, and each connection would keep 32 MiB |
| Planes yield for 0.1 ms before they sleep | 233, 275, 298 | 171, 209, 215 | 25.3, 25.8, 26.1 | No |
| For 1 ms | 235, 322, 281 | 173, 240, 196 | 27.2, 30.8, 29.3 | No |
| They poll as in small steps, on their home CPUs | 272, 354, 269 | 251, 293, 231 | 30.9, 31.6, 29.6 | No |
| Reads of 256 KiB instead of 640 | 267, 296, 275 | 206, 227, 190 | 26.8, 26.4, 25.0 | No |

The busiest link needs 108-113 ms, so the later steps take 1.5 to 1.9 times as long, and the first 2.0 to 2.6 times. A step's 4.2 CPU seconds in the nodes are 1.2 times that link's time on 32 cores by themselves.
The first step also ends 17-30 ms after its last result instead of about 9, probably because it writes new blocks of the disk. In the fast case, the first four changes gave 43.4 and 44.2 CPU seconds
instead of 46.4 and 45.0, and no clear change of the time.

## Between hosts

Eight hosts with loopback addresses, the fast case over TCP, quiet. A status request every 0.3 s showed no degraded link in any run.

| Links | Data threads | Steps, ms |
|---|---|---|
| 10 Gbit/s | 1 | 1,125-1,509 |
| 10 Gbit/s | 4 | 544-676 |
| The same without emulation | 4 | 553-710 |
| Unlimited | 4 | 638-798 |

Several hosts therefore get data threads by default. Each host computes the settings by itself, so the count cannot depend on its CPUs; it assumes 8.
Smaller hosts lose only memory: with one CPU for each machine, the ring's later steps took 421-482 ms with four threads and 534-608 with one, and the nodes 1.4 GB instead of 0.5.
A test stops each data thread of a host for 0.4 s during a step, and requires that no epoch and no degraded link follow. That needed no change.

## Wrong guesses

| Guess | Measured |
|---|---|
| Incomplete frames are copied again and again while they arrive | 0.01-0.02 bytes for each received one, and 0.08-0.15 with the smaller send buffer of limited links |
| The ring has a hot machine | The busiest node's planes used 14% more CPU time than the mean |
| The disk is the floor of the fast case | Only on some hosts |
