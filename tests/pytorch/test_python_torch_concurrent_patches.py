"""Threads that begin to train at the same time patch PyTorch once."""

import time

from torch_support import run_thread_ranks, spawn_ranks, torch


def patch_in_threads(rank):
    from hulmesh.transformers import _gradient_decisions as decisions

    replace_body, functions = decisions._replace_body, []

    def replace_body_slowly(function, replacement):
        functions.append(function)
        time.sleep(0.2)
        replace_body(function, replacement)

    decisions._replace_body = replace_body_slowly
    run_thread_ranks(3, lambda *_: decisions._wrap_functions())
    assert functions.count(torch.nn.utils.clip_grad_norm_) == 1


def test_concurrent_threads_patch_gradient_clipping_once():  # CN822
    spawn_ranks(1, patch_in_threads)
