# What real hosts showed

All runs: real processes on 8 or 16 virtual machines of 8 cores. docs/multi-host.md has the final figures.

## Status requests starved the steps

The first fault run (eight client groups, 5 Mbit/s, a history checker on each host) had steps of 15-28 s
where 0.5 s was normal, and two failed at their timeout.

| Guess | Why it was wrong |
|---|---|
| Planning rounds of a cold root | A warm cluster stalled too. |
| Repair traffic after an eviction | The status showed nothing to repair, and one stall began before any fault. |

Per-second byte counts by category, read from the admin sockets, settled it: one link of the root
carried 655 kB/s of control bytes, its whole rate. A status reply is about 80 kB at 512 machines and has
control priority, and the checkers polled it.

| Change | Same schedule and seeds |
|---|---|
| None | 12-14 calls a host; 2 failed steps |
| Replies limited to a quarter of a link | 59-72 calls a host; no failed step. But status calls exceeded their 5 s timeout, so six checkers missed outages and flagged the refusals for partitioned and powered-off hosts as violations of P3. |
| Half of a link, and the redial below | 59-75 calls a host; all histories pass |

The lowest priority was not tried: the status would then wait for exactly the congested links that an
operator wants to see. A smaller reply would be the better fix.

## A host rejoined slowly

After a partition ended, calls took 5.5-8.8 s although all machines were members. The likely cause,
which was not confirmed directly: a pending connection waits for the kernel's next SYN, 1 s or 3 s after
the first, so the host joined through its first few links, and the others had to wait for the steps
that crawled through those. With a new dial every 300 ms, no call after a rejoin exceeded 1.4 s.

## Blocked writes look like silence

With 512 nodes on one 8-core host and unlimited links, runs had 9-16 epochs and steps of 6-11 s. `ps`
showed nodes in `wait_transaction_locked`, ext4's journal, just before neighbors reset their links. The
development host has no journal and never shows it. One run had refusals for live experts, so a machine
was presumably evicted. The candidates were a thread that sends heartbeats while the loop
is inside a disk call, with a limit so that a hung disk still leads to eviction, or result files that are
mapped and written without system calls. The first was built ([false-suspicions.md](false-suspicions.md)),
and tested with an injected stall but not on these hosts.

## Congestion control and stall accounting

512 machines, 8 hosts, 25 Mbit/s, 4 steps a run, alternating; `time_ratio` p50:

| Variant | Runs |
|---|---|
| Reno, stalls counted as busy time (the product) | 1.05, 1.14, 1.06 |
| Reno, stalls ignored | 1.15, 1.24, 1.01 |
| BBR | 1.21, 1.11, 1.11 |

The differences are within the noise of these hosts, so nothing changed.
