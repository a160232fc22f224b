# NW321: 1,000 processes on one host are slower than in 0.4.0

## Found by

The [release's measurements](../measurements-0.5.0.md): `bench --torus 10x10x10 --optimize 0 --steps 3` on 32 idle cores without AVX-512.

## Symptom

The median step took 3.25-3.32 s against 2.51-2.61, and 87-91 CPU seconds against 72-76. The busiest link was no busier. On 512 processes both versions are equal.

## Open

The cause is unknown. On a host with AVX-512, two pairs of 4 steps disagreed: 220 CPU seconds against 194, and then 209 against 225.
The second pair had 13% fewer system calls and context switches in this version.

Three more alternating pairs of 7 steps, on another host without AVX-512, did not show it either: medians of 3.50, 3.34 and 3.44 s against 3.60, 3.38 and 3.24, and equal CPU time.
But the hypervisor withheld 50 to 181 CPU seconds in each run, so they do not refute it. Their profiles have no new large function. 

A later rotation confirmed it: medians of 2.76-2.77 s for 4bc7132, 2.93-3.20 s for cd30542c and 3.30-3.33 s for 85dd860a, in the two runs with little withheld CPU time.
The highest load ratios were 0.93-0.98, 1.01-1.30 and 1.34-1.78. In another series only the first step was above 0.96, so the lead is how that step gets its prices on saturated CPUs. `scripts/measure short/10x10x10` runs the case; no test asserts it.

`scripts/measure short` now has the case, as `10x10x10`, so each comparison of two builds repeats it.
