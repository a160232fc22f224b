# NW26: the dashboard's memory grows with each poll

## Found by

Independent testing of the pages and reports.

## Symptom

With one poll a second, `dashboard` grew from 19 to 642 MB in 9 minutes.

## Cause

Its 512 threads answer in turn. glibc gives threads separate arenas, and each kept the memory that its requests had freed.

## Fix

The dashboard uses one arena. With 27 machines and one poll a second, it grew from 24 to 33 MB in two minutes, against 169 MB before.
It reached 59 MB after eight minutes and 62 MB after twelve, by when each thread had answered once.

## Cost

Concurrent requests share the allocator's lock.

## Test

`test_dashboard_memory_does_not_grow_with_the_threads_that_have_answered`.
