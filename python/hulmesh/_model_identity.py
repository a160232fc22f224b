"""Identifies the weights of experts by their digests, and a model by all of them."""

import hashlib
import json
from typing import TypeAlias

import torch

from hulmesh.errors import Error

ExpertKey: TypeAlias = tuple[int, int]  # The MoE layer and the expert.
# By the names of the layer's parameters, without their first axis.
ExpertWeights: TypeAlias = dict[str, torch.Tensor]
Digests: TypeAlias = dict[ExpertKey, str]  # Hexadecimal SHA-256 values.

HASHING_THREAD_COUNT = 8  # Each has one expert in memory.


def format_key(key: ExpertKey) -> str:
    return f"expert {key[1]} of MoE layer {key[0]}"


def compute_digest(weights: ExpertWeights) -> str:
    digest = hashlib.sha256()
    for name, tensor in sorted(weights.items()):
        digest.update(f"{name} {tensor.dtype} {list(tensor.shape)}".encode())
        digest.update(tensor.cpu().contiguous().view(-1).view(torch.uint8).numpy())
    return digest.hexdigest()


def hash_manifest(model_id: str, digests: Digests) -> str:
    return hashlib.sha256(json.dumps([model_id, sorted(digests.items())]).encode()).hexdigest()[:16]


def verify_digest(key: ExpertKey, weights: ExpertWeights, expected: str) -> None:
    if (actual := compute_digest(weights)) != expected:
        raise Error(f"the file of {format_key(key)} has digest={actual}; expected {expected}")


def derive_model_id(model_type: str, digests: Digests, function_description: str = "") -> str:
    """`function_description` names whatever else determines the experts' outputs."""
    return f"{model_type}-{hash_manifest(function_description, digests)}"
