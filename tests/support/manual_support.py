"""Reads code blocks and `hulmesh` commands from the text of a manual's page."""

import re
import shlex
import subprocess
from pathlib import Path
from typing import NamedTuple

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BLOCK_PATTERN = re.compile(r"^```(\w*) ?(.*)\n((?:.*\n)*?)```$", re.MULTILINE)
COMMAND_PATTERN = re.compile(r"(?:^|`|bin/)hulmesh ([a-z][^`#\n]*)", re.MULTILINE)
FIRST_RELEASE_COMMIT = "fbe2bc7"


class CodeBlock(NamedTuple):
    language: str
    option: str
    text: str


def list_blocks(text):
    return [CodeBlock(*groups) for groups in BLOCK_PATTERN.findall(text)]


def list_hulmesh_commands(text):
    """Returns the arguments of each `hulmesh` command in a block or in inline code."""
    return [shlex.split(line) for line in COMMAND_PATTERN.findall(text.replace("\\\n", " "))]


def assert_flags_exist(run_hulmesh, text):
    for arguments in list_hulmesh_commands(text):
        words = [word for word in arguments[:2] if re.fullmatch("[a-z][a-z-]*", word)]
        help_text = run_hulmesh(*words, "--help").stdout
        assert f"Usage: hulmesh {arguments[0]}" in help_text
        flags = {argument for argument in arguments if argument.startswith("--")}
        assert flags <= set(re.findall(r"--[\w-]+", help_text)), arguments


def read_released_file(path):
    """Returns a file of the first release. Skips the test in a copy without that commit."""
    command = ["git", "-C", SOURCE_DIRECTORY, "cat-file"]
    if subprocess.run([*command, "-e", FIRST_RELEASE_COMMIT], capture_output=True).returncode:
        pytest.skip(f"the repository lacks commit {FIRST_RELEASE_COMMIT}")
    return subprocess.check_output([*command, "blob", f"{FIRST_RELEASE_COMMIT}:{path}"], text=True)
