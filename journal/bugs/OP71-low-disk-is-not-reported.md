# OP71: `low_disk` does not appear when results fill the disk

## Found by

Independent testing of the operator's tools.

## Symptom

Each step failed with `NO_CAPACITY`, while the status listed no problem and 1.4 GB free.

## Cause

The threshold of 256 MiB applied to the file system's free space, but results stop earlier, at the headroom and the growth of the etcd members.

## Fix

On a host with machines, it also applies to the space that results may take, which the status gives as `free_result_bytes`.

## Cost

The status lists the files of the local etcd members. A member of `--client-group` cannot, so its status omits their growth.

## Test

`test_status_reports_a_disk_without_space_for_results` in `tests/network/test_node_resources.py`.
