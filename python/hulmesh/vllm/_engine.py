"""Connects a vLLM worker process to its cluster, as a job and as the worker of one rank."""

import contextlib
import functools
import threading
import time
from pathlib import Path
from typing import Any

import torch
from vllm.logger import init_logger
from vllm.model_executor.layers.fused_moe.routed_experts import RoutedExperts
from vllm.model_executor.layers.fused_moe.runner.moe_runner import MoERunner
from vllm.model_executor.models.transformers.moe import TransformersMoERunner

from hulmesh._arguments import Batches
from hulmesh._cluster_directory import read_status
from hulmesh._model_cluster import check_other_models, check_settings, start_model_cluster
from hulmesh._placement import list_rank_experts, read_slot_arrays
from hulmesh.client import Client, connect
from hulmesh.errors import (
    ClientRejected,
    Error,
    ExpertFailed,
    FailureReason,
    InvalidArgument,
    TokensRefused,
)
from hulmesh.results import StepResult
from hulmesh.vllm._expert_store import ExpertStore
from hulmesh.vllm._launch_files import accept_requests, check_model_id
from hulmesh.vllm._layers import RemoteExperts
from hulmesh.vllm._loader import EngineOptions
from hulmesh.vllm._worker_calls import guard_methods, override_methods, reject_call

# A refusal comes at once, so repeating without a pause would occupy the nodes.
_RETRY_INTERVAL_SECONDS = 0.05
_MODEL_CHECK_INTERVAL_SECONDS = 2  # Each check starts a process.
_PERMANENT_ERRORS = (ClientRejected, ExpertFailed, InvalidArgument)

_logger = init_logger("vllm.hulmesh")  # vLLM's handlers print only its own hierarchy.


def _find_layers(model: Any) -> list[RemoteExperts]:
    for name, module in model.named_modules():
        is_replaced = isinstance(module, RemoteExperts)
        is_known_runner = type(module) in (MoERunner, TransformersMoERunner)
        if isinstance(module, RoutedExperts | MoERunner) and not (is_replaced or is_known_runner):
            raise InvalidArgument(f"Hulmesh cannot replace {name}, a {type(module).__name__}")
    layers = [module for module in model.modules() if isinstance(module, RemoteExperts)]
    if not layers:
        raise InvalidArgument("the model has no layer of routed experts")
    for layer in layers:
        layer.check_weights()
        layer.check_attributes()
    return layers


def _get_cluster_flags(layers: list[RemoteExperts]) -> dict[str, int]:
    sizes = {(each.global_num_experts, each.top_k, each.hidden_size) for each in layers}
    if len(sizes) > 1:
        raise InvalidArgument(f"the layers differ in (experts, top_k, hidden): {sorted(sizes)}")
    experts, top_k, hidden = sizes.pop()
    return {"experts": experts, "top_k": top_k, "hidden": hidden, "layers": len(layers)}


