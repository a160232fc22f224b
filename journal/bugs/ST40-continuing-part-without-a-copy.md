# ST40: a part that the crash domains did not cover continues

## Found by

Independent testing of the fixes of ST37 and ST38.

## Symptom

With no result under-replicated, results were unreachable until the crashed machine or host returned:

- A machine crashed while three links between its leaves were out, and one of those worked again.
- A host's crash left three equal parts, or parts that a held-down link joined.
- On `mesh:7x1x1` without machine 4, machine 2 crashed. Machine 4 returned, and machines 3-6 took over as a majority of all machines.

## Cause

The crash domains omitted these parts. Some of them are disjoint, so two copies cannot cover them all.

## Fix

The list of ST39 includes them. While a part with an undrained machine lacks a copy, the result counts as under-replicated,
and a repair adds one, also beyond `--copies`. Since ST41, the step itself writes these copies. ST42 remains.

## Cost

Where `--copies` holders cannot cover all parts, each result needs disk space for up to one copy in each part (ST47).

## Test

`tests/storage/test_crash_domains.py` and `RandomGraphTest`.

## Superseded

A fetch now reads from live non-members, so holders no longer depend on the graph. This fix is deleted, with the tests of its mechanism ([ST47](ST47-additional-copies-exceed-the-disk-bound.md)).
