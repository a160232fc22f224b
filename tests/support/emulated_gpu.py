"""Tensors in host memory that act as those of a GPU, for computers without one.

They report the device cuda:0, have no address, and cannot be operands together with plain tensors.
Their operations run at once, after the work that a test has queued on the current stream. They show
nothing about pinned memory.
"""

import contextlib
import functools
import threading

from torch_support import torch

GPU = torch.device("cuda", 0)
_PROPERTIES = {"device": GPU, "is_cpu": False, "is_cuda": True}
_FACTORIES = ["arange", "as_tensor", "empty", "full", "ones", "tensor", "zeros"]
_convert_tensor = torch.Tensor.to


class Stream:
    """Runs its queued functions as late as possible."""

    def __init__(self):
        self._queue = []

    def enqueue(self, function):
        self._queue.append(function)

    def query(self):
        return not self._queue

    def synchronize(self):
        functions, self._queue = self._queue, []
        for function in functions:
            function()

    def record_event(self):
        return self

    def wait_event(self, event):
        self.enqueue(event.synchronize)


_default_stream = Stream()
_thread_state = threading.local()


def _get_current_stream(device=None):
    return getattr(_thread_state, "stream", _default_stream)


@contextlib.contextmanager
def _use_stream(stream):
    previous_stream, _thread_state.stream = _get_current_stream(), stream
    try:
        yield
    finally:
        _thread_state.stream = previous_stream


def _is_device(value):
    return isinstance(value, str | torch.device)


def _move_tensor(tensor, device):
    return tensor.as_subclass(torch.Tensor if torch.device(device).type == "cpu" else GpuTensor)


def _copy_tensor(tensor, *arguments, device=None, **options):
    """Replaces Tensor.to."""
    if arguments and (_is_device(arguments[0]) or arguments[0] is None):
        device, arguments = arguments[0], arguments[1:]
    if device is None or torch.device(device).type == "meta":
        return _convert_tensor(tensor, *filter(None, [device]), *arguments, **options)
    copy = _move_tensor(_convert_tensor(tensor, "cpu", *arguments, **options).clone(), device)
    if options.get("non_blocking"):
        _get_current_stream().enqueue(lambda: None)
    return copy


def _create_tensor(factory, *arguments, device=None, **options):
    if device is None or torch.device(device).type != "cuda":
        return factory(*arguments, device=device, **options)
    return _move_tensor(factory(*arguments, **options), device)


class GpuTensor(torch.Tensor):
    @classmethod
    def __torch_function__(cls, function, types, arguments=(), options=None):
        name = (function.__self__ if function.__name__ == "__get__" else function).__name__
        if name in _PROPERTIES:
            return _PROPERTIES[name]
        _get_current_stream().synchronize()
        if name == "cpu":
            return _copy_tensor(arguments[0], "cpu")
        if name in ("numpy", "__array__", "pin_memory"):
            raise TypeError(f"{name} needs a tensor on the host")
        if name not in ("__getitem__", "__setitem__", "copy_"):
            for operand in torch.utils._pytree.tree_leaves((arguments, options)):
                if torch.is_tensor(operand) and not isinstance(operand, cls) and operand.ndim > 0:
                    raise RuntimeError(f"{name} has operands on cuda:0 and on cpu")
        options = {key: value for key, value in (options or {}).items() if key != "device"}
        return super().__torch_function__(function, types, arguments, options)


def provide_gpu(set_attribute=setattr):
    """Emulates the device cuda:0 unless there is one."""
    if torch.cuda.is_available():
        return
    set_attribute(torch.Tensor, "to", _copy_tensor)
    set_attribute(torch.Tensor, "pin_memory", torch.Tensor.clone)
    set_attribute(torch.cuda, "current_stream", _get_current_stream)
    set_attribute(torch.cuda, "stream", _use_stream)
    set_attribute(torch.cuda, "is_initialized", lambda: True)
    set_attribute(torch.cuda, "get_rng_state", lambda device: torch.get_rng_state())
    for name in _FACTORIES:
        set_attribute(torch, name, functools.partial(_create_tensor, getattr(torch, name)))
