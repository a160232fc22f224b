# OP61: a host with a new disk keeps a corrupt address of another host for good

## Found by

Independent testing of the fix of OP46.

## Symptom

The host repeated its first command while one etcd member had a flipped bit in an address. Its links to that host stayed down after the member's repair
and a restart with the correct host file.

## Cause

It saved the address with the record's generation, and ignored later reads of that generation.

## Fix

If a host file contradicts the saved address of another host, `up` applies etcd's record again. An outdated file does not restore its own address. Applying equal
generations at each read would spread a corrupt address to the healthy hosts.

## Cost

The records still have no checksum: the new directory takes the wrong address, and keeps it until an `up` with the host file after the member's repair.
With an outdated host file, a healthy host can also take a corrupt address of a spare. The same repair applies.

## Test

`test_host_file_repairs_a_corrupt_address_of_another_host` in `tests/test_spares.py`.
`test_new_directory_does_not_take_a_corrupt_address_of_another_host` is an expected failure.
