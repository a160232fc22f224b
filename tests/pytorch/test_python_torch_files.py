"""Load dumps and placements in the files of `torch.save`."""

import collections
import json
import os
import zipfile

import numpy as np
import pytest

from torch_support import torch

MAP_KEY = "physical_to_logical_map"
PLACE_FLAGS = ["--torus", "3x3x2", "--top-k", 2, "--slots", 18, "--sweeps", 5, "-o", "out.json"]


def make_dump(dtype=torch.int32):
    """Returns a dump of 2 dense and 3 MoE layers, whose hot experts show only in the steps' sum."""
    counts = torch.zeros((4, 5, 12), dtype=dtype)
    counts[:, 2:] = 2
    counts[3, [2, 3, 4], [4, 5, 6]] = 60
    return {"rank": 0, "logical_count": counts, "average_utilization_rate_over_window": None}


def load_rows(path):
    return np.array(json.loads(path.read_text())[MAP_KEY])


@pytest.mark.parametrize("dtype", [torch.int32, torch.int64, torch.uint8, torch.float32])
def test_dump_with_dense_layers_gives_replicas_to_hot_experts(run_hulmesh, tmp_path, dtype):
    torch.save(make_dump(dtype), tmp_path / "dump.pt")
    process = run_hulmesh("place", "--counts", "dump.pt", "--layers", 3, *PLACE_FLAGS, cwd=tmp_path)
    assert "dense layers, which have no load: 0, 1." in process.stdout
    assert [np.bincount(row).argmax() for row in load_rows(tmp_path / "out.json")] == [4, 5, 6]


@pytest.mark.parametrize(
    "wrap",
    [
        lambda rows: rows,
        lambda rows: {MAP_KEY: rows.tolist()},
        lambda rows: {"other": [rows + 1, 0.5, 2**40, True, np.float32(1)], MAP_KEY: rows},
        lambda rows: collections.OrderedDict(
            {**{str(key): key for key in range(300)}, MAP_KEY: rows}
        ),
    ],
    ids=["tensor", "lists", "other_values", "long_memo"],
)
def test_placement_in_a_strided_view_is_read(run_hulmesh, tmp_path, wrap):
    rows = torch.stack([torch.arange(8).roll(shift) for shift in range(5)], dim=1).T[1::2]
    torch.save(wrap(rows), tmp_path / "map.pt")
    run_hulmesh("import", "placement", "map.pt", "--torus", "2x2x2", "-o", "out.json", cwd=tmp_path)
    np.testing.assert_array_equal(load_rows(tmp_path / "out.json"), rows.numpy())


class DirectoryCreator:
    def __reduce__(self):
        return os.mkdir, ("created",)


@pytest.mark.parametrize(
    ("value", "options", "expected_message"),
    [
        ({"logical_count": torch.zeros(4, 5, 12)}, {}, "all counts are 0"),
        ({"logical_count": torch.zeros(0, 5, 12)}, {}, "has no counts"),
        ({"logical_count": DirectoryCreator()}, {}, "an object of posix.mkdir"),
        ({"records": [{"rank": 0}]}, {}, "recorder-mode stat"),
        ({MAP_KEY: torch.arange(8)}, {}, "is a placement"),
        (make_dump(torch.bfloat16), {}, "a tensor of torch.BFloat16Storage"),
        (make_dump(), {"pickle_protocol": 4}, "default pickle_protocol"),
        (make_dump(), {"_use_new_zipfile_serialization": False}, "before PyTorch 1.6"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_unusable_dump_names_the_cause(run_hulmesh, tmp_path, value, options, expected_message):
    torch.save(value, tmp_path / "dump.pt", **options)
    process = run_hulmesh("place", "--counts", "dump.pt", *PLACE_FLAGS, cwd=tmp_path, check=False)
    assert process.returncode == 1
    assert expected_message in process.stderr
    assert os.listdir(tmp_path) == ["dump.pt"]


@pytest.mark.parametrize("entry_name", ["dump/data.pkl", "dump/data/0"])
def test_truncated_entry_is_rejected(run_hulmesh, tmp_path, entry_name):
    torch.save(make_dump(), tmp_path / "dump.pt")
    with zipfile.ZipFile(tmp_path / "dump.pt") as archive:
        entries = {name: archive.read(name) for name in archive.namelist()}
    for size in range(0, len(entries[entry_name]), 23):
        with zipfile.ZipFile(tmp_path / "cut.pt", "w") as archive:
            for name, content in entries.items():
                archive.writestr(name, content[:size] if name == entry_name else content)
        process = run_hulmesh("plan", "--counts", "cut.pt", cwd=tmp_path, check=False)
        assert process.returncode == 1
        assert "truncated or invalid" in process.stderr
