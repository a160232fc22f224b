"""Generates tokens with a Transformers MoE model whose experts are spread over the processes.

Run it with `torchrun --nproc-per-node 4 examples/transformers_generate.py [CHECKPOINT]`. Without
the directory of a checkpoint, it uses a small Qwen3-MoE model with random weights.
"""

import os
import sys

import torch
from transformers import AutoConfig, AutoModelForCausalLM

from hulmesh.transformers import parallelize


def create_model() -> torch.nn.Module:
    """Returns the same model in every process."""
    torch.manual_seed(0)
    sizes = {"vocab_size": 1000, "hidden_size": 256, "moe_intermediate_size": 64}
    config = AutoConfig.for_model("qwen3_moe", num_hidden_layers=4, num_experts=32, **sizes)
    return AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).eval()


model = parallelize(sys.argv[1] if len(sys.argv) > 1 else create_model())
rank = int(os.environ.get("RANK", 0))
tokens = model.generate(torch.tensor([[1, 2, 3 + rank]]), max_new_tokens=4 + 4 * rank)
print(f"rank {rank} generated {tokens[0, 3:].tolist()}")
