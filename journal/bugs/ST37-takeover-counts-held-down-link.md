# ST37: one crash cuts off all copies while a link is held down (open)

## Found by

Independent testing of the fix of ST35.

## Symptom

Machine 0 had the branches 1-3, 4-5 and 6-7, and a link joined the last two. That link failed twice, and was held down after its repair. After the crash
of machine 0, machines 4-7 continued, and 5 of 16 results were unreachable until it returned.

## Cause

The crash domains take a held-down link for absent, so the part 1-3 is the largest. A takeover uses such a link if nothing else connects its ends.
It needs a machine whose crash leaves three parts without that link.

## Fix

Not attempted. This is a regression of ST35, which stays: it took 24 random cases with a cut link from 9 failures to none. The holders would have to be apart
both in the live graph and in that with all links.

## Test

`test_crash_beside_a_link_that_is_held_down_cuts_off_no_result` in `tests/test_flapping_links.py` is an expected failure.
