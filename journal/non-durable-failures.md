# Failures of steps that have no outcome

## Problem

A durable timeout is a log entry, which tells the hosts, the rebalancer and the counters. A non-durable one reached only its client. So a blocked worker failed every step beside healthy replicas,
while `status` showed no problem and counted some of those steps as completed. The options were compared by reasoning; only the chosen ones were built.

## Telling the hosts

| Option | Verdict |
|---|---|
| Name expired calls in the summary | It takes up to 200 ms and the root. The next step's tag has closed the call by then, and that step has gone to the same worker |
| The root's inquiry | A non-durable job must go on beside a silent root |
| **The rank asks the hosts of its unfinished tokens** | It already keeps them for retries. The answers name the late worker |

The call fails once all have answered and the rank's own view lists the late workers as unavailable, so that its next step avoids them. That takes at most a tenth of the timeout, or 1 s, which is within the client's margin.
That was not enough: the client learns of the failure from its first rank, and another rank's view can be later. A test with two ranks then timed out twice. A source now also resends every token that waits for a worker
that becomes blocked, without the budget of hedges.
The inquiry costs two unicasts for each rank and awaited host, only for a call that is stuck or has expired. That was not measured on a large cluster.

## Counting

Only the client knows whether all of its ranks have finished, so it counts, and adds the counts to the message that retires its calls.

| Totals | Verdict |
|---|---|
| In etcd | These jobs must write nothing there |
| Added to the durable counters | They would fall to another nonzero value at a restart, which Prometheus takes for that many new failures |
| Each machine adds up the summaries | The earlier design. A machine that had restarted had less, so the totals fell when it became the root |
| **The root sends the totals, and each machine returns them in each epoch** | They last while any node runs. The alerts add both kinds of counters |

Summaries in flight at the end of an epoch are still lost.
