"""Prints the directory that, in PYTHONPATH, makes `import deep_ep` import this package."""

from pathlib import Path

print(Path(__file__).parent.parent / "aliases")
