# OP45: a replaced host with a new address for its DNS name displaces its spare

## Found by

Independent testing of the operator's tools.

## Symptom

A replaced host returned with another address for its name while its spare was stopped. It published itself and fenced the spare, and then neither
served.

## Cause

A new address was taken to mean that the directory is a spare, although etcd had a later record of another host.

## Fix

A directory that has had a record of its own is replaced if etcd has a later one with another name.

## Cost

None.

## Test

`test_replaced_host_stays_out_although_its_name_has_a_new_address` in `tests/network/test_dns_names.py`.
