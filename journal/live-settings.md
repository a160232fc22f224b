# Settings that change while serving

## Problem

A new link rate, retention or number of rebalancing slots needed a stop of all hosts, because each link's handshake compares a digest of `cluster.json`. Since clusters of several hosts start with
unlimited links, the normal sequence of `links measure` and a rate ended in an outage.

## Where the values live

| Option | Verdict |
|---|---|
| A record in etcd that each host polls, like the addresses | Hosts differ for up to 5 s, a cluster of one host has no poller, and nothing orders a change against a client that pins the placement |
| Each host rewrites `cluster.json`, and the digest omits these keys | Hosts with different flags would form a cluster, and a restored directory could lower the retention. About 20 fixed bugs rest on that comparison |
| A field of the epoch, like `drained` | Costs an epoch, and changes a stored record |
| **A log entry that overrides `cluster.json`, which stays as it is** | Chosen. A host that was down connects with its old file and reads the change with the log. Spares, `--settings` and the digest are untouched |

Only the chosen one was built. An override is a flag and its text, so a further setting needs no new format. The request's id goes into the table of placement results, which already makes a repetition harmless.

## When `up` and `configure` disagree

| Rule | Objection |
|---|---|
| An explicit flag of `up` wins | One host's restart script would lower the retention of the whole cluster |
| `configure` always wins | `down` and `up --retain-steps 1000` would silently keep 100 |
| **An override names the value that it replaces, and ends when the file has another** | Chosen. A repeated first command changes nothing, and `up` warns of that |

The root deletes an override that has ended; otherwise a later `up` with the original value would revive it.

One trap remains. Giving the configured value to the `up` of a single stopped host changes its file, and its neighbors reject it, as for any other flag. `up` could read the log and keep the file. But when all hosts restart with that flag,
the first ones find no quorum and change their files, and the later ones would not.

## Inside a node

About 25 places read the link rate from a constant reference. Passing it through the network view would have touched each, and every later use would have had to know. Each node now owns a copy of the configuration
and writes the four fields; copies share the topology. The link layer caches the rate and gets a call. No connection is reset, so no epoch follows.

- An unlimited link has no emulated wire, which would cost a lock for each frame. It gets one at the first change.
- A sample of a link's rate that spans the change is discarded. Otherwise a tenfold increase reads as a degraded link.
- TCP's congestion control was chosen at connection time, before a restarted node knows the log. The channel now selects it, which also removed the code that saved and restored the algorithm.
- A rate below 1 Mbit/s is refused, since the request that corrects `10kbit` to `10Gbit` must cross those links.

**Wrong guess:** that only the daemon shared its configuration with the node. Four tests of the control plane changed theirs after the start.

`bench` first read the overrides from the status. That makes the root collect statistics for two minutes, and raised the control bytes of a machine and step on 1,728 machines from 600 to 4,100. It now asks only its own node.

## Cost

Real processes on loopback hosts, beside other load: `experiments/planned_changes.py PROGRAM HOSTS none limit unlimit ...` switches between unlimited links and 1 Gbit/s, and changes the retention, while one rank runs steps back to back.

| Machines | Command, six runs | Longest step meanwhile | Median; longest without a change |
|---|---|---|---|
| 20 on 5 hosts | 0.03 to 0.05 s | 13 to 22 ms | 9.8; 45 ms |
| 64 on 16 hosts | 0.03 to 0.05 s | 13 to 24 ms | 10.5; 28 ms |

No step failed. The simulator changes no setting.
