"""Rejects a model whose experts would compute something else on a cluster, before it is changed."""

import contextlib
import copy
import functools
from collections.abc import Iterator
from typing import Any

import torch
from transformers.integrations.moe import ALL_EXPERTS_FUNCTIONS

from hulmesh.errors import InvalidArgument
from hulmesh.transformers._expert_function import describe_function, run_grouped_experts
from hulmesh.transformers._weights import get_expert_shapes, get_hidden_size, is_sharded

IMPLEMENTATION_NAME = "hulmesh"
DTYPES = (torch.bfloat16, torch.float16, torch.float32, torch.float64)
_ROW_SCALES = (0.25, 1.0, 4.0, 16.0)  # Of the probe's tokens. The large ones reach clamps.
_TOLERANCE = 2**-6  # Relative to a token's output. The experts round theirs to BF16.
_EXPERT_STRIDE = 64  # The probe's experts overlap, so all take the memory of about one.


def _run_layer(module: Any, x: torch.Tensor, ids: torch.Tensor, weights: torch.Tensor) -> Any:
    return module.run_on_cluster(x, ids, weights)


ALL_EXPERTS_FUNCTIONS.register(IMPLEMENTATION_NAME, _run_layer)


def copy_config(module: Any, implementation: str) -> Any:
    """Returns a `config` that selects `implementation` for the experts `module` alone."""
    config = copy.copy(module.config)
    # The public property would also change the shared sub-configurations.
    config._experts_implementation_internal = implementation
    return config


def check_model(model: Any, modules: dict[str, Any]) -> None:
    """`modules` are the experts modules of `model`. Those of a directory have no parameters."""
    if not modules or hasattr(model, "expert_parallelism"):
        raise InvalidArgument(
            f"{type(model).__name__} is already parallelized, or has no module that uses "
            "Transformers' experts implementations"
        )
    if adapted_names := [name for name in modules if name.endswith(".base_layer")]:
        raise InvalidArgument(f"{adapted_names[0]} has an adapter; merge it before parallelize")
    functions = {}
    for name, module in modules.items():
        _check_tensors(name, module)
        key = (type(module), id(vars(module).get("forward")), describe_function(module))
        functions[key, repr(get_expert_shapes(module))] = name
    _check_tied_parameters(model, modules)
    for name in functions.values():
        _check_function(name, modules[name])


def _check_tensors(name: str, module: Any) -> None:
    """Only the projections move with an expert, and belong to its digest and its gradient."""
    shapes, parameters = get_expert_shapes(module), list(module.parameters(recurse=False))
    if "down_proj" not in shapes or any(map(is_sharded, parameters)):
        raise InvalidArgument(
            f"the parameters of {name} are sharded or replaced; call parallelize before FSDP or "
            "another wrapper"
        )
    known_names = {"gate_up_proj" if module.has_gate else "up_proj", "down_proj"}
    known_names |= {f"{each}_bias" for each in known_names if module.has_bias}
    names = {*shapes, *dict(module.named_parameters()), *dict(module.named_buffers())}
    if names != known_names:
        raise InvalidArgument(
            f"{name} has the tensors {sorted(names)}; parallelize supports only experts with "
            f"{sorted(known_names)}"
        )
    for each in parameters:
        if type(each) is not torch.nn.Parameter or each.dtype not in DTYPES or each.is_meta:
            raise InvalidArgument(
                f"{name} has a {type(each).__name__} with dtype={each.dtype} on {each.device}; "
                "load the model on one device, without quantization or offloading"
            )


