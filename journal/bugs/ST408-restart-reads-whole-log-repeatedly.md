# ST408: a restart with large placements takes up to 25 GiB

## Found by

A test at the limits: 8,192 experts and 1,024 layers.

## Symptom

After `down` and `up`, four nodes and etcd grew from 1.6 GiB to between 5.5 and 25 GiB.

## Cause

A read asked for 1,024 batches of up to 2 MiB, and was repeated every 200 ms while the earlier attempts went on.

## Fix

A page starts with two batches, grows eightfold, and stays within 4 MiB by the largest batch of the previous one. etcd limits a response only by keys, so a page that follows small batches can still have a whole placement. A read is repeated later in proportion to its possible size, unless it has failed. An exponential backoff was rejected unbuilt: its fourth attempt would come after an election of etcd and the root's timeout.

## Cost

A cold start reads the log in about three round trips more.

## Test

`PagesOfLargeBatchesAreBoundedInBytes` in `LogReaderTest`.
