"""Runs the routed experts of a Transformers model on a cluster. See docs/transformers.md."""

from hulmesh.transformers._expert_parallelism import ExpertParallelism
from hulmesh.transformers.parallel_model import parallelize

__all__ = ["ExpertParallelism", "parallelize"]
