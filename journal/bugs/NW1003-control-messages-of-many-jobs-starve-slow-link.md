# NW1003: the control messages of many jobs starve a slow link

## Found by

A test at the limits on real processes, of the fix of [NW405](NW405-inquiries-starve-slow-link.md).

## Symptom

On a line of 100 machines at 1 Mbit/s with one link at 10%, 100 tokens took 8 s in one job. Divided among 40 jobs, 35 of the steps timed out after 60 s.

## Cause

Three kinds of message have priority over the tokens, and grew with the machines:

- Each rank of each job told the root that its call was slow.
- The root limited its inquiries by the answers that had arrived, so it started the first ones of all jobs at once.
- Each machine that was over half busy sent a usage report every 100 ms. Reading the code had missed these: a count of the link's bytes showed them as the largest part, 114 KB with 100 jobs on a loaded host.

## Fix

Both kinds of report go up the commit tree. A machine passes on at most two reports of a slow call in each of its intervals, and at most 18 usage reports in 100 ms, among them one within 5% of the busiest.
Slow calls wait in one queue for their inquiries, which run together only up to 256 answers.

| Single runs on a loaded host, s | 1 job | 40 jobs | 100 jobs |
|---|---|---|---|
| With the changes for slow calls | 6.7 | 14.5 | 26.5 |
| And with that for usage reports | | 11.0 | 11.7 |

Merging the answers up the tree was again not built. It needs a timeout at each hop, and one late child would hide the answers of its ancestors.

The 200 machines of NW405 now need 13.9 s.

## Cost

With hundreds of slow jobs on hundreds of machines, the status names what they wait for one job after another. If over eight machines of a subtree are busy, `steps` can name one that is up to 5% less busy than another.
A call that times out still causes one request and one answer for each rank.

## Test

`CommitTreeTest.PassesOnOneReportOfASlowCallForAllRanks`, `SlowInquiryTest.ManyJobsTakeTurnsWithABoundedNumberOfAnswers` and `UsageMonitorTest`.
