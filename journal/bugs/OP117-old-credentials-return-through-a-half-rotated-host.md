# OP117: the old credentials return through a half-rotated host (partly open)

## Found by

Independent testing of the operator's tools.

## Symptom

A host was paused after the first stage of a rotation, with a neighbor that had not begun. `rotate` exited with 0. Both rejoined when they resumed, and the neighbor fetched results.

## Cause

Such a host links to the cluster with the new key and to its neighbor with the old one. The barriers omit absent hosts.

## Fix

`rotate` finishes, but exits with 1 and names the remedy while another host's record in etcd shows an unfinished stage. `--ignore-host` exempts a host that is gone for good.
A `rotate` that was paused with its host repeats the check of OP102 when it finds that the others have finished.

## Still open

The cluster still admits such a host. Its stage is unknown if its `rotate` could not reach etcd, and the others then exit with 0.
Having the root exclude hosts whose record lags the last barrier was not built: membership would depend on the rotation's keys.

## Cost

One more read of etcd, and 5 s before the error.

A rotation back to the first credentials also exits with 0 beside such a host, since only records with the target's fingerprint are checked. No test shows that case.

## Test

`tests/test_missed_rotations.py`, where the host with an unrecorded stage is an expected failure.
