# CN260: a vLLM engine keeps the layers that a placement change has replaced

## Found by

Independent testing: two engines and two expert servers with 12 MB of experts each, and 60 placement changes.

## Symptom

The anonymous memory of an expert server grew from 666 MB after 5 changes to 1,021 MB after 45, and an engine's from 1,629 to 2,016 MB. The manual promises a second copy of one layer.
With a model that fills its memory, an engine would end within its first changes. A model with experts of 25 kB showed only 2 MB a change, which looked like the allocator's noise.

## Cause

vLLM gives each parameter its layer's `weight_loader`, a bound method, so a layer is a reference cycle. Only Python's collector freed it, and that counts objects, not bytes.

## Fix

`LocalExperts` clears its layer's attributes when it is dropped. `gc.collect()` was not tried: it skips the objects that vLLM freezes at its start, which include the first layers.
Over 40 changes, an expert server now stayed within 527-566 MB and an engine within 1,522-1,549 MB (real processes, CPU kernels).

## Test

`tests/vllm_plugin/test_vllm_expert_memory.py`, with the collector disabled.
