"""An installation and the Debian package run the main job outside the checkout."""

import os
import re
import subprocess
import sys
from pathlib import Path

import pytest

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BUILD_DIRECTORY = SOURCE_DIRECTORY / "build"


def run_command(*command, **options):
    return subprocess.run(command, check=True, stdout=subprocess.PIPE, text=True, **options).stdout


def install_with_cmake(directory):
    run_command("cmake", "--install", BUILD_DIRECTORY, "--prefix", directory / "usr")


def extract_debian_package(directory):
    run_command("cpack", "--config", BUILD_DIRECTORY / "CPackConfig.cmake", "-B", directory)
    (package,) = directory.glob("*.deb")
    dependencies = run_command("dpkg-deb", "--field", package, "Depends")
    assert "etcd-server" in dependencies and "libfmt9" in dependencies
    minor = sys.version_info.minor
    assert f"python3 (>= 3.{minor}), python3 (<< 3.{minor + 1})" in dependencies
    run_command("dpkg-deb", "--extract", package, directory)


@pytest.mark.parametrize("install", [install_with_cmake, extract_debian_package])
def test_installed_program_library_and_python_package_work(install, tmp_path, start_cluster):
    install(tmp_path)
    prefix = tmp_path / "usr"
    examples = prefix / "share/doc/hulmesh/examples"
    assert (prefix / "share/doc/hulmesh/deploy/systemd/hulmesh-node@.service").is_file()
    for name in ("README.md", "CHANGELOG.md", "notices/libjs-chart.js.txt"):
        assert (prefix / "share/doc/hulmesh" / name).is_file()
    options = {
        "cwd": tmp_path,
        "env": os.environ | {"PYTHONPATH": str(prefix / "lib/python3/dist-packages")},
    }
    run_command(
        prefix / "bin/hulmesh", "bench", "--torus=2x2x2", "--tokens=8", "--steps=2", **options
    )
    output = run_command(sys.executable, examples / "quick_start.py", **options)
    assert "100 tokens equal the reference" in output

    build = tmp_path / "example"
    run_command(
        "cmake", "-GNinja", "-S", examples / "cpp", "-B", build, f"-DCMAKE_PREFIX_PATH={prefix}"
    )
    run_command("cmake", "--build", build)
    state_directory = start_cluster("--torus=2x2x2", "--top-k=2", "--expert-mode=client")
    assert run_command(build / "exchange_example", state_directory).endswith(" = 8\n")


def test_library_links_through_pkg_config_and_exports_only_its_api(tmp_path):
    install_with_cmake(tmp_path)
    (package_file,) = tmp_path.rglob("hulmesh.pc")
    library_directory = package_file.parent.parent
    source = tmp_path / "version.cc"
    source.write_text(
        """
        #include <hulmesh/client.h>
        #include <cstdio>
        int main() {
          try {
            hulmesh::Client client("no_cluster");
          } catch (const hulmesh::InvalidArgument&) {
            std::printf("%d.%d.%d\\n", HULMESH_VERSION_MAJOR, HULMESH_VERSION_MINOR,
                        HULMESH_VERSION_PATCH);
          }
        }
        """
    )
    flags = run_command("pkg-config", "--cflags", "--libs", package_file).split()
    run_command(
        "c++", "-std=c++20", source, *flags, f"-Wl,-rpath,{library_directory}", cwd=tmp_path
    )
    version = run_command(tmp_path / "a.out", cwd=tmp_path)
    assert version == run_command("pkg-config", "--modversion", package_file)

    headers = "".join(path.read_text() for path in (tmp_path / "usr/include/hulmesh").iterdir())
    symbols = run_command(
        "nm", "--dynamic", "--defined-only", "--demangle", "--just-symbols",
        library_directory / "libhulmesh.so",
    )  # fmt: skip
    for symbol in symbols.splitlines():
        match = re.match(r"(?:typeinfo for )?hulmesh::(\w+)", symbol)
        assert match and re.search(rf"\n(class|struct) {match[1]} [:{{]", headers), symbol


def test_build_script_builds_every_installed_target():
    rules = (SOURCE_DIRECTORY / "packaging/CMakeLists.txt").read_text()
    installed_targets = set(re.findall(r"install\(TARGETS (\w+)", rules))
    (command,) = re.findall(r"run_build build .*", (SOURCE_DIRECTORY / "scripts/build").read_text())
    assert installed_targets and installed_targets <= set(command.split())
