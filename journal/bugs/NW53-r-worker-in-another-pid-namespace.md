# NW53-r: a worker in another pid namespace that waits for a CPU counts as paused

## Found by

A review of the fix of [NW53](NW53-worker-without-cpu-counts-as-paused.md), and then a test on real processes.

## Symptom

With the nodes in a pid namespace of their own, a worker without CPU time was absent within 4 s, both on the host and in another namespace.

## Cause

The node read the client's threads from `/proc`, by the pid of the socket's peer. That is 0 if the node's namespace does not contain the client.

## Fix

A client that is not known to share the node's namespace sends a descriptor of its `/proc/self/task` along with that of the shared memory. The node keeps it only if it sees no pid, and reads it only if it belongs to `/proc`. In both set-ups, the starved worker now stays, and a stopped one leaves.

A worker that gets too little CPU time for its rows still makes a step time out.

## Cost

A descriptor in the node for each such connection. Without a free one, or without `/proc`, the client has only the timeout.

## Test

`HasRunnableThreadTest.SeesAPeerOutsideThePidNamespace`, which needs the privilege to create a namespace.
