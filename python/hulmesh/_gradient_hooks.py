"""Skips the calls of a parameter's Python hooks that plain PyTorch would not make."""

import contextlib
import dataclasses
from collections.abc import Callable, Iterable, Iterator
from typing import Any

import torch

# In an accumulator's metadata: the latest backward pass that must call its hooks in any case.
_REQUIRED_TASK_KEY = "hulmesh_required_task_id"


@dataclasses.dataclass
class _ConditionalHook:
    hook: Callable[..., Any]
    is_skipped: Callable[..., bool]  # Takes `hook` and its arguments.
    owner: object

    def __call__(self, *arguments: Any) -> Any:
        return None if self.is_skipped(self.hook, *arguments) else self.hook(*arguments)


@contextlib.contextmanager
def _wrap_hooks(table: Any, is_skipped: Callable[..., bool], owner: object) -> Iterator[None]:
    """Wraps each hook once for an `owner`. `table` is a dictionary of hooks, or None."""
    wrappers = {
        key: _ConditionalHook(hook, is_skipped, owner)
        for key, hook in list((table or {}).items())
        if not (isinstance(hook, _ConditionalHook) and hook.owner == owner)
    }
    for key, wrapper in wrappers.items():
        table[key] = wrapper
    try:
        yield
    finally:
        for key, wrapper in wrappers.items():
            hook = table.get(key)
            if hook is wrapper:
                table[key] = wrapper.hook
            while isinstance(hook, _ConditionalHook):  # Another thread's pass may end later.
                if hook.hook is wrapper:
                    hook.hook = wrapper.hook
                hook = hook.hook


@contextlib.contextmanager
def skip_tensor_hooks(output: torch.Tensor, leaves: Iterable[torch.Tensor]) -> Iterator[None]:
    """Skips the hooks of `leaves` in a backward pass of `output`, but not in another thread's."""
    task_ids: set[int] = set()
    output.register_hook(lambda gradient: task_ids.add(torch._C._current_graph_task_id()))

    def is_skipped(hook: Any, gradient: torch.Tensor | None) -> bool:
        return torch._C._current_graph_task_id() in task_ids

    with contextlib.ExitStack() as stack:
        for leaf in leaves:
            stack.enter_context(_wrap_hooks(leaf._backward_hooks, is_skipped, owner=stack))
        yield


def _get_hook_table(register_hook: Callable[..., Any]) -> Any:
    """A node exposes its hooks only through the handle of a further one."""
    with register_hook(lambda *arguments: None) as handle:
        return handle.hooks_dict_ref()


def _get_callback_cell(hook: Any) -> Any:
    """Returns the closure cell of a `register_multi_grad_hook` callback in mode "all", or None."""
    if getattr(hook, "__qualname__", "").startswith("register_multi_grad_hook.<locals>.get_inner"):
        return dict(zip(hook.__code__.co_freevars, hook.__closure__, strict=True)).get("fn")
    return None


def _skip_empty_callback(cell: Any, task_id: int) -> None:
    """Skips the callback in `cell` if the backward pass `task_id` has none of its gradients."""

    def is_skipped(hook: Any, gradients: list[torch.Tensor | None]) -> bool:
        is_empty = all(each is None for each in gradients)
        return is_empty and torch._C._current_graph_task_id() == task_id

    callback = cell.cell_contents
    if isinstance(callback, _ConditionalHook):
        callback = callback.hook
    cell.cell_contents = _ConditionalHook(callback, is_skipped, task_id)


def require_hooks(accumulator: Any) -> None:
    """Overrides `skip_hooks_without_gradient` in the running backward pass.

    A custom backward function may have accumulated the gradient by itself, and returned None.
    """
    accumulator.metadata[_REQUIRED_TASK_KEY] = torch._C._current_graph_task_id()


def skip_hooks_without_gradient(accumulator: Any) -> None:
    """Applies to the hooks of `accumulator` and of its parameter, in the running backward pass.

    Autograd calls them even if each backward function has returned None for the parameter.
    """
    task_id = torch._C._current_graph_task_id()
    if task_id < 0:  # Compiled autograd has already read the hooks.
        return
    stack, metadata = contextlib.ExitStack(), accumulator.metadata

    def wrap_table(table: Any, get_gradient: Callable[..., object]) -> None:
        def is_skipped(hook: Any, *arguments: Any) -> bool:
            if torch._C._current_graph_task_id() != task_id:
                return False
            if metadata.get(_REQUIRED_TASK_KEY) == task_id:
                return False
            while isinstance(hook, _ConditionalHook):  # A pass that raises leaves its wrappers.
                hook = hook.hook
            if cell := _get_callback_cell(hook):  # This hook counts the calls without a gradient.
                _skip_empty_callback(cell, task_id)
                return False
            return get_gradient(*arguments) is None

        stack.enter_context(_wrap_hooks(table, is_skipped, owner=task_id))

    parameter = accumulator.variable
    wrap_table(parameter._backward_hooks, lambda gradient: gradient)
    wrap_table(_get_hook_table(accumulator.register_prehook), lambda gradients: gradients[0])
    wrap_table(_get_hook_table(accumulator.register_hook), lambda _, gradients: gradients[0])
    if parameter._post_accumulate_grad_hooks:
        # Their argument is the parameter, whose `grad` may be from an earlier pass.
        gradient_shapes: dict[int, object] = {}

        def record_shape(gradients: Any) -> None:
            gradient_shapes[torch._C._current_graph_task_id()] = getattr(
                gradients[0], "shape", None
            )

        stack.enter_context(accumulator.register_prehook(record_shape))
        wrap_table(parameter._post_accumulate_grad_hooks, lambda _: gradient_shapes.get(task_id))
    torch.autograd.Variable._execution_engine.queue_callback(stack.close)
