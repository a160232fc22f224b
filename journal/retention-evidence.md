# Evidence for "expired", "lost" and "safe to stop"

## Problem

Three answers rested on an absence. A step below the forgotten releases was taken for released (ST22). A recent step was taken to be known to a tracker (OP401, OP402). After a recovery, the number of displaced
results was guessed from receipts (OP42, OP95). Each gave a wrong answer, and two let an operator delete a last copy.

## Options

These were compared by reasoning; only the chosen ones were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where do old releases live? | All in the log: alternating releases at 1,000 steps a second are 1.8 million ranges an hour, in each snapshot | In the receipts of the holders. Their gaps are stored results, so they grow only with the disk's content |
| What proves that a dead machine has no last copy? | A scan of all unexpired steps against each rank's receipts: an idle rank's receipts die with its machine, so each `drain` of a dead machine would fail for an hour | The induction from the last complete repair stays. Its two gaps are closed: the covered steps come from the log's own list, and a dropped copy is reported in each epoch |
| What had expired in the lost entries? | Marking failed steps in the receipts, which still misses releases | Each machine stores the expiry by which it drops copies, and the root records it again |

## What remains

If all holders of a rank's receipts lose their disks together, a received result that has expired cannot be told from an unclaimed one that was lost. The answer is then *lost*, since *expired* would hide a loss.
