# OP300: a killed `down` leaves processes stopped

## Found by

Independent testing of the cluster's commands.

## Symptom

After a `down` that was killed midway, `up` started nothing, and failed at its timeout of 120 s.

## Cause

`down` sends SIGSTOP to all processes before SIGKILL, so that none reacts to the death of another. To `up`, those that remained looked like processes that an operator had paused.

## Fix

`down` first sets the sticky bit of each pid file, and `up` kills the live processes of such files. A new process gets a new file, so no mark outlasts its process. `down` also blocks SIGINT and SIGTERM while it signals.

## Rejected alternatives

| Option | Why not |
|---|---|
| `up` kills every stopped process | It would end `hulmesh fault pause`, and a debugger's session |
| A marker file | It needs free space, and somebody must delete it |
| A helper process sends the signals | Whatever kills a command's control group kills it too |

## Cost

One `chmod` for each process. On a read-only file system there is no mark, but `up` fails there anyway.

## Test

`test_up_completes_a_killed_down` in `tests/operations/test_cluster_lifecycle.py`, in which `strace` kills `down` among its SIGSTOPs and among its SIGKILLs.
