# OP126: a supervised member without its directory names no remedy

## Found by

Independent testing of the operator's tools.

## Symptom

After the loss of `etcd/N`, each `hulmesh etcd` exited with "cannot open .../pid.lock".

## Cause

Only `up` creates that directory.

## Fix

The error names `up --prepare-only`, as a node's does. The member does not create the directory, since its disk may only be unmounted.

## Cost

None.

## Test

`test_supervised_member_without_its_directory_names_the_remedy` in `tests/network/test_node_resources.py`.
