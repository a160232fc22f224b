# ST1055: concurrent fetches through a slow link restart each other

## Found by

A test at the limits on real processes. Version 0.5.0 has it too.

## Symptom

32 threads fetched 512 KiB each through a link of 5 Mbit/s. None succeeded within twice the 27 s that the link needs.

## Cause

The link sends whole windows in turn, so a fetch heard nothing for over 2 s. Its client took that for a silent node, and started again through another one. The abandoned window stayed in the queue, so each attempt lengthened the wait.

## Fix

A node pings the holders of its open downloads every 0.5 s, once for all downloads from a holder, and passes each reply to their clients as a heartbeat. All 32 fetches then ended after 27 s.

Heartbeats without the ping would keep a client at a node whose holder has died while etcd has no quorum. Heartbeats for the rows of other downloads would miss a queue that other nodes fill.

## Cost

Two pings a second for each holder of a download that lasts over 0.5 s.

## Test

`CopyTransferTest.ClientOfADelayedFetchGetsHeartbeatsOnlyWhileTheHolderAnswers`.
