# ST42 (open): the crash of a host leaves seven or more parts

## Found by

The exhaustive search of `RandomGraphTest`, on further seeds.

## Symptom

A host with two machines has seven leaves on other hosts. After its crash, a leaf without a copy may continue, and results are unreachable until the host returns.

## Cause

`ListPartsAfterGroupCrashes` considers the six largest parts of a host's or rack's crash, and only two if seven or more have the largest size.

## Fix

None. A takeover would have to prefer one of the equal parts, as it does after the crash of one machine.

## Failed attempts

Removing the limit was rejected unbuilt. The number of unions is exponential, and with hosts that alternate on a torus, each machine would store each result.

## Test

`test_crash_of_a_host_beside_a_link_that_is_held_down_cuts_off_no_result[8]` is an expected failure.
