# OP61: a host with a new disk keeps a corrupt address of another host for good

## Found by

Independent testing of the fix of OP46.

## Symptom

The host repeated its first command while one etcd member had a flipped bit in an address. Its links to that host stayed down after the member's repair
and a restart with the correct host file.

## Cause

The records had no checksum. It saved the address with the record's generation, and ignored later reads of that generation.

## Fix

The records of addresses, members and settings have a checksum, in a field that version 0.3.0 ignores. After a mismatch, the reader asks the next member,
and a node logs the corrupt one. If no member has an intact copy, a host that has applied the records before writes its own values, and a new directory
uses its host file. An upgraded directory adds the checksums if the records agree with its own addresses.

The first fix only let `up` with the host file repair the address, and caused OP65. It remains for records without a checksum.

The records of a rotation, and the case of a single answer, were fixed later: [OP61-r](OP61-r-rotation-reads-one-member.md).

## Cost

A read beside a corrupt member is made twice. The status does not name that member. A record of version 0.3.0 that is corrupt at the upgrade may stay
without a checksum. A record of the settings that no member has intact counts as absent until the next root writes it.

## Test

`test_new_directory_does_not_take_a_corrupt_address_of_another_host`, `test_new_directory_reads_past_a_corrupt_member`,
`test_upgrade_adds_the_checksum_only_to_a_correct_record` and `test_host_file_repairs_a_corrupt_address_of_another_host` in `tests/operations/test_spares.py`.
