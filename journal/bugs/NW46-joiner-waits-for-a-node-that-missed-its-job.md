# NW46: a joiner waits for good for a node that has missed its job

## Found by

The simulator: seeds 93022868 and 93068866 on `1e49a0c`.

## Symptom

A process never entered its group's job, and all of its calls timed out in a healthy cluster. While it joined, one of its machines was cut off, its
connection to another one broke, and its peers were restarted.

## Cause

A node tells a client that its rank is lost only if it has seen that rank in the log. This one caught up after the job had ended, and so said nothing. The client
still counted the rank as attached, and a joiner with such a rank does not attach again.

## Fix

A node also tells a client without an attached rank which is the first job of its group that can still take calls. The client gives up an attachment to an earlier one.

## Failed attempts

A timeout for the node's confirmation was rejected unbuilt: it would repeat valid attachments of paused nodes, and each can fail a step.

## Cost

One message to such a client for each new job.

## Test

`FaultScenarioTest.AttachesJoinerAgainWhoseNodeHasMissedItsJob`.
