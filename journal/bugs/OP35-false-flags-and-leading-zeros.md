# OP35: false flags and leading zeros are misread

## Found by

Independent testing of the operator's tools.

## Symptom

`results release --all=false` freed all results, and `--step 010` freed step 8. `recover --accept-loss=false` recovered. A host file read `127.8.4.010` as `127.8.4.8`.

## Cause

The commands did not read those flags. CLI11 and the resolver take a leading zero for octal.

## Fix

The flags are read, all integer options are decimal, and such an address is refused.

## Cost

None.

## Test

`tests/tools/test_flag_values.py`, and `HostFileTest`.
