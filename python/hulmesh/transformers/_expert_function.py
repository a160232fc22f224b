"""Computes the outputs of a process's experts of one layer."""

from typing import Any

import torch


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
