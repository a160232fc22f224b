# OP551: a dead host's missing DNS record keeps other hosts from starting

## Found by

Independent testing of the operator's tools.

## Symptom

`up --host-file` exited with "cannot resolve" on a live host.

## Cause

Every name of the host file had to resolve.

## Fix

`up` requires only its own host's name. Another host keeps its saved address, or gets that of etcd's record. Without either, the command still fails and names it.

## Cost

None.

## Test

`test_hosts_start_although_the_name_of_a_dead_one_is_gone` in `tests/network/test_dns_names.py`.
