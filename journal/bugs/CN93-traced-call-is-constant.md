# CN93: a traced function returns the sums of its example

## Found by

Independent testing of the clients.

## Symptom

`torch.jit.trace` and `make_fx` recorded the output of a call as a constant.

## Cause

They see only PyTorch's operations, and `run_eagerly` stops only `torch.compile`.

## Fix

A call that starts a step raises `InvalidArgument` under either tracer. The exception is a call inside an autograd function, which `torch.jit.trace` records as a whole; it still raises in inference mode.

## Failed attempts

The first check missed `make_fx(pre_dispatch=True)`, whose mode is on another stack. All threads share that stack, so the check also requires the thread's dispatch key.

## Cost

Three queries in each such call, if PyTorch is imported.

## Test

`test_trace_of_an_exchange_raises` and `test_pre_dispatch_trace_permits_the_exchange_of_another_thread` in `tests/pytorch/test_python_torch_exchange_gradients.py`.
