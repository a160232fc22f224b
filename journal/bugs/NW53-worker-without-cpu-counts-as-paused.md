# NW53: a worker that waits for a CPU counts as paused

## Found by

Independent testing of the core.

## Symptom

On an overloaded host with 1,000 machines, workers left and returned several times a second. Tokens of healthy experts were refused, and steps failed with `TIMEOUT` for 70 s
after the last fault. 216 machines on one core show the same.

## Cause

A node extended a client's 0.7 s only by the lateness of its own heartbeat thread, which preempts others. The threads of a client with hundreds of ranks wait far longer.
Each false pause failed the worker's open requests, and was flooded to all machines twice, which added to the load. A node that was descheduled within a round also missed
the heartbeats that had arrived meanwhile.

## Fix

As for a neighbor in NW8, an overdue client is awaited while it has a runnable thread or unread input, for at most 30 s.

## Failed attempts

A timeout that grows with each false pause was rejected unbuilt: it would also delay the detection of repeated real pauses.

## Cost

Reads of `/proc` for each expired timeout. A client that hangs with a spinning thread and sends no heartbeats is awaited for 30 s.
[NW53-r](NW53-r-worker-in-another-pid-namespace.md) covers other pid namespaces. A worker that gets too little CPU for its rows still makes a step time out.

## Test

`test_worker_without_a_cpu_delays_a_step_and_counts_as_paused_only_when_stopped`.
