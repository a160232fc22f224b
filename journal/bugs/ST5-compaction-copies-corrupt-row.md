# ST5: compaction copies a corrupt row unchecked

## Found by

Independent testing of the storage.

## Symptom

A row with a flipped bit was read and written to a new segment, and its copy was never replaced.

## Cause

A record's checksum covers only its head, and `CopyStore::MoveRows` did not verify the row's own hash.

## Fix

It decodes each row, and reports the copy as corrupt if that fails.

## Cost

Compaction decompresses and hashes the rows that it moves.

## Test

`CopyStoreTest.CompactionReportsACopyWithACorruptRow`.
