"""Runs the routed experts of a Transformers model on a cluster. See docs/transformers.md."""

from hulmesh.transformers.parallel_model import ExpertParallelism, parallelize

__all__ = ["ExpertParallelism", "parallelize"]
