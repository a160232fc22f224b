# Adding hosts while serving

## Problem

The first `up` needed every host of the torus, so a cluster could not start on a part of its hardware.

## Options

| Option | Verdict |
|---|---|
| Change the topology | Every stored placement, link id and machine set depends on it |
| Absent machines are drained from the first epoch, and `up` undrains them | The registry keeps the placement from before the first drain until none is left, so a later `undrain` would restore the initial one. The undrain is also a second step that a crash can omit |
| **An absent machine is a dead one without experts, and its host joins as a spare of nobody** | Chosen. Joining is one epoch, which the root makes for any returning machine |

Only the chosen one was built. Routing, repair and the rebalancer needed no change. The host's first address is empty, nobody dials it, and the new host publishes its own record as a spare does.

The mark `deferred` stays in the host file. With a placeholder address in its place, the updated file would give another default placement and other etcd hosts, and "repeat the first command" would fail.

## What had to know the difference

The log records which machines have ever been members. A deferred one that has not is *absent*.

| Place | Without it |
|---|---|
| The first quorum | Half of all machines; a cluster could not start with a quarter |
| The rule that a majority of all machines may take over | A new host with most of the machines evicted the serving cluster in the time before that had its address, and all experts were lost. Found by reading the rule; `DeferredMachinesTest` |
| The count of under-replicated results | A cluster that starts on one host had a critical problem for good. Found by the history checker |
| `up` and `status` | An incomplete cluster, and a permanent warning |

Absent machines stay in `dead_machines`, because programs read that list as the ranks that cannot connect.

A rank of the new host that enters a running job fails one step with `JOIN`, like any restarted process: its peers must restart their pass. Growth does not change that rule.

## Cost

Real processes on loopback hosts, beside other load: `experiments/planned_changes.py PROGRAM HOSTS none grow` adds a host of 4 machines with a known address, while one rank runs steps back to back.

| Machines | `up` | Longest step meanwhile | Median; longest without a change |
|---|---|---|---|
| 20 on 5 hosts, two runs | 0.49, 0.30 s | 23, 13 ms | 9.8, 9.2; 45, 23 ms |
| 64 on 16 hosts | 0.53 s | 23 ms | 10.5; 28 ms |

No step failed. The history checker passed growth by a host of 128 machines to 512, with crashes of that host, followed by two changes of the settings. With a new address, the neighbors first need their next poll of etcd, as for a spare. While machines are absent, the root expects more links, and so admits a returning machine later.
