# NW1181: an evicted majority trusts its epoch once the other side has exited

## Found by

A code review of the fix of [JB578](JB578-refusal-times-out-without-etcd.md), and then a test of the control plane in virtual time.

## Symptom

A majority was paused, or cut off from etcd and from one machine, which took over and then exited. Without etcd, the majority confirmed its old epoch: it would be ready, give a status and refuse tokens.

## Cause

An exit counted as proof that the process had evicted nobody, however long it had run after the loss of its links.

## Fix

It counts only if a neighbor sees it within 1.9 s of the last time that their link was live, which is less than any minority waits. After a pause, a link counts as live only once its input has been read.

## Cost

Without etcd, a machine that is first paused or cut off and later killed leaves the others in doubt. A node asks the kernel up to 19 times after the loss of a link within its host.

## Test

`ExitDetectorTest.ExitOfASideThatHadTimeForATakeoverIsNoProof`.
