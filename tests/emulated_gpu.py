"""Tensors in host memory that act as those of a GPU, for computers without one.

They report the device cuda:0, have no address, and cannot be operands together with plain tensors.
So they show which device each tensor is on, but nothing about streams or pinned memory.
"""

import functools
from unittest import mock

from torch_support import torch

GPU = torch.device("cuda", 0)
_PROPERTIES = {"device": GPU, "is_cpu": False, "is_cuda": True}
_FACTORIES = ["arange", "as_tensor", "empty", "full", "ones", "tensor", "zeros"]
_convert_tensor = torch.Tensor.to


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
    return _move_tensor(_convert_tensor(tensor, "cpu", *arguments, **options).clone(), device)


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
    set_attribute(torch.cuda, "current_stream", mock.Mock())
    for name in _FACTORIES:
        set_attribute(torch, name, functools.partial(_create_tensor, getattr(torch, name)))
