# U26: the router's trees depend on the CPU's vector width

## Found by

CI on two kinds of CPU.

## Symptom

A seed missed the load limit on one CPU and kept it on another.

## Cause

`RelaxBlock` ended its sweeps for each vector of columns by itself, so its approximate distances depended on the width.

## Fix

All columns get the same sweeps, which gives each CPU the results of AVX-512. The expected failures stay non-strict, since prices also use the C library's `exp` and `log`.

## Cost

Narrower vectors sweep until their slowest column ends. That was not timed.

## Test

`StepAccountingTest.ResultDoesNotDependOnVectorWidth`.
