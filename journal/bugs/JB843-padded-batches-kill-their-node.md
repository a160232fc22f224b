# JB843: pipelined padded batches kill their node

## Found by

A test of the [change to padding](../padding.md) on real processes, with a limit on the node's memory.

## Symptom

128 steps of 32,768 tokens, of which 16 were not padding, waited for one slow expert call. Their node had 128 MiB to spare, and ended with `std::bad_alloc`.

## Cause

Once padding had no rows, it counted in neither the client's window nor the node's admission. But the node keeps each token's expert ids and weights, and a state in each shard: about 100 bytes with top-8.

## Fix

Both count those bytes. The steps now commit and the node grows by 60 MiB. With 32 to 64 MiB to spare, a step fails and names both sizes.

Two earlier versions failed. One kept all of these bytes reserved although they were allocated, and failed the steps with 128 MiB. The other returned all of them at once, which left
the admission's margin at the size of one batch, and the node still died with 32 MiB.

## Cost

None measured. A batch with 124 padding tokens counts 29 KiB more.

## Test

`SourceBatchTest.AdmitsTheTablesOfPadding` and `ClientTest.CountsTheTablesOfPaddingInItsWindow`.
