# OP46: a flipped bit in one etcd member's record of the addresses stops a healthy host for good

## Found by

Independent testing of the operator's tools.

## Symptom

The host read another address for itself, saved it as its successor's, and refused to start, also after the member's repair.

## Cause

Any other address counted as a replacement. These records have no checksum, unlike those of the log (OP28).

## Fix

A replacement always has a later generation. Another address under the host's own generation is an error of that read: it is logged, and nothing is
saved.

## Cost

None. OP61 detects the other flipped bits in these records.

## Test

`test_corrupt_record_of_its_address_does_not_replace_a_host` in `tests/operations/test_spares.py`.
