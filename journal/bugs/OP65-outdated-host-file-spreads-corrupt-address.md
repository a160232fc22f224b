# OP65: an outdated host file lets a corrupt record replace a correct address

## Found by

Independent testing of the first fix of OP61.

## Symptom

One etcd member had a flipped bit in a spare's address. Healthy hosts repeated `up` with the host file from before the replacement, and saved the corrupt address.

## Cause

If the file contradicted a saved address, `up` applied the record again, whatever its address.

## Fix

A record of the saved generation applies again only if the file has the same address. OP61's checksum also rejects this record.

## Cost

That repair needs an answer of etcd during the `up`.

## Test

`test_outdated_host_file_does_not_spread_a_corrupt_address` in `tests/operations/test_spares.py`.
