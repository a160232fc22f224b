# CN822: threads that begin to train at the same time raise `ValueError`

## Found by

The test suite under load.

## Symptom

The first training pass raised "not enough values to unpack" in `_replace_body`.

## Cause

`functools.cache` guarded the patches of PyTorch, but lets several threads run the first call. The first guess was a timeout, since the test also took minutes; that came from OpenMP's spinning threads.

## Fix

`call_once` holds a lock during the call. The patch of `save_pretrained` had the same race, and uses it too.

## Cost

None.

## Test

`test_concurrent_threads_patch_gradient_clipping_once`.