def _check_tied_parameters(model: Any, modules: dict[str, Any]) -> None:
    """Each layer gets its own copy of an expert, with its own gradient and updates."""
    experts_modules = set(modules.values())
    owners: dict[object, tuple[str, Any]] = {}
    for module_name, module in model.named_modules():
        for name, parameter in module.named_parameters(module_name, False, remove_duplicate=False):
            if type(parameter) is not torch.nn.Parameter or parameter.layout != torch.strided:
                continue
            address = (parameter.device, parameter.data_ptr() or id(parameter))
            owner_name, owner = owners.setdefault(address, (name, module))
            if owner_name != name and not experts_modules.isdisjoint((owner, module)):
                raise InvalidArgument(
                    f"{name} is tied to {owner_name}, and parallelize would make them independent; "
                    "if that is acceptable, as for inference, first replace one with its "
                    "copy.deepcopy()"
                )


@contextlib.contextmanager
def _replace_attributes(module: Any, **values: Any) -> Iterator[None]:
    attributes = vars(module)
    originals = {name: attributes[name] for name in values if name in attributes}
    try:
        attributes.update(values)
        yield
    finally:
        for name in values.keys() - originals.keys():
            attributes.pop(name, None)
        attributes.update(originals)


def _run_local_layer(
    module: Any, parameters: dict[str, Any], x: torch.Tensor, ids: torch.Tensor, weights: Any
) -> torch.Tensor:
    """Computes what a cluster returns."""
    experts = [{name: each[id_] for name, each in parameters.items()} for id_ in ids.flatten()]
    rows = x.repeat_interleave(ids.shape[1], dim=0)
    terms = run_grouped_experts(module, experts, rows, [1] * len(rows))
    return (terms.view(*ids.shape, -1) * weights[..., None]).sum(dim=1)


def _check_function(name: str, module: Any) -> None:
    """Runs the module's `forward` with random weights, once with its own code for the experts and
    once with that of a cluster."""
    shapes, generator = get_expert_shapes(module), torch.Generator().manual_seed(0)
    device = next(module.parameters(), torch.empty(0, device="cpu")).device
    expert_count, hidden_size = shapes["down_proj"][0], get_hidden_size(module)

    def create_values(*shape: int) -> torch.Tensor:
        values = torch.empty(shape, dtype=torch.float32, device="cpu")
        return values.uniform_(-1, 1, generator=generator).to(device)

    parameters = {}
    for parameter_name, shape in shapes.items():
        values = create_values(shape[1:].numel() + _EXPERT_STRIDE * shape[0]) / hidden_size**0.5
        strides = (_EXPERT_STRIDE, *torch.empty(shape[1:], device="meta").stride())
        parameters[parameter_name] = values.as_strided(shape, strides)
    x = torch.stack([create_values(hidden_size) * scale for scale in _ROW_SCALES])
    experts = [expert_count - 1, 0][:expert_count]
    ids = torch.tensor([experts, experts[::-1]] * (len(x) // 2), device=device)
    weights = create_values(*ids.shape) / 4 + 0.5

    def run_forward(implementation: str, **values: Any) -> torch.Tensor:
        config = copy_config(module, implementation)
        with _replace_attributes(module, config=config, **values), torch.no_grad():
            return module.forward(x.clone(), ids, weights.clone()).float()

    run_layer = functools.partial(_run_local_layer, module, parameters)
    message = f"parallelize does not support the experts function of {type(module).__name__}"
    for is_training in (False, True):
        try:
            with torch.autocast(device.type, enabled=False):
                expected = run_forward("eager", training=is_training, _parameters=parameters)
                actual = run_forward(
                    IMPLEMENTATION_NAME,
                    training=is_training,
                    _parameters={},
                    run_on_cluster=run_layer,
                )
            errors, norms = (actual - expected).norm(dim=-1), expected.norm(dim=-1)
        except (AttributeError, IndexError, KeyError, TypeError, ValueError) as error:
            raise InvalidArgument(f"{message}: a test of {name} has raised {error!r}") from error
        if not (errors <= _TOLERANCE * norms).all():
            raise InvalidArgument(
                f"{message}: the outputs of {name} would have a relative error of "
                f"{(errors / norms).max():.2g} with training={is_training}"
            )
