# Step identity, epochs and the commit

## Problem

One crash should fail no step for the survivors, the root's crash included, and a step number must
never be reused. The first design had the root assign the number when a step starts. The options
below were compared by reasoning; only the chosen one was built.

## Options

**Number at the start, not recorded.** A new root does not know which numbers the old one gave out.
It must either collect the assignments from all machines, which is a recovery protocol of its own,
or fail every number that might have been used, which fails the step in flight.

**Number at the start, recorded in etcd.** Safe, but a second transaction on each step's critical
path. A small step has a budget of about 6 ms, and one transaction takes 2 to 3 of them.

**Number at the decision (chosen).** Until it is decided, a step is named by `(group, sequence)`,
which the client already has. The number is the position of the outcome in etcd, so it is unique by
construction. Nothing about an undecided step has to survive: in a new epoch the sources simply
report again, and the root's `StepCoordinator` is rebuilt from those reports. Root failover, link
reset and rejoin are one code path.

This had a gain that was not planned: a source needs nothing from the root to tag its frames, so it
can send tokens before the step's first sweep of the spanning tree has finished.

The costs: stored results are keyed by `(group, sequence)` until a commit record binds them to a
number, and duplicates are recognized only within the history of 128 outcomes. An outcome query
therefore carries the earliest step that it could be, and gets "expired" instead of a wrong "failed".

## One head key

Epochs and outcomes are both conditional on the value of one key. Comparing etcd revisions was the
alternative. A value that names its writer and hashes its entry is better after a timeout: the root
repeats the identical transaction, and if the condition fails and the head has the proposed value,
an earlier attempt applied. No decision is ever drawn from the absence of a key.

## Liveness without echoes

The first design kept a link live while echoes returned in both directions. The same follows from
two simpler rules: a receiver that hears nothing closes the connection, and a link counts only if
both ends publish the same session number, which needs a two-way handshake. A machine that hears but
cannot send is disconnected by all six neighbors and cannot complete a handshake. Frames carry no
timestamps, and any data frame serves as a heartbeat.

## One aggregator

Demand, in-step load reports, the two-call barrier, results, telemetry and placement acknowledgements
all go up the same tree in the same `Report`: a rank set, counts that add, and items that concatenate.
A machine forwards only when its subtree is complete, so each link carries one message per report.

Forwarding partial reports on a timer was considered, so that the root could name absent ranks at the
deadline. On a slow host that would send 512 separate load vectors through the root's six links. An
overdue machine instead sends only its rank set, straight to the root, at half of the timeout.

Telemetry was first meant to ride on the commit report. But a relay's links are still busy when its
own tokens finish, so those loads would be short by up to the whole tail. It is sent after the
outcome, where it is complete and off the critical path.
