# CN38: results return before their copy to the GPU has ended

## Found by

Review of the connectors' code.

## Symptom

On emulated streams, a call returned while the copy of its result was queued, so another stream could read it early.

## Cause

`copy_to_device` started a non-blocking copy and did not wait.

## Fix

It synchronizes the stream. No real GPU has run this.

## Cost

The host no longer overlaps with that copy.

## Test

`test_copies_of_results_have_ended_when_a_call_returns` in `tests/pytorch/test_python_torch_streams.py`.
