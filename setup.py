"""Builds the extension and the program of the wheel with CMake. The rest is in pyproject.toml."""

import importlib.util
import os
import re
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup
from setuptools.command.build_ext import build_ext

SOURCE_DIRECTORY = Path(__file__).resolve().parent
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build-wheel"


def make_system_environment() -> dict[str, str]:
    """Hides an activated conda environment, whose fmt and OpenSSL do not fit Debian's libraries."""
    if (prefix := os.environ.get("CONDA_PREFIX")) is None:
        return dict(os.environ)
    directories = [path for path in os.get_exec_path() if not Path(path).is_relative_to(prefix)]
    variables = {
        name: value
        for name, value in os.environ.items()
        if prefix not in value and "-conda-" not in value  # As in the names of conda's compilers.
    }
    return variables | {"PATH": os.pathsep.join(directories)}


def list_cmake_options() -> list[str]:
    # The directory may have been configured for another interpreter.
    options = ["-UPython_*", "-U_Python_*", "-UPYTHON_*", "-Upybind11_*", "-UPYBIND11_*"]
    options += [f"-DPython_EXECUTABLE={sys.executable}", "-DHULMESH_BUILD_TESTS=OFF"]
    if importlib.util.find_spec("pybind11") is not None:  # Debian's does not support Python 3.13.
        options.append(f"-Dpybind11_DIR={importlib.import_module('pybind11').get_cmake_dir()}")
    return options


class BuildWithCMake(build_ext):
    def build_extension(self, extension: Extension) -> None:
        directory = BUILD_DIRECTORY / "cmake"
        job_count = os.environ.get("HULMESH_JOBS", str(len(os.sched_getaffinity(0))))
        for arguments in (
            ["-S", SOURCE_DIRECTORY, "-B", directory, "-G", "Ninja", *list_cmake_options()],
            ["--build", directory, "-j", job_count, "--target", "hulmesh", "hulmesh_python"],
            ["--install", directory, "--component", "wheel", "--strip", "--prefix", self.build_lib],
        ):
            subprocess.run(["cmake", *arguments], check=True, env=make_system_environment())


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
