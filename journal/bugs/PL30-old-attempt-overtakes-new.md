# PL30: a client's death before the barrier refuses tokens of healthy experts

## Found by

review of the history

## Symptom

A rank's process was killed during a dispatch. Although every expert had a live replica, some tokens were refused in the name of other
experts.

## Cause

A host took the attempt that arrived last for the source's latest, and failed the other. Attempts take different routes, so the old one can
arrive last.

## Fix

A request keeps all waiting attempts, and answers each for the slots that it has.

## Failed attempts

Failing an attempt that lacks slots of the token's requests caused PL36.

## Cost

After a fault, an abandoned attempt can carry terms back too.

## Test

`TwoCallHostTest`.