class Engine:
    """The part of one vLLM worker that uses the cluster.

    vLLM's kernels share scratch memory and global state, so two threads must not run them at once.
    The engine's thread holds `_kernel_lock` during a call, except while it waits for the cluster.
    """

    def __init__(self, config: Any, options: EngineOptions) -> None:
        self._config = config
        self._options = options
        self._kernel_lock = threading.RLock()
        self._client: Client | None = None
        self._cleanup = contextlib.ExitStack()

    def attach_model(self, model: Any, worker: Any) -> None:
        """Loads the rank's experts now, so that vLLM sizes its cache for the remaining memory."""
        layers = _find_layers(model)
        experts = self._get_initial_experts(_get_cluster_flags(layers))
        self._store = ExpertStore(self._config, layers, self._kernel_lock)
        if self._options.new_cluster is not None:
            check_model_id(Path(self._options.state_dir), self._store.model_id)
        self._store.preload_experts(experts)
        for index, layer in enumerate(layers):
            layer.exchange_tokens = functools.partial(self._exchange_tokens, index)
        model.load_weights = functools.partial(reject_call, "load_weights")
        self._await_warm_up(worker)

    def _await_warm_up(self, worker: Any) -> None:
        """Until its warm-up ends, only vLLM's start calls `worker`, and no other engine does."""
        worker_class = type(worker)

        def reject_request(*arguments: Any, **options: Any) -> None:
            # It would get the warm-up's zeros.
            raise Error("vLLM has called execute_model before compile_or_warm_up_model")

        def warm_up_and_connect(worker: Any) -> Any:
            worker.__class__ = worker_class
            result = worker.compile_or_warm_up_model()
            self._start_serving(worker)
            return result

        override_methods(
            worker, execute_model=reject_request, compile_or_warm_up_model=warm_up_and_connect
        )

    def _start_serving(self, worker: Any) -> None:
        guard_methods(worker, self._kernel_lock)
        shut_down_worker = type(worker).shutdown

        def disconnect_and_shut_down(worker: Any) -> None:
            # Without the lock, since the client waits for its expert function.
            try:
                self._cleanup.close()
            finally:
                shut_down_worker(worker)

        override_methods(worker, shutdown=disconnect_and_shut_down)
        self._client = self._connect_worker(worker.device)
        self._cleanup.callback(self._client.close, wait=False)
        self._repeat_step(self._client, 0, {})  # Only a job's first step needs etcd.
        if self._options.new_cluster is not None:
            self._cleanup.enter_context(accept_requests(Path(self._options.state_dir)))

    def serve_experts(self, model: Any, device: Any) -> None:
        """In place of any pass: frees the model's own weights, and serves until an exception."""
        for parameter in model.parameters():
            parameter.data = parameter.data.new_empty(0)
        with self._connect_worker(device) as client:
            self._repeat_step(client, 0, {})  # Shows the engines that its start has succeeded.
            while True:
                try:
                    client.serve()
                except ExpertFailed as error:  # Other replicas have served those tokens.
                    _logger.error("Hulmesh: %s", error)

    def _get_initial_experts(self, flags: dict[str, int]) -> list[list[int]]:
        state_dir, rank = self._options.state_dir, self._options.rank
        if self._options.new_cluster is not None:
            start_model_cluster(Path(state_dir), **flags, **self._options.new_cluster)
        with connect(state_dir) as observer:
            check_settings(observer.settings, flags)
            machine_count, placement = observer.settings.machine_count, read_slot_arrays(observer)
        if type(rank) is not int or not 0 <= rank < machine_count:
            raise InvalidArgument(f"rank={rank!r} is outside [0, {machine_count} machines)")
        return list_rank_experts(placement, rank)

    def _connect_worker(self, device: Any) -> Client:
        rank, store = self._options.rank, self._store
        client = connect(
            self._options.state_dir,
            [rank],
            batched_expert_fn=store.run_experts,
            load_fn=store.load_experts,
            drop_fn=store.drop_experts,
            model_id=store.model_id,
            tensors=True,
            device=None if device.type == "cpu" else device,
            durable=False,
        )
        with contextlib.ExitStack() as undo:
            undo.callback(client.close, wait=False)
            # After the connection, so that one of two concurrent starts sees the other.
            self._check_other_models(client, is_serving=False)
            undo.pop_all()
        _logger.info("Hulmesh: rank=%d serves model_id=%s", rank, store.model_id)
        return client

    def _check_other_models(self, client: Client, is_serving: bool) -> None:
        try:
            status, placement = read_status(Path(self._options.state_dir)), read_slot_arrays(client)
        except Error as error:  # The engine then waits for its experts, as for absent ones.
            _logger.warning("Hulmesh: cannot compare the other engines' model_id: %s", error)
        else:
            check_other_models(status, placement, self._store.model_id, is_serving)

    def _exchange_tokens(self, layer: int, x: Any, topk_idx: Any, topk_weights: Any) -> Any:
        if self._client is None:
            # vLLM discards the outputs of its warm-up, which must not wait for other engines.
            self._store.warm_up_kernel(layer, x)
            return torch.zeros_like(x)
        # The client reads these types in place.
        rank, batch = self._options.rank, (x, topk_idx.long(), topk_weights.float())
        if x.device.type != "cpu":  # They may be in a workspace that the experts' kernel reuses.
            batch = (x.clone(), batch[1].clone(), batch[2].clone())
        self._kernel_lock.release()
        try:
            return self._repeat_step(self._client, layer, {rank: batch})[rank].output
        finally:
            self._kernel_lock.acquire()

    def _repeat_step(self, client: Client, layer: int, batches: Batches) -> StepResult:
        """Has no limit: an exception would end the engine, and with its experts gone, the other
        engines would follow. The exception is an engine whose model can never be complete."""
        logged_type, check_time = None, time.monotonic() + _MODEL_CHECK_INTERVAL_SECONDS
        while True:
            try:
                return client.exchange(batches, layer)
            except _PERMANENT_ERRORS:
                raise
            except Error as error:
                if type(error) is not logged_type:
                    _logger.warning("Hulmesh: repeating layer=%d after: %s", layer, error)
                logged_type = type(error)
                is_mismatch = getattr(error, "reason", None) == FailureReason.MODEL_MISMATCH
                if (
                    is_mismatch or isinstance(error, TokensRefused)
                ) and time.monotonic() > check_time:
                    self._check_other_models(client, is_serving=True)
                    check_time = time.monotonic() + _MODEL_CHECK_INTERVAL_SECONDS
                time.sleep(_RETRY_INTERVAL_SECONDS)
