"""The one rule for calls of vLLM's worker: a known method runs with the kernel lock, and any other
raises before it has an effect. vLLM's endpoints and `collective_rpc` all end in these methods."""

import functools
import inspect
import threading
from collections.abc import Callable
from typing import Any

from vllm.v1.worker.worker_base import WorkerBase

from hulmesh.errors import InvalidArgument

# These neither read nor write the model's parameters, except through its passes.
_SUPPORTED_METHOD_NAMES = frozenset(
    {
        # Passes.
        "execute_dummy_batch",
        "execute_model",
        "flush_aux_output",
        "probe_forward",
        "sample_tokens",
        "synchronize_device",
        "take_draft_token_ids",
        # Caches. Without --enable-sleep-mode, `sleep` and `wake_up` concern nothing else.
        "discard",
        "extend_kv_cache",
        "get_kv_connector_handshake_metadata",
        "next_kv_transfer_poll_time",
        "notify_kv_cache_ready",
        "poll_kv_transfers",
        "release_late_interaction_query_cache",
        "reset_encoder_cache",
        "reset_mm_cache",
        "set_kv_cache_reclaimable",
        "sleep",
        "update_max_model_len",
        "wake_up",
        # Queries.
        "check_health",
        "get_compilation_match_table",
        "get_encoder_timing_stats",
        "get_kv_cache_layer_configs",
        "get_model",
        "get_model_inspection",
        "get_supported_tasks",
        "has_incomplete_weight_update",
        "profile",
        "supports_draft_weight_updates",
        "shutdown",
    }
)


def reject_call(name: str, *arguments: Any, **options: Any) -> None:
    raise InvalidArgument(
        f"--load-format hulmesh does not support {name}, since an engine holds only some experts; "
        "read weights from the checkpoint, and restart all engines to change them"
    )


def find_worker() -> Any:
    """Returns the worker whose method has called the model loader. vLLM does not pass it."""
    frame = inspect.currentframe()
    while frame is not None:
        if isinstance(worker := frame.f_locals.get("self"), WorkerBase):
            return worker
        frame = frame.f_back
    raise InvalidArgument("--load-format hulmesh loads a model only for a vLLM worker")


def override_methods(worker: Any, /, **methods: Callable[..., Any]) -> None:
    """Changes no other worker. Attributes of the instance would form a reference cycle."""
    worker.__class__ = type(type(worker).__name__, (type(worker),), methods)


def guard_methods(worker: Any, kernel_lock: "threading.RLock") -> None:
    """The rule applies to a thread's outermost call, so a pass holds the lock exactly once."""
    state = threading.local()

    def guard_method(name: str, method: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(method)
        def call_method(*arguments: Any, **options: Any) -> Any:
            if getattr(state, "is_in_call", False):
                return method(*arguments, **options)
            if name not in _SUPPORTED_METHOD_NAMES:
                reject_call(name)
            state.is_in_call = True
            try:
                with kernel_lock:
                    return method(*arguments, **options)
            finally:
                state.is_in_call = False

        return call_method

    members = inspect.getmembers_static(type(worker), inspect.isfunction)
    methods = {name: guard_method(name, each) for name, each in members if name[:2] != "__"}
    override_methods(worker, **methods)
