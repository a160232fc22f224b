"""The examples and the documented commands of the first release run with the current build."""

import json
import subprocess

import numpy as np
import pytest

from manual_support import (
    SOURCE_DIRECTORY,
    assert_flags_exist,
    list_blocks,
    list_hulmesh_commands,
    read_released_file,
)
from python_support import run_script

PAGES_WITH_COMMANDS = (
    "benchmarking",
    "import",
    "monitoring",
    "operations",
    "placement",
    "simulator",
)
OTHER_PAGES = ("deep-ep", "guarantees", "multi-host", "performance", "python", "storage")
SMALL_TORUS = "4x4x4"
# The flags that shrink a command, unless it has one of the others.
SIZE_FLAGS = {
    f"--torus={SMALL_TORUS}": ({"bench", "plan", "place"}, {"--torus", "--state-dir"}),
    "--tokens=4": ({"bench", "plan", "simulate"}, {"--trace", "--campaign"}),
    "--sweeps=1": ({"place"}, set()),
    "--optimize=0": ({"bench", "plan"}, set()),
}


def shrink_command(arguments, state_directory):
    replacements = {
        "8x8x8": SMALL_TORUS,
        "0-9999": "0-1",
        "0-19": "0",
        "/tmp/mesh": state_directory,
    }
    flags = [
        flag
        for flag, (commands, excluding_flags) in SIZE_FLAGS.items()
        if arguments[0] in commands and excluding_flags.isdisjoint(arguments)
    ]
    return [replacements.get(argument, argument) for argument in arguments] + flags


def write_input_files(directory):
    random = np.random.default_rng(0)
    for name in ("trace.npy", "other.npy"):
        np.save(directory / name, random.random((58, 64, 2, 256)).argsort()[..., :8])
    routes = random.random((128, 58, 256)).argsort()[..., :8].tolist()
    (directory / "responses.jsonl").write_text(
        json.dumps({"choices": [{"routed_experts": routes}]})
    )
    rows = {"physical_to_logical_map": [list(range(256))] * 61}
    (directory / "sglang.json").write_text(json.dumps(rows))


@pytest.mark.parametrize("page", PAGES_WITH_COMMANDS + OTHER_PAGES)
def test_documented_flags_exist(page, run_hulmesh):
    assert_flags_exist(run_hulmesh, read_released_file(f"docs/{page}.md"))


@pytest.mark.parametrize("page", PAGES_WITH_COMMANDS)
def test_documented_commands_run_on_small_torus(page, run_hulmesh, start_cluster, tmp_path):
    blocks = list_blocks(read_released_file(f"docs/{page}.md"))
    commands = list_hulmesh_commands("".join(block.text for block in blocks))
    commands = [arguments for arguments in commands if "--host-file" not in arguments]
    assert commands
    write_input_files(tmp_path)
    state_directory = None
    if page in ("operations", "placement"):
        state_directory = start_cluster(f"--torus={SMALL_TORUS}", "--layers=58")
    for arguments in commands:
        run_hulmesh(*shrink_command(arguments, state_directory), cwd=tmp_path)


def test_python_examples_run(start_cluster):
    assert "equal the reference" in run_script(read_released_file("examples/quick_start.py")).stdout
    run_script(list_blocks(read_released_file("docs/python.md"))[0].text, check=True)
    script = read_released_file("README.md").split("<<'EOF'\n")[1].split("EOF\n")[0]
    state_directory = start_cluster("--torus=2x2x2", "--experts=32", "--top-k=4", "--hidden=256")
    assert run_script(script.replace("/tmp/mesh", str(state_directory))).stdout == "(100, 256)\n"


def test_cpp_example_compiles_and_runs(start_cluster, tmp_path):
    [library] = (SOURCE_DIRECTORY / "build").glob("*/libhulmesh.so")
    source = read_released_file("examples/cpp/exchange_example.cc")
    command = ["c++", "-std=c++20", f"-I{SOURCE_DIRECTORY}/include", "-xc++", "-", "-xnone"]
    command += [library, f"-Wl,-rpath,{library.parent}"]
    subprocess.run(command, input=source, text=True, check=True, cwd=tmp_path)
    state_directory = start_cluster("--torus=2x2x2", "--top-k=2", "--expert-mode=client")
    output = subprocess.check_output([tmp_path / "a.out", state_directory], text=True)
    assert output.endswith(" = 8\n")
