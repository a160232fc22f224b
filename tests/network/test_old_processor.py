"""The program on an emulated processor with only the x86-64 baseline."""

import os
import resource
import shutil
import subprocess

import pytest


def test_program_has_no_illegal_instruction_without_popcnt(hulmesh_path):
    emulator = shutil.which("qemu-x86_64") or shutil.which("qemu-x86_64-static")
    if not emulator or os.uname().machine != "x86_64":
        pytest.skip("needs qemu-x86_64 and an x86-64 build")
    # The simulator runs the code of a node.
    process = subprocess.run(
        [emulator, "-cpu", "qemu64", hulmesh_path, "simulate", "--campaign=0", "--torus=2x1x1"],
        preexec_fn=lambda: resource.setrlimit(resource.RLIMIT_CORE, (0, 0)),
        timeout=120,
    )
    assert process.returncode == 0
