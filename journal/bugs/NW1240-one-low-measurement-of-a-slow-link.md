# NW1240: `links measure` once reported under half of a slow link's rate

Open, and not reproduced.

## Found by

`test_torus_on_veth_pairs_avoids_links_that_the_kernel_slows_or_takes_down`, in one full test run of c2f0e010, while the end of another ran on the same host.

## Symptom

One direction of a cable of 0.3 Mbit/s measured 0.13, and the other was right.

## Cause

Unknown. The measurement divides the sent bytes, without retransmissions, by 1.5 s of wall time. So a sender that gets no CPU for 0.8 s would explain it, and so would a retransmission timeout while the acknowledgements wait behind the other direction's data.

It did not recur on that code in 8 runs of the test, 21 of its script and 24 on 3x3x1, at load averages of 130 to 320; the last two groups measured 0.25 or more. It did not occur in 21 runs of 304bfea1 either.

## Fix

None. The kernel's busy time as the divisor would exclude a starved sender, but was not tried. The test and its limits are unchanged.
