# Jobs, and how calls pair

## The problem

Commit `fbe2bc7` recorded only epochs and outcomes. A group was a hash of its world, and a client learned its next call
number from its node's cache of 128 outcomes. Nothing recorded who a client or a worker was. On real processes:

- A job that died after only some ranks had submitted a call, and was restarted at once, paired its layer 0 on one rank
  with layer 1 on another, in four acknowledged steps.
- A paused client that was replaced, and then resumed, sent 3 and got its replacement's 7.
- A second job's `expert_fn` silently served the first job.

Early outputs make it harder: ranks then notice a failure at different calls.

## Options

| Option | Result |
|---|---|
| Keep local inference, and compare layers | Two-call steps and models with one layer number have equal layers. It turns wrong results into failures of every step at best. |
| A job id that the caller passes | A new argument, which a restart script forgets exactly when it matters. |
| Number calls, and continue after a failure | A caller that restarts its pass after the failure ends up offset from one that ran ahead. |
| Restart at call 0 after a failure | A caller that carries on through a sliding window, the documented contract, ends up offset. |
| **Jobs in the replicated log; a failure suspends the job until all ranks have noticed it** | Serves both kinds of caller. Chosen. |

The pairing rule was first explored in an exhaustive model of two ranks (5 calls, any 2 faults, up to 0.79 million states; 4 calls and 3
faults, 1.97 million). Removing six of its seven rules each gave a counterexample.

## The rule

A job begins suspended. Each `Submit` carries the latest call for which the caller had seen an exception. While the job is suspended, a call
made before its caller noticed the failure fails too. When all ranks have submitted the same call after noticing, or skip to it, the root
records a start. A node holds a call while its job is suspended, and while the call of the caller's last exception is undecided. With peers, an
`OutcomeUnknown` counts only once the caller has asked for the outcome. A join and a worker's replacement count only after `StepFailed`.

## Choices within the design

| Question | Chosen | Rejected, and why |
|---|---|---|
| How nodes follow the log | They compare their connections and calls with the registry after each batch | Handlers per entry need a second path for a node that jumps to a snapshot |
| What an outcome lists | The included ranks, as ranges | The lost ranks need the job's world, which is gone when the job has ended |
| What a node's restart records | Nothing. The client attaches again, or the node reports it gone after 1 s | Losing its ranks at once makes `down` and `up` cost a failed step whenever one client reconnects before another |
| Who detects a second client of a rank | The node, at the hello | The root learns of a dead client a few milliseconds late, and would refuse a quick restart |
| How a timeout names the late party | At the deadline the root asks all members, once | Reports at half of the timeout, as before, name a rank that submitted late as absent, and know nothing of workers |
| Which call announces a join | The first that a node has not started | The first undecided one throws away outputs that the caller has used |
| A rejection behind an open dispatch | Its own log entry, and a step number later | An early outcome would number steps out of call order. An unrecorded notice could be overturned by a new root. |
| Skipping to the next start | A report without a shape | A status in the log costs an etcd write per rank |
| The root's view while a transaction is in flight | Its own copy of the registry, ahead by its proposals | Copying the registry for each batch costs time linear in the ranks and workers |

A job's `version` changes whenever a report may have become false: a rank is lost or admitted, the job fails or starts. Nodes then report
again, as in a new epoch. That replaced two rank sets in every report.

## Wrong guesses

- The first version failed an unnoticed call also while the job was running, as the model does. A rank that had skipped to a start had
  then never seen the later failures, and would have failed its first call. While a job runs, every call is at or after its start, and
  so counts as noticed.
- One recorded rejection per job looked sufficient. A second, earlier one would have replaced it, after a caller had been told that the
  later call was certain to fail.

## What stays undetectable

A new process that takes a rank which the old launch never connected looks like that launch's late rank, unless both have a launch id.
