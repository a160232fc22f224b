# PL1060: an overlapping repair lets `placement_fn` replace weights that are in use

## Found by

Independent testing of the fix of PL81, which caused it, on real processes.

## Symptom

A worker with a fixed pool of slots had an open dispatch from two placements ago. Its `placement_fn` reused that expert's slot for the repair, and the step committed another expert's output.

## Cause

`placement_fn` got only the prepared experts, and a worker need keep only those and the current ones. Before repairs overlapped a retirement, no others were in use at that time.

## Fix

While the rank has pinned experts, `placement_fn` gets all that it must hold.

## Cost

A worker without room for them raises, which abandons the repair.

## Test

`test_repair_names_the_experts_of_an_open_handle_to_placement_fn` in `tests/placement/test_placement_open_dispatch.py`.
