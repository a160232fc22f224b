# CN597: A node's crash in an update blames `version_directory`

## Found by

A test with real processes that kills a node while another process is still writing.

## Symptom

The survivors raised `InvalidArgument` about a correct directory instead of `IterationFailed`.

## Cause

The lost process deleted its files, which have the same names as those of its replicas. The check of CN704 missed them before the iteration had noticed the loss.

## Fix

A process that misses a file first takes the update's next step and checks for lost ranks. A process deletes files only after it has left the update, so that step shows its failure or loss.

## Cost

None for an update that succeeds.

## Test

`test_process_that_is_lost_in_an_update_is_no_error_of_the_directory` in `tests/pytorch/test_python_torch_stored_versions.py`.
