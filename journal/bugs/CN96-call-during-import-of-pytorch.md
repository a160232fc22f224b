# CN96: NumPy calls raise `AttributeError` while another thread imports PyTorch

## Found by

Independent testing of the clients.

## Symptom

Hundreds of calls of `exchange` failed during one import, and thousands after CN93's fix.

## Cause

The client used the module `torch` once it was in `sys.modules`, which is before the import defines its attributes.

## Fix

The module counts as absent until its import has ended.

## Cost

Two attribute reads in each such check.

## Test

`test_numpy_exchange_succeeds_while_another_thread_imports_torch` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
