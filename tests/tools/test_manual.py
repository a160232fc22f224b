"""Runs the manual's code blocks, and checks the links and command-line flags of all pages.

A block's info string is its language, followed by `no-run` if it needs root, other hosts or the
reader's files, or by `file=NAME` if the reader saves it.
"""

import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

import hulmesh
from manual_support import BLOCK_PATTERN, SOURCE_DIRECTORY, assert_flags_exist, list_blocks

MANUAL_PAGES = [SOURCE_DIRECTORY / "README.md", *sorted(SOURCE_DIRECTORY.glob("docs/*.md"))]
DESIGN_PAGES = sorted(
    page for name in ("src", "tools") for page in (SOURCE_DIRECTORY / name).rglob("*.md")
)
ALL_PAGES = sorted(
    {
        *MANUAL_PAGES,
        *DESIGN_PAGES,
        *SOURCE_DIRECTORY.glob("*.md"),
        *SOURCE_DIRECTORY.glob("journal/*.md"),
    }
)


def join_runnable_blocks(page, language):
    return "".join(
        block.text for block in list_blocks(page.read_text()) if block[:2] == (language, "")
    )


def get_page_name(page):
    return str(page.relative_to(SOURCE_DIRECTORY))


def list_runnable_pages(language):
    return [page for page in MANUAL_PAGES if join_runnable_blocks(page, language)]


@pytest.fixture
def run_in_reader_directory(hulmesh_path, run_hulmesh):
    """Returns a function that runs a command among a page's files, and returns its output."""
    # pytest's tmp_path can exceed the 107-byte limit of a Unix socket's path.
    with tempfile.TemporaryDirectory(prefix="hulmesh-") as name:
        directory = Path(name)
        (directory / "build").symlink_to(SOURCE_DIRECTORY / "build")
        environment = os.environ | {
            "HULMESH_LAUNCH_ID": "",
            "PATH": f"{hulmesh_path.parent}:{os.environ['PATH']}",
            "PYTHONPATH": str(Path(hulmesh.__file__).parent.parent),
        }

        def run_command(page, *command):
            for block in list_blocks(page.read_text()):
                if block.option.startswith("file="):
                    (directory / block.option.removeprefix("file=")).write_text(block.text)
            # A pipe would stay open while a background process of a failed script runs.
            with tempfile.TemporaryFile("w+") as log:
                options = {"cwd": directory, "env": environment, "stdout": log, "stderr": log}
                exit_code = subprocess.run(command, timeout=600, **options).returncode
                log.seek(0)
                output = log.read()
            assert exit_code == 0, output
            return output

        yield run_command
        for settings_path in directory.glob("*/cluster.json"):
            run_hulmesh("down", "--state-dir", settings_path.parent, check=False)


@pytest.mark.parametrize("page", list_runnable_pages("sh"), ids=get_page_name)
def test_shell_blocks_run_in_order(page, run_in_reader_directory):
    script = join_runnable_blocks(page, "sh")
    output = run_in_reader_directory(page, "bash", "-ex", "-c", script)
    if page.name == "tutorial.md":
        before, after = re.findall(r"^checksum (\d+) lost ranks (.*)", output, re.MULTILINE)
        assert (before, after) == ((after[0], "[]"), (before[0], "[5]"))


@pytest.mark.parametrize("page", list_runnable_pages("python"), ids=get_page_name)
def test_python_blocks_run_in_order(page, run_in_reader_directory):
    run_in_reader_directory(page, sys.executable, "-c", join_runnable_blocks(page, "python"))


def test_cpp_block_compiles():
    [block] = list_blocks((SOURCE_DIRECTORY / "docs/cpp.md").read_text())
    include, statements = block.text.split("\n", 1)
    source = f"""{include}
        void Run(const char* state_directory, std::size_t token_count, std::span<std::uint16_t> x,
                 std::span<const std::int32_t> expert_ids, std::span<const float> weights) {{
        {statements}}}"""
    command = ["c++", "-std=c++20", "-fsyntax-only", f"-I{SOURCE_DIRECTORY}/include", "-xc++", "-"]
    subprocess.run(command, input=source, text=True, check=True)


@pytest.mark.parametrize("page", MANUAL_PAGES + DESIGN_PAGES, ids=get_page_name)
def test_commands_have_only_existing_flags(page, run_hulmesh):
    assert_flags_exist(run_hulmesh, page.read_text())


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", BLOCK_PATTERN.sub("", page.read_text()), re.MULTILINE)
    return [re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings]


def test_links_have_existing_targets():
    broken_links = []
    for page in ALL_PAGES:
        prose = re.sub(r"`[^`]*`", "", BLOCK_PATTERN.sub("", page.read_text()))
        for link in re.findall(r"\]\((?!https?:)([^)]+)\)", prose):
            path, _, anchor = link.partition("#")
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{get_page_name(page)}: {link}")
    assert broken_links == []
