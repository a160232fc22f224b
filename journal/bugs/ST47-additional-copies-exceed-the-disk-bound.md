# ST47 (open): additional copies exceed the documented disk space

## Found by

An audit of the manual. The fixes of ST40 and ST41 caused it.

## Symptom

Five machines had `--copies 2`, and three links were down. Each result was on three machines, so a step needed 1.5 times the manual's
`copies * tokens * (2 * hidden + 41)` bytes. On a shared disk of the documented size for 8 retained steps, 6 steps committed, and the next 24 failed with `NO_CAPACITY`.
With all links, all 30 committed.

Each holder reserves the space of its copy, so no node stopped, and the committed results stayed readable. Where only an additional copy does not fit, the step commits
and its results count as under-replicated (ST41).

## Cause

Each part that may continue after one crash gets a copy, also beyond `--copies`. The formula counts only `--copies`.

## Fix

None was built. Two copies cannot cover three disjoint parts, so keeping the bound would restore ST40. Leave space for one copy in each part.

## Test

`test_additional_copies_fit_a_disk_of_the_documented_size` in `tests/network/test_node_resources.py` is an expected failure.
