# The Python binding

## Problem

Python has to be within 10% of C++ at 293 tokens of hidden size 7168, work with Debian's NumPy 1.24 and
with the NumPy 2 that comes with PyTorch, and not require PyTorch.

## Arrays

| Option | Judgement |
|---|---|
| `pybind11::array` | Not built: Debian's pybind11 2.10 predates NumPy 2 and its changed C structures |
| DLPack | Not built: NumPy has neither BF16 nor FP8, so bit views are needed anyway |
| **The buffer protocol, with dtypes and shapes checked in Python** | Chosen. The same binary runs under NumPy 1.24 and 2.4, and error messages are easy to write. |

`exchange` borrows the caller's arrays. `submit` and `dispatch` copy them by default: the client may
send the rows again after a node restarts, and a caller that has got control back will reuse its buffer.

## The worst gap: `expert_fn`

`experiments/client_timing.py`, real processes, 2x2x2, 293 tokens a rank, hidden 7168, an identity expert.
The host was overloaded, so CPU time of the client is the better column. Ratios are Python
over C++, medians of 3 to 7 alternating runs. With built-in experts and with two calls the CPU ratio was
between 0.98 and 1.06 from the start.

| Version | CPU | Wall |
|---|---|---|
| One thread; rows copied into a `bytearray`; output copied under the GIL | 1.62 | 1.08 |
| Rows handed over without a copy; output copied without the GIL; Python thread state kept (measured together) | 1.18 | 1.32 |
| Four threads, and a semaphore around each Python call | 1.43 | 1.25 |
| Four threads; a thread takes its permit before it takes the waiting requests | 0.97 | 1.02 |

The third row was a wrong guess. It was meant to weight and send in parallel while Python runs one call
at a time. The likely cause of the loss: idle threads took each request as it arrived and then queued for
the semaphore, so batches stayed small and every call needed a hand-over between threads. When the permit
comes first, requests accumulate while Python is busy. That limit now lives in the C++ client as
`expert_concurrency`. A later series of the final version gave 1.07 and 1.02. An idle host may show a larger
wall-time gap, since Python gathers and calls on one thread at a time and C++ on one per rank.

It does, once the nodes are faster: 84 ms in C++, 120 with NumPy and 141 with PyTorch, at CPU ratios of 1.14 and 1.30.

That series also gave slower one-token calls than the one before it (DeepEP: 17 ms, from 8). Two alternating rounds of 40 calls
showed the host's noise and no regression: DeepEP took 7.4 and 9.4 ms with the row matching below, and 13.8 and 7.8 without; a C++
`exchange` took 3.7 and 7.7 ms on the new nodes, and 4.0 and 18.3 on the released ones.

## Tensors

In a profile of one-token steps in 8 real processes, the interpreter, NumPy and PyTorch had about a quarter of all CPU time. A
NumPy view of a tensor goes through PyTorch's dispatcher up to three times. Contiguous tensors of the usual types are now passed
by address, and outputs are made with `torch.frombuffer`. In a loop with warm caches, the checks of a call went from 12.9 to
5.2 microseconds, and the conversions around an expert call from 8.2 to 5.5.

The larger cost was elsewhere: libstdc++ 12 runs `std::ranges::copy` from a span of const elements one element at a time. That
was a third of the workers' CPU time at 512 tokens a rank, until `memcpy` replaced it.

## DeepEP

[Pairing DeepEP's calls](deep-ep-pairing.md) has the later changes to this design.

A look-alike that needs a running cluster with the right shape is not one changed import, because DeepEP
learns the shape from the arguments of `dispatch`. So rank 0 starts a cluster per shape at the first call.
Stopping it from rank 0 would race with the other ranks' last notices, and `atexit` does not run in a
forked or killed worker. Instead every user holds a shared `flock`, and a shell waits for the exclusive
lock and runs `hulmesh down`. `LocalCluster` uses the same mechanism.

DeepEP's `combine` also sums float32 weights, while a step carries only BF16 rows. Sending them through
`torch.distributed` would bypass the torus. They travel in a second step, each split into three BF16
values, which is exact when one rank contributes to a slot. It doubles the traffic of such a call.

### Calls that take several steps

Ranks pair their steps by counting, so a `Buffer` call must take the same number on all of them. A read-through found two cases in
which it did not, and in which one rank's step for the weights then met another rank's next `dispatch`, with no error:

- `TokensRefused` is raised only on the ranks whose tokens needed a dead one, and those skipped the step for the weights.
- `topk_weights` and `bias` were checked after the first step, so repeating the call, as the manual allows, took a step too many.

All checks now come first, and the errors of single ranks are raised after the last step.

A further `combine` matched the caller's rows to a new step by source rank only. A fault can also remove single tokens, which are
refused at their source, or deliver one twice. Rows are now matched by source and token index, and a handle keeps the rows of its
first dispatch, as in DeepEP. The duplicate case is tested on the matching function, not on a cluster.
