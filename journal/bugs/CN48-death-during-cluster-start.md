# CN48: the death of the process that starts the cluster fails all others

## Found by

The reproduction of CN29, in which the killed process happened to be that one.

## Symptom

The other processes raised that another `hulmesh up` is using the state directory.

## Cause

The dead process's lock was free, while its `up` still ran.

## Fix

`up` runs under a lock of its own, so the next process waits for it and then completes the start.

## Cost

None.

## Test

`tests/client/test_python_shared_cluster.py`.
