# NW50: a joiner starts at a call that its node has already run (open)

## Found by

The simulator's campaign, once in about 400,000 seeds. It was not reproduced on real processes.

## Symptom

A pipelining client died during an outage of etcd, and was replaced. After the `JOIN`, another step failed with `ABANDONED`: "rank 0 has already run this call".
No result was wrong.

## Cause

A node reports the calls that it has used with its client's departure. The successor's attachment, through another node, was recorded first, so that report was
dropped. The job started at a used call, and the store refused to seal a second content for it.

## Fix

None yet. The node must report its used calls also for a joining rank, and the job's start must wait for that report.

## Failed attempts

Sending them as a departure of the joiner was rejected unbuilt: it would lose that rank, and still race with the start.

## Test

None.
