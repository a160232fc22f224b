"""Computes the outputs of a process's experts of one layer."""

import functools
from typing import Any

import torch

# Attributes that leave the function of a module unchanged.
_IGNORED_ATTRIBUTES = ("training", "forward", "expert_shapes", "trainable_names")


def _describe_value(value: object) -> object:
    if isinstance(value, functools.partial):
        return _describe_value([value.func, value.args, sorted(value.keywords.items())])
    if isinstance(value, list | tuple):
        return [_describe_value(each) for each in value]
    if isinstance(value, int | float | str | None):
        return float(value) if isinstance(value, int) else value
    if isinstance(value, torch.Tensor):
        return value.tolist()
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
    if module.has_gate:
        hidden = module._apply_gate(
            _project_rows(module, weights, "gate_up_proj", rows, row_counts)
        )
    else:
        hidden = module.act_fn(_project_rows(module, weights, "up_proj", rows, row_counts))
    output = rows if hidden.dtype == rows.dtype and not torch.is_grad_enabled() else None
    return _project_rows(module, weights, "down_proj", hidden, row_counts, output).bfloat16()
