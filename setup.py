"""Builds the extension and the program of the wheel with CMake. The rest is in pyproject.toml."""

import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE_DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build-wheel"


class BuildWithCMake(build_ext):
    def build_extension(self, extension: Extension) -> None:
        directory = BUILD_DIRECTORY / "cmake"
        job_count = os.environ.get("HULMESH_JOBS", str(len(os.sched_getaffinity(0))))
        options = [f"-DPython_EXECUTABLE={sys.executable}", "-DHULMESH_BUILD_TESTS=OFF"]
        for arguments in (
            ["-S", SOURCE_DIRECTORY, "-B", directory, "-G", "Ninja", *options],
            ["--build", directory, "-j", job_count, "--target", "hulmesh", "hulmesh_python"],
            ["--install", directory, "--component", "wheel", "--strip", "--prefix", self.build_lib],
        ):
            subprocess.run(["cmake", *arguments], check=True)


BUILD_DIRECTORY.mkdir(exist_ok=True)
setup(
    version=re.findall(r"hulmesh VERSION (\S+)", Path("CMakeLists.txt").read_text())[0],
    ext_modules=[Extension("hulmesh._native", sources=[])],
    cmdclass={"build_ext": BuildWithCMake},
    options={
        "build": {"build_base": BUILD_DIRECTORY.name},
        "egg_info": {"egg_base": BUILD_DIRECTORY.name},
    },
)
