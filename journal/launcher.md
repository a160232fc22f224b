# Starting and stopping a cluster

## Ports

A cluster needs up to 4,102 ports, several clusters may start at the same moment, and a restarted node
must get its address back.

| Option | Why not |
|---|---|
| Bind port 0 and pass the socket | The port is ephemeral. While its node is dead, any of the 1,536 outgoing connections or their retries may take it. |
| Probe a free range on 127.0.0.1 | Two launchers race between probe and bind, and the non-ephemeral range holds only about 20 clusters of 1,000. |
| **A random address in 127.0.0.0/8, and ports below 32,768** | Chosen. Clusters no longer compete, and one host is the same code path as many: an address and a base port. |

## Leaving nothing behind

A signal handler cannot cover SIGKILL, and `PR_SET_PDEATHSIG` cannot be revoked from outside when `up`
succeeds. So a helper process holds a socket to the launcher and cleans up when it reads the end of
the stream. The handler for Ctrl-C only closes that socket and waits.

If the parent wrote the pid file after `posix_spawn`, a kill between the two would leak a node, and
the launcher spends much of its time there. The child therefore writes its own pid file between
`clone(CLONE_VM | CLONE_VFORK)` and `exec`, while it still holds the guard's socket. The file is a copy
of `/proc/self/stat`, which needs no formatting and has the start time. `fork` would copy the page
tables of a benchmark with gigabytes of input 512 times.

Nodes get their own process group but not their own session. With `sched_autogroup_enabled=1`, a
session per node would give a many-threaded client the CPU share of a single node.

## etcd

Starting the three members at once made `up` take 2.3 s for 8 machines. Each new member asks its peers
whether it is already bootstrapped, and waits 1 s for each peer that listens but is itself still asking.
Starting each one when the previous one has created its log gave 0.5-0.6 s.

At log level `warn`, etcd 3.4 writes "ignoring common name in gRPC-gateway proxy request" for every
transaction, so the level is `error`.

A member without data must not come back under its old identity, because it has forgotten its votes.
`hulmesh etcd` removes and adds it through the other two. etcd refuses the addition until those have
been connected for 5 s, so it retries. One gap remains: a host that is replaced by a new directory
while the other two members are unreachable looks like a first start.

Requests use a thread and a keep-alive connection each, created on demand. With one thread, a request to
a paused member would hold up its own repetition for the 3 s of the read timeout.

## A cut link

The sender discards frames at the wire's rate. If the node gives up on the link meanwhile, the socket
is kept open until the fault ends, since a FIN would tell the peer what a cut cable cannot. The fault is
a file that the node reads at start and on request, so it also reaches a node that is paused or dead.

## Forking on few CPUs

On 2 cores the demo needed 25-28 s for `up`. One process forks a host's nodes, and each child started
to dial and to flood link states at once, so the parent got an ever smaller share of the CPUs for the
next fork. The children now block on the pipe that the parent already waited on, until all exist.

`hulmesh up --torus 8x8x8` under `taskset -c 0,1`, alternating, on two virtual machines:

| | Seconds |
|---|---|
| Children start at once | 45.3, 36.7, 36.1; 37.3, 22.4, 18.2 |
| Children wait (chosen) | 6.6, 6.9, 5.7; 6.2, 5.2, 5.8 |

With the change, 1,000 machines take 35-40 s on 2 cores and 2.7-4.6 s on 8, and 512 take 0.8-1.8 s on 8.

## A race that left nodes behind

The test that kills `up` with SIGKILL failed in 2 of about 30 runs of the `python` stage. A loop of that scenario leaked in 4 of 193
starts, and the log named the cause: the guard had ended with "cannot open machines/43/pid". When a read of a pid file failed,
`FindProcess` checked whether the file existed, and threw if so. A node that was just starting had created it between the two calls. It now
decides by the error number of the failed call, and none of 1,602 starts leaked.

## What a failed `up` may stop

"No process remains" was one rule for all starts. On real hosts it turned one fault into two: a host that rebooted while another was
down served, timed out on the missing machines, and then stopped itself and a second etcd member. The rule now depends on who may rely on the host.

| Start | On failure or interruption |
|---|---|
| A new directory; a stopped cluster on one host | Everything stops, unless it is one of several hosts and serves |
| An existing directory of several hosts; some processes ran before | Nothing stops |

Returning as soon as the local nodes serve was the first idea. After `down` and `up` on all hosts it would return in an epoch with half of the machines,
and the first steps would refuse tokens. So a restart waits another 5 s for the rest.

## Telling a copy of a pid file from the original

| Option | Why not |
|---|---|
| The inode of the file | `cp -al` keeps it |
| The inode of its directory | Not persistent on overlayfs |
| The directory in the process's command line | Wrong after `mv` |
| **The file's own path** | Chosen. A file is a copy if that path is in another directory and holds the same content, so a moved directory still works. |

## etcd's first start

The marker of a new member was deleted before `exec`, so after a failed start all three members looked wiped and waited for each other. Deleting it at the next
start leaves a time in which a member that has voted, and loses its data, counts as new. The marker now lies in `member/wal`: etcd builds its first log in
`wal.tmp`, deletes that directory and renames the log into place, so the marker disappears exactly when the member begins to have a history.

## A paused etcd leader

After the election, 30 steps took 0.21 s each. Followers had forwarded the repeated requests to the paused leader, where they stayed open for seconds. The client
passed over any member with an old open request, so it cycled through all three. It now passes over a member only if nothing was answered since the request, and
stays with the member that answered last. On real processes, one step waits for the election (1.6 s) and none after it exceeds 0.15 s.
