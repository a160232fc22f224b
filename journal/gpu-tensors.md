# Tensors on a GPU

## Problem

Links, sums and the log work on host memory, but models keep their tensors on a GPU. The client, autograd, the DeepEP buffers and `parallelize` must all accept them.

## Options

| Option | Verdict |
|---|---|
| CUDA calls in the C++ client | Not built. The library would need the CUDA toolkit, and could not be tested without a GPU. |
| A device case in each call and in each backward function | Not built. It doubles the paths that compute gradients. |
| **A differentiable copy through pinned memory, before and after the CPU path** | Chosen. Gradients follow by composition, and PyTorch's allocator reuses the pinned buffers. |

A call waits for the current stream, so it cannot be captured in a CUDA graph.

## Tests

`tests/support/emulated_gpu.py` supplies a device other than the CPU. The GPU tests run on it everywhere, and also on CUDA where there is one.

**No real GPU has run them.** The emulation does not check streams, pinning or a real DLPack producer, and the whole-model tests on CUDA are skipped without a GPU.
`tools/measure_gpu_staging.py` is written to measure the copies, and has no results yet.
