# JB801: the send window collapses at a full worker if another worker answers

## Found by

Independent testing of the fix of JB564, on real processes.

## Symptom

Four ranks send 31 MiB to a worker with 150 MiB to spare and calls of 0.5 s, and as much to a fast one. A step takes 7 to 15 s; 0.5.0, which has no bound, takes 0.7 s.

## Cause

From the code: `SendWindow::HandleResult` ends a series of drops at any result, so the fast worker's results make each halving permanent.

## Fix

Open. Untried: end the series only at a result from a machine that has dropped, or keep a limit for each host.

## Cost

None.

## Test

None in the suite.
