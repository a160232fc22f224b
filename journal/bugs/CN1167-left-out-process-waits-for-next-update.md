# CN1167: a process that an update has left out waits for the next one (open)

## Found by

Independent testing of `update_experts` under node faults.

## Symptom

The others committed an update while its machine was down. After the machine's return, its own call of that update raised only after the whole `timeout`.

## Cause

It joins the job, and a join is announced at the peers' next call. Processes that only serve make none until their next update or their exit.

## Fix

None was built. The process has an outdated version and needs a restart in any case, and the others are not delayed.

A node could tell a joiner the job's next iteration, and the client could fail its entry at once. But all ranks may restart from a lower index together, as after loading a checkpoint, so an ordinary entry must wait. Updates would need an option of their own in the client's interface.

## Cost

None.

## Test

`test_process_that_is_left_out_of_an_update_learns_so_without_the_next_one` in `tests/pytorch/test_python_torch_stored_versions.py` is an expected failure, which only `--runxfail` runs.
