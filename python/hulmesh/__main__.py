"""Runs the `hulmesh` program that belongs to this package."""

import os
import sys

from hulmesh.local_cluster import PROGRAM_PATH


def main() -> None:
    # `bench --expert` starts its workers with the interpreter that has this package.
    os.environ.setdefault("HULMESH_PYTHON", sys.executable)
    os.execv(PROGRAM_PATH, [str(PROGRAM_PATH), *sys.argv[1:]])


if __name__ == "__main__":
    main()
