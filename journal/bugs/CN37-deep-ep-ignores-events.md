# CN37: DeepEP's calls are unordered across a GPU's streams

## Found by

Review of the connectors' code.

## Symptom

On emulated streams, a call read inputs before the work of its `previous_event` had run, and waiting for a returned event ordered nothing.

## Cause

The events were empty objects, and `previous_event` was ignored.

## Fix

An event records the current stream once CUDA is initialized. Calls wait for `previous_event`, and the returned events and hooks make the current stream wait. No real GPU has run this.

## Cost

One CUDA event a call.

## Test

`tests/pytorch/test_python_torch_streams.py`.
