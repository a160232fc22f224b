# PL6: `dispatch` delivers tokens for experts that are not loaded

## Found by

independent testing of placement changes, of the clients, and review of the history

## Symptom

A rank with `load_fn` received tokens for an expert whose load was running or had failed, and the wrong sums were acknowledged.

## Cause

Only one-call steps checked the worker's confirmed experts.

## Fix

If the rank's client is the worker, the host accepts only confirmed slots. The delivery confirmation says which slots were rejected for now,
and which for good. The source moves them to other replicas, waits for a load if there is none, and otherwise refuses. It decides, and not
the host, because two replicas whose loads have failed would each defer to the other.

## Cost

A rejection adds 12 bytes to the confirmation. A token that waits for a load is sent again at intervals of up to 0.5 s.

## Test

`TwoCallWorkerTest`; the simulator no longer excuses two-call terms of weights that are not loaded.
