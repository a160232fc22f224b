# `up` at a round trip of 300 ms

## Where the time went

Three hosts in network namespaces (`start_network` of `experiments/long_round_trip.py`), real processes, beside other load. The times are from the logs of the nodes and of etcd. A new TLS connection costs two round trips,
and a read through a follower two to three.

| Part of a creation | Before | After | Cause |
|---|---|---|---|
| Looking for a running cluster | 1.9 s | About 1 s | Nine addresses, of which three can have a member, were tried in turn |
| Until two members have paired and started | 8.5 s | 7 s | Each round asked the two peers in turn, for their lists and twice for their readiness |
| Their election | 3.5 s | 3 s | |
| Until the third member starts | 34 s | 19 s | About ten reads of records. Each asks two members, and each switch of the member closed the connection. The host's node does the same under the same lock, and its timeout of 1 s was below the time of a read |
| From etcd's quorum to the first epoch | 25 s | 22 s | A root's first write waits for the check of its settings, which takes longer than the 3 s after which it resigns, for 5, 10 and 20 s |

The last two overlap, and their causes come from reading the code beside those logs.

## Changes

| Version | Creation, slowest host | One host restarts | All restart, slowest host |
|---|---|---|---|
| Before, two runs | 60, 63 s | 13, 15 s | 27, 20 s |
| The gateway keeps its connections, probes the further addresses at once, and asks both peers at once | 64 s, and 39 s on the other two hosts | 17 s | 16 s |
| Also: a node has one gateway with a timeout of 3 s, and a read skips the list of members once two are connected | 38 s | 15 s | 19 s |

Each row after the first is one run, so only the creation's gain is beyond the noise. **Wrong guess:** that the handshakes were most of the time. Removing them left the third member as slow as before; the node's longer timeout is the likely gain of the last row.

## What remains

A restarted host spends 5 s in an announcement whose timeout of 0.4 s no read can meet, and 7 s in the one after it serves. That timeout keeps a start without a quorum fast on a local network.
Reading all records in one request from two members at once would halve each read. The first epoch needs a root that does not count its own check of the settings as a failure of etcd.

## One way to wait

Fourteen loops in the launcher had their own interval, from 0.5 to 200 ms. `RetryUntil` pauses for a sixteenth of the elapsed time within those bounds, so it adds at most about 6% to a wait.
