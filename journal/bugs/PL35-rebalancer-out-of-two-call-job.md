# PL35: the rebalancer moves experts out of a two-call job

## Found by

review of the fix for PL18

## Symptom

By reading: with workers on further machines, the rebalancer could move an expert to a machine outside a running two-call job, whose tokens
for it would then be refused.

## Cause

It knew nothing of the jobs.

## Fix

New replicas go to the ranks that all two-call jobs share, if there are any, and no change takes an expert's last host among a job's ranks.

## Cost

While a two-call job runs, machines outside it get no further replicas.

## Test

`KeepsEachExpertOnTheRanksOfATwoCallJob`.
