# Spares, moves and rotations while serving

Each of these needed a new cluster: the certificate named all addresses, its authority's key was discarded, and every process read its addresses and
its secret once. All figures are from real processes on loopback addresses.

## How a host learns of a new address

| Option | Verdict |
|---|---|
| `up --host-file` on every host | 512 commands for one repair, and an outdated file would revert the cluster after any reboot |
| An entry of the decision log | The neighbors need the address before the spare can be a member. It would also put addresses into the node's logic, which has none. |
| One record of all addresses in etcd | Whoever writes it first spreads the typing errors of its file |
| **One record a host, written only by that host** | Chosen. A spare is the first `up` again, and needs no other command. |

Records have generations and merge by the maximum, so a stale read or a recovery of etcd reverts nothing. One node of each host polls one key, through
etcd's gateway, because the nodes' own reads pass through the Raft log and would each cost a sync. A watch would need its own detection of a dead
connection. The interval grows with the hosts, to about 20 requests a second in all, so at 512 hosts a spare waits up to 5 s for its neighbors.

Two guards keep one name from running twice. A spare refuses to take over while its predecessor's ports accept connections. A link's handshake
covers both addresses, so a predecessor that was only partitioned cannot take the links back before it has read its successor's record and exited.

**Wrong guess:** that the flags of the first `up` reproduce the settings. A spare for a cluster that was created by the first release was rejected by
all neighbors, since the upgrade keeps old defaults. Hence `--settings`. The failed `up` had also said only that a link was missing; it now quotes the rejection.

## Certificates for any address

etcd verifies a peer's certificate against its URL, and has no switch against that. Every host already held the one key that etcd accepts, so giving
it the authority's key adds no power. A member now issues its own certificate at each start. Peer URLs have the host's DNS name, since a cluster
whose three members all have new addresses has no quorum to update literal ones.

## Rotation

| Option | Verdict |
|---|---|
| Distribute the new secret through etcd or the links | The host that is to be locked out can read both |
| A key a host, and a revocation list | Existing clusters would need a rotation to get there, and a spare would need the offline authority |
| Three commands, one a stage | One host a stage ahead is an outage |
| **One command on all hosts, with barriers in etcd** | Chosen |

The stages are: accept both, present the new, delete the old. Each is one rename of a directory, so the stage is a function of the files and a crash
needs no journal. Nodes read the files at each handshake, so they need neither a restart nor a signal. etcd 3.4 reads its authorities only at
the start, so each member restarts in each stage, in turn and after handing over the leadership.

Resetting all links to authenticate them again would evict every host once. Instead the last barrier waits for every host that has a member, so the command cannot
succeed while a holder of only the old key has a link.

## Cost

`experiments/planned_changes.py PROGRAM 5 none rotate restart spare move`: 20 machines on 5 hosts and 8 cores, while one rank of another host runs steps
of 8 tokens back to back. Each change targets the host of etcd's leader. No step failed or had a refusal.

| Change | Duration, s | Longest step, ms |
|---|---|---|
| None | | 12, 24 |
| Drain, `down --if-safe`, `up`, undrain | 0.7, 0.7, 0.7, 0.6 | 214, 214, 210, 208 |
| The same with a spare | 5.5, 5.6, 5.8 | 218, 212, 208 |
| Move of a member (the first beside other work) | 5.7, 5.1 | 228, 19 |
| Rotation | 3.5, 3.0, 3.6, 3.6 | 229, 408, 225, 237 |

The median step stayed at 6 to 9 ms. The 200 ms match the root's retry interval, which points to a proposal that etcd drops during a change of its
leader. The 5 s are etcd's: it adds no member until the others have been connected for that long.

One run with 64 hosts and 256 machines, on 32 overloaded cores and with a median step of 33 ms: the rotation took 7.2 s with a longest step of 380 ms, the restart
1.2 s with 91 ms, the spare 5.3 s with 117 ms, and the move 5.2 s with 74 ms.

The history checker's stage `changes` passed with seeds 1 and 2, and so did a spare, a move and a rotation on 512 machines in 4 hosts, each with a crash.
Clusters that versions 0.1.0 and 0.2.0 had created on three hosts were upgraded, rotated and given a spare outside the test suite. Nothing here ran on separate hosts.

## The rate of polls

At 100 polls a second, the management network of 64 namespaces carried up to 1.6 MB in a phase of `tools/real_links.py` with 194 MB on the links, and on a busy host more than
the test's limit of 1%. At 20 a second it carries up to 0.4 MB. A cluster of 64 hosts then learns of a spare within 3.2 s instead of 0.6 s; up to 10 hosts, and from 500, nothing changes.
