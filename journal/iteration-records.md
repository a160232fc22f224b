# The job records its iterations

## The problem

An iteration's index existed only in the label of its entry step, and its lost ranks only in the report of `synchronize`. So an index could commit twice (JB402), a caller's label could be read as an index (JB404), and a `synchronize` within the block consumed a loss (JB403).

## The design

Entry and commit steps have a role beside their label, which is the index. The root refuses both if the job has committed that index or a higher one.

| Where the index is stored | Result |
|---|---|
| A new log entry after the commit's outcome | A batch can end between two entries, so a crash could keep the outcome and lose the index. Not built |
| **A flag in the outcome, which already has the label** | Chosen. It is atomic, and changes no encoding |

A new job may begin at any index, since a launch that restarts from an older checkpoint can have the same id. But a paused client can return into the job that its peer's successor has started. So `IterationTable` keeps the index of a group's earlier jobs, and applies it when such a client enters, or when the new job would begin without some ranks (JB572).

A client that passes an index which it has committed itself gets `InvalidArgument`. With `IterationFailed`, a loop that skips failed batches would silently skip its whole second epoch.

## A wrong guess

At first the root recorded every commit step that committed. But that step commits without a rank that is lost after the block, and the clients then failed the iteration by themselves. The job had recorded an index that nobody had published, and the retry was told to skip it; `test_lost_rank_fails_the_iteration_unless_it_is_allowed` showed that.
The commit now carries the number of ranks that it needs, and the root fails it otherwise. Ranks that disagree on `allow_lost_ranks` then also have one outcome.
