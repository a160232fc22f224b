"""Computes the outputs of a process's experts of one layer."""

import contextlib
import functools
import numbers
import threading
from collections.abc import Iterator
from typing import Any

import torch
from torch.overrides import TorchFunctionMode
from torch.utils._pytree import tree_leaves

# Attributes that leave the function of a module unchanged.
_IGNORED_ATTRIBUTES = ("training", "forward", "expert_shapes", "trainable_names")
_stance_lock = threading.Lock()


def _describe_value(value: object) -> object:
    if isinstance(value, functools.partial):
        return _describe_value([value.func, value.args, sorted(value.keywords.items())])
    if isinstance(value, list | tuple):
        return [_describe_value(each) for each in value]
    if isinstance(value, numbers.Real):
        return float(value)
    if isinstance(value, str | None):
        return value
    if isinstance(value, torch.Tensor):
        return value.tolist()
    if isinstance(value, slice | torch.dtype):
        return repr(value)
    return getattr(value, "__qualname__", type(value).__qualname__)


def describe_function(module: Any) -> str:
    """Returns the classes and the public attributes of the experts `module` and its activation.
    Flags that are off are omitted, since releases of Transformers add such flags."""

    def describe_attributes(each: Any) -> list[object]:
        return [
            (name, _describe_value(value))
            for name, value in sorted(vars(each).items())
            if not name.startswith("_") and name not in _IGNORED_ATTRIBUTES and value is not False
        ]

    modules = module.named_modules()
    return repr([(name, type(each).__name__, describe_attributes(each)) for name, each in modules])


class _CallRecorder(TorchFunctionMode):
    """Records each call of PyTorch. A tensor that depends on `inputs` is recorded as its index."""

    def __init__(self, inputs: torch.Tensor) -> None:
        super().__init__()
        self.calls: list[object] = []
        self._tensors = [inputs]

    def __torch_function__(
        self, function: Any, types: Any, arguments: Any = (), options: Any = None
    ) -> Any:
        indexes = {id(each): index for index, each in enumerate(self._tensors)}
        operands = tree_leaves((arguments, options))
        outputs = function(*arguments, **(options or {}))
        values = [indexes[id(x)] if id(x) in indexes else _describe_value(x) for x in operands]
        self.calls.append([getattr(function, "__name__", ""), sorted(options or {}), values])
        self._tensors += [each for each in tree_leaves(outputs) if isinstance(each, torch.Tensor)]
        return outputs


def _get_input_projection(module: Any) -> str:
    return "gate_up_proj" if module.has_gate else "up_proj"


def _apply_activation(module: Any, rows: torch.Tensor) -> torch.Tensor:
    return module._apply_gate(rows) if module.has_gate else module.act_fn(rows)


@contextlib.contextmanager
def _disable_compiler() -> Iterator[None]:
    """Also for a callee that is compiled. The stance, new in PyTorch 2.6, is process-wide."""
    set_stance = getattr(torch.compiler, "set_stance", contextlib.nullcontext)
    with _stance_lock, set_stance("force_eager"):
        yield


def trace_activation(module: Any, device: torch.device | str) -> list[object]:
    """Returns the calls of the activation of the experts `module`, with their constants, wherever
    it reads those. Unlike its outputs, they do not depend on the processor."""
    shape = module.expert_shapes[_get_input_projection(module)]
    rows = torch.ones(
        1, shape[2 if module.is_transposed else 1], dtype=torch.float32, device=device
    )
    flags = {each: each.training for each in module.modules()}
    try:
        module.eval()
        with _disable_compiler(), torch.no_grad(), _CallRecorder(rows) as recorder:
            _apply_activation(module, rows)
    finally:
        for each, is_training in flags.items():
            each.training = is_training
    return recorder.calls


def _project_rows(
    module: Any,
    weights: list[Any],
    name: str,
    rows: torch.Tensor,
    row_counts: list[int],
    output: torch.Tensor | None = None,
) -> torch.Tensor:
    """Multiplies each expert's rows by its matrix `name`. `output` needs no gradients."""
    parts = [None] * len(weights) if output is None else output.split(row_counts)
    products = []
    for each, expert_rows, part in zip(weights, rows.split(row_counts), parts, strict=True):
        matrix = each[name] if module.is_transposed else each[name].T
        if module.has_bias:
            products.append(torch.addmm(each[f"{name}_bias"], expert_rows, matrix, out=part))
        else:
            products.append(torch.mm(expert_rows, matrix, out=part))
    if output is not None:
        return output
    return products[0] if len(products) == 1 else torch.cat(products)


def run_grouped_experts(
    module: Any, weights: list[Any], rows: torch.Tensor, row_counts: list[int]
) -> torch.Tensor:
    """`weights` has the parameters of each expert. They share one call of the activation. Without
    gradients, the outputs overwrite `rows`."""
    rows = rows.to(weights[0]["down_proj"].device, weights[0]["down_proj"].dtype)
    name = _get_input_projection(module)
    hidden = _apply_activation(module, _project_rows(module, weights, name, rows, row_counts))
    output = rows if hidden.dtype == rows.dtype and not torch.is_grad_enabled() else None
    return _project_rows(module, weights, "down_proj", hidden, row_counts, output).bfloat16()
