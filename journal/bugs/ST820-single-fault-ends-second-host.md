# ST820: the death of the only machine of a second host fails all durable steps

## Found by

The simulator's campaign: seeds 71392 and 410943, "a single fault fails a step".

## Symptom

Three machines are on two hosts. The one that is alone on its host dies, and each durable step fails with `TOO_FEW_MACHINES` until it returns or is drained.

## Cause

The fix of ST400 acknowledges a result only if two hosts have it. P3 promises that other traffic goes on. With two hosts, the two promises conflict.

## Fix

Open. An acknowledged result was ranked above availability. The checker still reports these seeds, because P3 states no such exception.

## Cost

None.

## Test

`hulmesh simulate --campaign 71392`.
