# NW50: a joiner starts at a call that its node has already run

## Found by

The simulator's campaign, once in about 400,000 seeds. It was not reproduced on real processes.

## Symptom

A pipelining client died during an outage of etcd, and was replaced. After the `JOIN`, another step failed with `ABANDONED`: "rank 0 has already run this call".
No result was wrong.

## Cause

A node reports the calls that it has used with its client's departure. The successor's attachment, through another node, was recorded first, so that report was
dropped. The job started at a used call, and the store refused to seal a second content for it.

## Fix

A node's `Welcome` names the first call of the job that it has not got. The predecessor's session has ended by then, so that number is final. The client's `Attach` carries
the highest one, and so the root records it with the attachment itself. A joiner starts at that call or later, and so does a rank of it that attaches after the start.

## Failed attempts

Sending them as a departure of the joiner was rejected unbuilt: it would lose that rank, and still race with the start. Accepting the overtaken report would race too.

## Cost

One more field in `Welcome` and in `Attach`. A rank that attaches after the start stays lost for the calls that its predecessor had submitted ahead.

## Test

`StartsJoinerAfterTheCallsOfItsPredecessor` and `AttachesLateRankOfJoinerAfterTheCallsOfItsPredecessor` in `FaultScenarioTest`. They need no outage of etcd, only links
that stall for 200 ms. Without the fix, the first fails with all four seeds, and the second with one.
