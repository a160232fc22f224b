"""Random jobs for nodes under limits. Their batches repeat a few tokens with known results."""

import contextlib
import time
from collections import Counter, deque
from dataclasses import dataclass, field
from typing import Any

import numpy as np

import hulmesh
from hulmesh.reference import run_builtin_expert

from .exact_sum import compute_terms, round_to_bf16, sum_terms
from .workload import run_client_expert

GROUP_TOKEN_COUNT = 8
MAX_TOKEN_COUNT = 131072
MAX_SLOT_COUNT = 1 << 20  # Of a rank's tokens that are not padding, which bounds a step's time.
CHECKED_BYTES = 4 << 20  # Of the rows that are compared at a time.
RETAINED_RESULT_COUNT = 16


class TokenTable:
    """Group e has most slots on expert e. A uniform group and one of padding follow."""

    def __init__(self, settings: Any, is_builtin: bool, generator: np.random.Generator) -> None:
        self.expert_count = expert_count = settings.expert_count
        groups = np.arange(expert_count + 2).repeat(GROUP_TOKEN_COUNT)[:, None]
        shape = (len(groups), settings.top_k)
        self.expert_ids = generator.integers(0, expert_count, shape)
        is_hot = (groups < expert_count) & (generator.random(shape) < 0.9)
        self.expert_ids = np.where(is_hot, groups, self.expert_ids).astype(np.int32)
        self.expert_ids[-GROUP_TOKEN_COUNT:] = -1
        self.weights = generator.uniform(0.05, 1, shape).astype(np.float32)
        self.rows = round_to_bf16(generator.standard_normal((len(groups), settings.hidden_size)))
        run_expert = run_builtin_expert if is_builtin else run_client_expert
        outputs = np.zeros((*shape, settings.hidden_size), np.uint16)
        for expert in range(expert_count):
            tokens, slots = np.nonzero(self.expert_ids == expert)
            outputs[tokens, slots] = run_expert(0, expert, self.rows[tokens])
        self.terms = compute_terms(self.weights, outputs)
        self.results = sum_terms(self.terms)
        self._indexes = {row[:4].tobytes(): index for index, row in enumerate(self.rows)}

    def draw_indexes(self, generator: np.random.Generator, count: int, group: int) -> np.ndarray:
        return group * GROUP_TOKEN_COUNT + generator.integers(0, GROUP_TOKEN_COUNT, count)

    def get_batch(self, indexes: np.ndarray) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
        return self.rows[indexes], self.expert_ids[indexes], self.weights[indexes]

    def get_terms(self, received: Any) -> np.ndarray:
        """Returns a term for each slot that a two-call rank has received."""
        indexes = np.array([self._indexes[row.tobytes()] for row in received.x[:, :4]], int)
        rows, slots = np.nonzero(received.topk_idx >= 0)
        return self.terms[indexes[rows], slots]

    def is_correct(self, result: hulmesh.RankResult, indexes: np.ndarray) -> bool:
        size = CHECKED_BYTES // self.rows[0].nbytes
        return len(result.output) == len(indexes) and all(
            np.all(
                (result.output[part] == self.results[indexes[part]]).all(axis=1)
                | result.refused[part]
            )
            for part in (slice(start, start + size) for start in range(0, len(indexes), size))
        )


@dataclass
class Findings:
    violations: list[str] = field(default_factory=list)
    counts: Counter[str] = field(default_factory=Counter)
    # The step, the rank and the tokens of the latest results.
    results: deque[tuple[int, int, np.ndarray]] = field(
        default_factory=lambda: deque(maxlen=RETAINED_RESULT_COUNT)
    )

    def count_error(self, operation: str, error: hulmesh.Error) -> None:
        reason = error.reason.name if isinstance(error, hulmesh.StepFailed) else None
        self.counts[f"{operation} {reason or type(error).__name__}"] += 1


@dataclass
class JobSettings:
    ranks: list[int]
    is_two_call: bool
    is_durable: bool
    max_rank_bytes: int  # Of the rows that one rank has in flight.
    max_call_count: int  # In flight.


class LimitJob:
    def __init__(
        self,
        client: hulmesh.Client,
        settings: JobSettings,
        table: TokenTable,
        findings: Findings,
        generator: np.random.Generator,
    ) -> None:
        self._client, self._settings, self._table = client, settings, table
        self._findings, self._generator = findings, generator

    def run_random_calls(self) -> None:
        generator, settings, table = self._generator, self._settings, self._table
        call_count = int(generator.choice([1, settings.max_call_count]))
        row_count = min(
            settings.max_rank_bytes // table.rows[0].nbytes,
            MAX_SLOT_COUNT // table.weights.shape[1],
        )
        group = int(generator.choice([generator.integers(table.expert_count), table.expert_count]))
        is_padded = call_count == 1 and table.rows[0].nbytes <= 256 and generator.random() < 0.2

        def draw_batch() -> np.ndarray:
            count = min(1 + int(generator.random() * row_count / call_count), MAX_TOKEN_COUNT)
            padding_count = MAX_TOKEN_COUNT - count if is_padded else 0
            padding = table.draw_indexes(generator, padding_count, table.expert_count + 1)
            return np.concatenate([table.draw_indexes(generator, count, group), padding])

        self._run_calls(
            [{rank: draw_batch() for rank in settings.ranks} for _ in range(call_count)]
        )

    def run_small_call(self) -> bool:
        """Returns whether the call has a result for each token."""
        indexes = self._table.draw_indexes(self._generator, 2, self._table.expert_count)
        return self._run_calls([dict.fromkeys(self._settings.ranks, indexes)])

    def _submit_call(self, call: dict[int, np.ndarray]) -> hulmesh.PendingStep:
        batches = {rank: self._table.get_batch(indexes) for rank, indexes in call.items()}
        if not self._settings.is_two_call:
            return self._client.submit(batches, allow_refused=True, copy=False)
        handle = self._client.dispatch(batches, allow_refused=True)
        terms = {rank: self._table.get_terms(received) for rank, received in handle.items()}
        return self._client.submit_combine(terms, handle)

    def _run_calls(self, calls: list[dict[int, np.ndarray]]) -> bool:
        findings, is_complete = self._findings, True
        try:
            for step, call in [(self._submit_call(call), call) for call in calls]:
                result = step.result()
                findings.counts["steps"] += 1
                is_complete &= not result.lost_ranks
                for rank, rank_result in result.items():
                    findings.counts["rows"] += len(call[rank])
                    is_complete &= not rank_result.refused.any()
                    if not self._table.is_correct(rank_result, call[rank]):
                        findings.violations.append(f"P1: step={result.step} rank={rank} is wrong")
                    if result.step is not None:
                        findings.results.append((result.step, rank, call[rank]))
        except hulmesh.Error as error:
            findings.count_error("step", error)
            with contextlib.suppress(hulmesh.Error):
                self._client.synchronize()
            time.sleep(0.1)
            return False
        return is_complete
