# JB1033: a worker aborts if its own program uses up the memory limit for a moment

## Found by

Independent testing of the clients at their limits, on real processes.

## Symptom

The program caught its `MemoryError` and freed the memory 0.5 s later, but the process had ended with `std::bad_alloc`.

## Cause

The client's threads make many small allocations outside of any handler.

## Fix

A new-handler makes a failed allocation on those threads wait and try again. The worker's functions, a batch's buffers and the program's threads fail at once, as before, or call the program's own handler.

Catching the exception in each thread's loop was rejected unbuilt. It would leave queues and the session half changed, and closing the client allocates too.

## Cost

The library installs a process-wide new-handler; a program that replaces it later loses this protection. A process whose memory stays exhausted for 30 s still ends.

## Test

`AllocationRetriesTest`, which calls the handler. The reproducer on real processes is not in the suite, since the interpreter itself can fail at that limit.
