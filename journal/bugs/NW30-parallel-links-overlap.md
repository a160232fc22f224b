# NW30: the heat map draws parallel links on top of each other

## Found by

Independent testing of the pages and reports.

## Symptom

On an edge list with two links between the same machines, the healthy link covered the one that was cut.

## Cause

A line depended only on its two machines.

## Fix

The midpoints of parallel links are 10 pixels apart.

## Cost

None.

## Test

`test_heat_map_draws_parallel_links_apart`.
