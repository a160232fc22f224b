"""Seeded inputs, which differ in every step and rank, and their network-free results."""

import functools
from dataclasses import dataclass
from typing import Any

import numpy as np

from hulmesh.reference import run_builtin_expert

from .exact_sum import compute_terms, round_to_bf16, sum_terms
from .history import Header, Submission, compute_row_digests

HOT_EXPERT_WEIGHT = 4
EXPERTS_PER_HOT_EXPERT = 32
UNUSED_SLOT_PROBABILITY = 0.02
PADDING_PROBABILITY = 0.02
IDLE_RANK_PROBABILITY = 0.03
WIDE_WEIGHT_PROBABILITY = 0.002  # Of a weight scaled by up to 2^60 either way.
FP8_SCALE_BLOCK = 128
CACHED_LAYER_COUNT = 64
SUM_BLOCK_TOKEN_COUNT = 16  # Keeps the temporary arrays in the cache.


@dataclass(eq=False)
class Tokens:
    values: np.ndarray
    scales: np.ndarray | None
    expert_ids: np.ndarray
    weights: np.ndarray

    def get_rows(self, indexes: np.ndarray) -> Any:
        if self.scales is None:
            return self.values[indexes]
        return self.values[indexes], self.scales[indexes]


@dataclass
class StepInputs:
    """The tokens of one call; those of rank r are token_indexes[offsets[r] : offsets[r + 1]]."""

    layer: int
    offsets: np.ndarray
    tokens: Tokens
    token_indexes: np.ndarray

    def get_token_slice(self, rank: int) -> slice:
        return slice(self.offsets[rank], self.offsets[rank + 1])

    def get_batch(self, rank: int) -> tuple[Any, np.ndarray, np.ndarray]:
        tokens, indexes = self.tokens, self.token_indexes[self.get_token_slice(rank)]
        return tokens.get_rows(indexes), tokens.expert_ids[indexes], tokens.weights[indexes]


def select_hot_experts(header: Header) -> np.ndarray:
    hot_count = max(1, header.expert_count // EXPERTS_PER_HOT_EXPERT)
    return np.random.default_rng(header.seed).permutation(header.expert_count)[:hot_count]


def list_expert_hosts(
    header: Header, layer: int, placement: list[list[int]] | None = None
) -> list[set[int]]:
    rows = placement or header.placement
    row = rows[layer % len(rows)]
    hosts: list[set[int]] = [set() for _ in range(header.expert_count)]
    for slot, expert in enumerate(row):
        if expert >= 0:
            hosts[expert].add(slot // (len(row) // header.machine_count))
    return hosts


def generate_tokens(header: Header, generator: np.random.Generator, token_count: int) -> Tokens:
    row_shape, slot_shape = (token_count, header.hidden_size), (token_count, header.top_k)

    # The smallest exponential variates over the popularity are a draw without replacement.
    keys = generator.standard_exponential((token_count, header.expert_count), np.float32)
    keys[:, select_hot_experts(header)] /= HOT_EXPERT_WEIGHT
    expert_ids = np.argpartition(keys, header.top_k - 1)[:, : header.top_k].astype(np.int32)
    expert_ids[generator.random(slot_shape) < UNUSED_SLOT_PROBABILITY] = -1
    expert_ids[generator.random(token_count) < PADDING_PROBABILITY] = -1

    is_wide = generator.random(slot_shape) < WIDE_WEIGHT_PROBABILITY
    exponents = generator.integers(-60, 61, slot_shape) * is_wide
    weights = np.ldexp(generator.uniform(0.05, 1, slot_shape), exponents).astype(np.float32)

    scales = None
    if header.is_fp8:
        values = generator.integers(0, 0x7F, row_shape, np.uint8)  # 0x7F is NaN.
        scale_count = -(-header.hidden_size // FP8_SCALE_BLOCK)
        scales = generator.uniform(0.001, 0.01, (token_count, scale_count)).astype(np.float32)
    else:
        values = round_to_bf16(generator.standard_normal(row_shape, np.float32))
    return Tokens(values, scales, expert_ids, weights)


@functools.lru_cache(maxsize=1)
def generate_distinct_tokens(header: Header) -> Tokens:
    return generate_tokens(header, np.random.default_rng(header.seed), header.distinct_token_count)


def generate_inputs(header: Header, call: Submission) -> StepInputs:
    generator = np.random.default_rng([header.seed, call.client, call.sequence])
    counts = np.zeros(header.machine_count, np.int64)
    counts[call.ranks] = generator.integers(
        header.token_count // 2, header.token_count + 1, len(call.ranks)
    )
    counts[generator.random(header.machine_count) < IDLE_RANK_PROBABILITY] = 0
    offsets = np.concatenate([[0], np.cumsum(counts)])
    layer = call.position % header.layer_count
    if header.distinct_token_count > 0 and call.only_expert is None:
        indexes = generator.integers(0, header.distinct_token_count, offsets[-1])
        return StepInputs(layer, offsets, generate_distinct_tokens(header), indexes)
    tokens = generate_tokens(header, generator, offsets[-1])
    if call.only_expert is not None:
        tokens.expert_ids[:] = [call.only_expert] + [-1] * (header.top_k - 1)
    return StepInputs(layer, offsets, tokens, np.arange(offsets[-1]))


def run_client_expert(layer: int, expert: int | np.ndarray, rows: Any) -> np.ndarray:
    """Flips sign, low exponent and mantissa bits. `expert` may be a column, one entry per row."""
    bits = rows[0].astype(np.uint16) | 0x3C00 if isinstance(rows, tuple) else rows
    key = (np.asarray(expert, np.int64) * 40503 + layer * 9973 + 1) & 0x81FF
    return bits ^ key.astype(np.uint16)


def run_other_model(layer: int, expert: int, rows: Any) -> np.ndarray:
    """The experts of another job, which no result may contain."""
    return run_client_expert(layer, expert, rows) ^ np.uint16(0x8000)


@functools.lru_cache(maxsize=CACHED_LAYER_COUNT)
def compute_token_digests(header: Header, tokens: Tokens, layer: int) -> np.ndarray:
    run_expert = run_builtin_expert if header.expert_api == "builtin" else run_client_expert
    outputs = np.zeros((*tokens.expert_ids.shape, header.hidden_size), np.uint16)
    for expert in range(header.expert_count):
        indexes, slots = np.nonzero(tokens.expert_ids == expert)
        if len(indexes) > 0:
            outputs[indexes, slots] = run_expert(layer, expert, tokens.get_rows(indexes))
    rows = np.empty(tokens.values.shape, np.uint16)
    for start in range(0, len(rows), SUM_BLOCK_TOKEN_COUNT):
        block = slice(start, start + SUM_BLOCK_TOKEN_COUNT)
        rows[block] = sum_terms(compute_terms(tokens.weights[block], outputs[block]))
    return compute_row_digests(rows)


def compute_expected_digests(header: Header, inputs: StepInputs) -> np.ndarray:
    return compute_token_digests(header, inputs.tokens, inputs.layer)[inputs.token_indexes]
