# ST18: steps that fit memory only singly kill the node

## Found by

Independent testing of the inputs.

## Symptom

Sixteen jobs submitted 25 MB each to one rank with 400 MiB to spare, and the node exited with `std::bad_alloc`.

## Cause

Admission compared each batch with the memory that was free at that moment. The results of the batches before it were not allocated yet, so all were
admitted against the same bytes.

## Fix

A `MemoryReservation` keeps admitted bytes from later admissions until they are allocated or the source stops, and the margin follows the reserved
total. Each allocation of rows and results checks the free memory again and fails the step in time, since the nodes of a host share it, and a client
that does not read makes the node hold its results twice.

## Failed attempts

Reserving each result twice refused a two-call step of 41 MB a rank that runs well in 256 MiB.

## Cost

Each step of a window claims the memory of its results when it is submitted.

## Test

`test_steps_that_fit_only_singly_kill_no_node`.
