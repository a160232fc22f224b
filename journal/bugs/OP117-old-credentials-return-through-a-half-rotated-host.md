# OP117: the old credentials return through a half-rotated host

## Found by

Independent testing of the operator's tools.

## Symptom

A host was paused after the first stage of a rotation, with a neighbor that had not begun. `rotate` exited with 0. Both rejoined when they resumed, and the neighbor fetched results.

## Cause

Such a host links to the cluster with the new key and to its neighbor with the old one. The barriers omit absent hosts.

## Fix

`rotate` finishes, but exits with 1 and names the remedy while another host's record in etcd shows an unfinished rotation to or from the target credentials. `--ignore-host` exempts a host that is gone for good.
A host writes that record before it accepts two credentials. If the cluster has finished by then, the host replaces its credentials in one rename and never accepts both.
A `rotate` that was paused with its host repeats the check of OP102 when it finds that the others have finished.

## Failed attempts

The first fix recorded a stage only after entering it, and read only the records with the target's fingerprint. It missed a host that could not reach etcd, and a rotation back.
Having the root exclude hosts whose record lags the last barrier was not built: membership would depend on the rotation's keys. So until `rotate` exits with 0, the named host can rejoin.

## Cost

One more write and a few reads of etcd for each host, and 5 s before the error. `rotate` changes nothing without etcd.
Version 0.3.0 recorded a stage late, so a rotation that it began must be finished on that host.

## Test

`tests/operations/test_missed_rotations.py`.
