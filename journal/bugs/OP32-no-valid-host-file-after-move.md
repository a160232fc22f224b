# OP32: no host file is valid after a move away from a host without machines

## Found by

Independent testing of the operator's tools.

## Symptom

With the `etcd` mark moved, a spare refused the line of the idle host. Without that line, it took the name of another host.

## Cause

A host needed machines or a member, although the index of its line identifies each later host.

## Fix

With `--settings` or an existing directory, a host may be idle. OP5 refuses a file with fewer lines.

## Cost

None.

## Test

`test_host_file_keeps_the_line_of_a_host_whose_only_member_has_moved` in `tests/etcd/test_etcd_moves.py`.
