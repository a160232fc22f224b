# NW405: inquiries about a slow step starve a slow link

## Found by

A fault test on real processes.

## Symptom

On a line of 200 machines with one link at 10% of 1 Mbit/s, a step whose tokens need at most 25 s times out after 90 s.

## Cause

Every rank reported the call as slow each 3 s, and every member answered each inquiry, with priority over the tokens.

## Fix

A rank doubles that interval, also in a non-durable job. The root repeats the inquiry by itself, and delays those of all calls so that answers arrive for at most a fifth of the time. The step took 34 s in one run on a loaded host.

Merging the answers up the tree was not built: it needs a wait at each hop, and still grows with the jobs.

## Cost

On a slow link, and for an old non-durable call, the status learns later what a step waits for.

## Test

`SlowInquiryTest`. Only `--runxfail` runs the case on real processes, in `tests/network/test_open_routing_bugs.py`.
