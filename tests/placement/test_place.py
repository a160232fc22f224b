"""Runs `hulmesh place` on files and on a real cluster."""

import json

import numpy as np
import pytest

import hulmesh
from hulmesh import reference

SMALL_MODEL = ["--torus", "4x4x4", "--experts", 32, "--top-k", 4, "--layers", 2]


def load_rows(path):
    return np.array(json.loads(path.read_text())["physical_to_logical_map"])


def measure_placement_gain(run_hulmesh, tmp_path, seed):
    """Returns the links a token with the computed placement over those with `balanced`."""

    def plan_steps(*flags):
        workload = ["--workload", "balanced", "--seed", seed, "--optimize", 0]
        run_hulmesh("plan", *SMALL_MODEL, *workload, *flags, cwd=tmp_path)

    def measure_last_step(*flags):
        plan_steps("--steps", 8, "--json", "report.json", *flags)
        return json.loads((tmp_path / "report.json").read_text())["steps"][-1]

    plan_steps("--steps", 2, "--save-trace", "trace.npy")
    flags = ["--trace", "trace.npy", "--slots", 128, "--sweeps", 40, "--output", "placement.json"]
    run_hulmesh("place", *SMALL_MODEL, *flags, cwd=tmp_path)
    assert load_rows(tmp_path / "placement.json").shape == (2, 128)
    balanced, placed = measure_last_step(), measure_last_step("--placement", "placement.json")
    assert placed["busiest_link_bytes"] < 0.97 * balanced["busiest_link_bytes"]
    return placed["links_per_token"] / balanced["links_per_token"]


def test_placement_from_trace_beats_balanced_on_unseen_steps(run_hulmesh, tmp_path):
    ratios = [measure_placement_gain(run_hulmesh, tmp_path, seed) for seed in range(1, 5)]
    assert np.mean(ratios) < 0.91, ratios


@pytest.mark.parametrize("dtype", ["<i8", "<f4", ">f8"])
def test_counts_file_sets_experts_and_layers(run_hulmesh, tmp_path, dtype):
    counts = np.ones((3, 12), dtype)
    counts[[0, 1, 2], [4, 5, 6]] = 6
    np.save(tmp_path / "counts.npy", np.asfortranarray(counts))
    flags = "--counts counts.npy --torus 3x3x2 --top-k 2 --slots 18 -o placement.json"
    run_hulmesh("place", *flags.split(), cwd=tmp_path)
    replica_counts = [np.bincount(row) for row in load_rows(tmp_path / "placement.json")]
    assert np.argmax(replica_counts, axis=1).tolist() == [4, 5, 6]
    assert np.min(replica_counts) == 1


@pytest.mark.parametrize(
    ("content", "message"),
    [
        (b"0,1,2,3,4,5,6,7\n9,9,9,9,9,9,9,9\n", "counts:1: the line holds the column indexes"),
        (b"1,2,3,4,5,6,7,8\n9,9,9,9,9,9,9,9\n", "counts:1: the line holds the column indexes"),
        (b"0\n" + b"9\n" * 8, "counts:1: the 0 above 8 counts may be the column's index"),
        (b"0\n" + b"9\n" * 12, "counts:1: the 0 above 12 counts may be the column's index"),
        (b"0,1,2,3\n9,9,9,9\n", "counts:1: the line holds the column indexes"),
        (b"0,9,9,9,9\n1,9,9,9,9\n", "column 1 holds consecutive numbers"),
        (b"3,0,90\n3,5,70\n3,2,20\n4,7,90\n", "add the header layer_id,expert_id,count"),
        (b"0,90\n5,70\n2,20\n", "add the header expert_id,count"),
        (b"[[3,0,90],[3,5,70],[3,2,20],[4,7,90]]", "add the header layer_id,expert_id,count"),
        (b"[[0,90],[1,70],[2,20]]", "add the header expert_id,count"),
        (b",0,1,2,3\n1,9,9,9,9\n0,9,9,9,9\n", "counts:3: the first column is not an increasing"),
        (b",0,1,2,3\n0,,9,9,9\n1,,9,9,9\n", "counts:2: column 1 is empty"),
        (b",0,1,2,3\n0,9,9,9,\n1,9,9,9,\n", "counts:2: the last cells are empty"),
        (b"layer_id,expert_id,count\n", "has no counts"),
        (b"layer_id,expert_id,count\n3,0,5\n3,1,\n", "counts:3: the line has 2 cells"),
        (b'layer_id,expert_id,count\n3,0,"1,200"\n', "counts:2: the line has 4 cells"),
        (b"layer_id;expert_id;count\n3;0;1.200\n3;1;50\n", "the point in '1.200' may separate"),
        (b"layer_id,expert_id,count\n3,0.5,7\n", "counts:2: expert_id='0.5' is not an integer"),
        (b"layer_id,expert_id,count\n1e9,0,7\n", "counts:2: layer_id='1e9' is not an integer"),
        (b"layer_id,expert_id,count\n3,0,-7\n", "counts:2: count='-7' is not a number"),
        (b"block,expert_id,count\n3,0,7\n", "no column is named layer_id"),
        (b"9,8,7,6,\n5,9,9,9,\n", "counts:1: the last cells are empty"),
        (b"9;8;7;6;;\r\n5;9;9;9;;\r\n", "counts:1: the last cells are empty"),
        (b"9\t8\t7\t6\t\n5\t9\t9\t9\t\n", "counts:1: the last cells are empty"),
        (b"PK\x03\x04", "numpy.save"),
        (b"", "has no counts"),
        (b"0,0,0\n0,0,0\n", "all counts are 0"),
        (b"5,6,7\n0,0,0\n5,6,7\n", "dense or unrecorded layers"),
        (b"0,50\n1,70\n2,20\n3,90\n", "column 1 holds consecutive numbers"),
        (b"3,0,50\n3,1,70\n3,2,20\n3,3,90\n", "column 2 holds consecutive numbers"),
        (b"1,234\n12,500\n7,100\n", "counts:1: a comma may separate"),
        (b"1,034,2,500\n", "counts:1: a comma may separate"),
        (b"1,5\t2,25\n", "counts:1: a comma may separate"),
        (b"900\t10\t\t41\n", "counts:1: a cell between tabs is empty"),
        (b"\t10\t37\t41\n", "counts:1: a cell between tabs is empty"),
        (b"900\r\n10\r\n\r\n41\r\n55\r\n", "counts:3: the line may be a row of empty cells"),
        (b"\n10\n37\n41\n", "counts:1: the line may be a row of empty cells"),
        (b"9,10\n,\n37,41\n", "counts:2: the line may be a row of empty cells"),
        (b",,\n9,10,5\n37,41,5\n", "counts:1: the line may be a row of empty cells"),
        (b"50,700,9,,\n", "counts:1: the last cells are empty"),
        (b"900\n######\n41\n", "counts:2: the line may be a row of empty cells"),
        (b"900,######,41\n", "counts:1: a cell holds the spreadsheet error ######"),
        (b"5, 6, ####, 8\n", "counts:1: a cell holds the spreadsheet error ####"),
        (b"5,6,##,8\n", "counts:1: a cell holds the spreadsheet error ##"),
        (b"5, 6\n####, ####\n", "counts:2: a cell holds the spreadsheet error ####"),
        (b'"900",######,"41"\n', "counts:1: a cell holds the spreadsheet error ######"),
        (b"900,######,.5\n", "counts:1: a cell holds the spreadsheet error ######"),
        (b"900,10,#SPILL!,41\n", "counts:1: a cell holds the spreadsheet error #SPILL!"),
        (b"900;10;#NV;41\n", "counts:1: a cell holds the spreadsheet error #NV"),
        (b"900\n#ERROR!\n41\n", "counts:2: a cell holds the spreadsheet error #ERROR!"),
        ("900;#\u041d/\u0414;41\n".encode(), "counts:1: a cell holds the spreadsheet error"),
        (b"900;10;2 550;41\n", "counts:1: a space may separate columns or thousands"),
        (b"900\t10\t2 550\t41\n", "counts:1: a space may separate columns or thousands"),
        (b"2 550\n13 100\n", "counts:1: a space may separate columns or thousands"),
        (b"1.200;3.500;10\n", "the point in '1.200' may separate thousands or decimals"),
        (b"10\n1.200\n3.500\n", "the point in '1.200' may separate thousands or decimals"),
        (str([list(range(16)), list(range(16))[::-1]]).encode(), "as a placement has"),
        (b"90,5,40,25\n2,60,20,25\n3,20,10,20\n4,10,20,20\n1,9,9,9\n", "column may be a layer"),
        (b"[[90, 5, 40, 25], [10, 95, 60, 75]]", "column may be a layer"),
        (b"[[90, 61, 70, 85, 33], [10, 41, 28, 16, 17]]", "column may be a layer"),
        (b"layer_id,expert_id,count\n0,1,50\n0,2,70\n", "the ids may start at 1"),
        (b"layer_id,expert_id,count\n0,1,50\n0,3,70\n", "the ids may start at 1"),
        (b"layer_id,expert_id,count\n0,0,50\n0,3,70\n", "higher ones may be absent"),
        (b",1,2,3,4\n0,9,900,9,9\n", "the columns are numbered from 1"),
        (b"[[9,5,1,1],[8,6,1,2],[9,4,2,1],[7,5,1,1],[9,9,1,1]]", "rows have unequal sums"),
        (b"[[[1, 0]], [[0, 1]]]", "has only 0 and 1"),
        (b'{"physical_to_logical_map": [[0, 1]]}', "is a placement"),
        (b'{"loads": [1, 2]}', "no key logical_count"),
    ],
)
def test_invalid_counts_file_names_the_cause(run_hulmesh, tmp_path, content, message):
    (tmp_path / "counts").write_bytes(content)
    process = run_hulmesh("place", "--counts", "counts", "-o", "out", cwd=tmp_path, check=False)
    assert process.returncode != 0
    assert message in process.stderr
    assert not (tmp_path / "out").exists()


RECORDS = [
    (layer, expert, 900 if expert == layer + 2 else 10 + expert)
    for layer in (3, 4)
    for expert in (0, 5, 2, 7, 1, 6, 3, 4)
]


HOT_DIAGONAL = np.diag([900] * 8)[[*range(8), 0, 1]] + 90


def format_matrix(counts):
    return json.dumps(counts.tolist())


def format_records(header, line_format="{0},{1},{2}\n", records=RECORDS):
    return header + "".join(line_format.format(*record) for record in records)


@pytest.mark.parametrize(
    ("content", "flags", "expert_count", "hot_experts"),
    [
        (format_records("layer_id,expert_id,count\n"), [], 8, [5, 6]),
        (format_records('\ufeff"Count";"Expert";"Layer"\r\n', "{2};{1};{0}\r\n"), [], 8, [5, 6]),
        (format_records("# layer_id,expert_id,count\n", "{0:e},{1:e},{2:e}\n"), [], 8, [5, 6]),
        (format_records("rank,layer_id,expert_id,count\n", "0,{0},{1},{2}\n"), [], 8, [5, 6]),
        (format_records("expert_id,count\n", "{1},{2}\n", RECORDS[:8]), [], 8, [5]),
        ("layer_id,expert_id,count\n0,2,90\n0,-1,999\n0,0,5\n", ["--experts=8"], 8, [2]),
        ("layer_id,expert_id,count\n0,7,1\n0,1,500\n" * 3 + "0,2,600\n", ["--experts=8"], 8, [1]),
        (format_records(",layer_id,expert_id,count\n", "77,{0},{1},{2}\n"), [], 8, [5, 6]),
        (format_records("\texpert_id\tcount\n", "77\t{1}\t{2}\n", RECORDS[:8]), [], 8, [5]),
        (format_records(",0\n", "{1},{2}\n", RECORDS[:8]), [], 8, [5]),
        (",0,1,2,3,4\n0,9,900,9,9,9\n1,9,9,9,900,9\n", [], 5, [1, 3]),
        ('"",0,1,2,3,4\n0,9,900,9,9,9\n1,9,9,9,900,9\n', [], 5, [1, 3]),
        ('"","0","1","2","3","4"\n"0",9,900,9,9,9\n"1",9,9,9,900,9\n', [], 5, [1, 3]),
        ("layer_id;0;1;2;3;4\r\n3;9;900;9;9;9\r\n4;9;9;9;900;9\r\n", [], 5, [1, 3]),
        # The last layer has fewer tokens, so the columns' sums are closer than the extreme rows'.
        (format_matrix(HOT_DIAGONAL // ([[1]] * 9 + [[9]])), [], 8, [*range(8), 0, 1]),
        (
            format_matrix(HOT_DIAGONAL * np.arange(1, 11)[:, None]),
            ["--layers=10"],
            8,
            [*range(8), 0, 1],
        ),
        ("0\n9\n9\n900\n9\n9\n9\n", ["--experts=6"], 6, [2]),
        ("0\n9\n9\n900\n9\n9\n9\n", ["--experts=7"], 7, [3]),
        ("9,900,9,9,9,\n9,9,9,900,9,\n", ["--experts=5"], 5, [1, 3]),
    ],
)
def test_counts_table_gives_most_replicas_to_its_hot_experts(
    run_hulmesh, tmp_path, content, flags, expert_count, hot_experts
):
    (tmp_path / "counts").write_bytes(content.encode())
    command = "place --counts counts --torus 2x2x1 --top-k 1 --slots 12 -o placement.json"
    run_hulmesh(*command.split(), *flags, cwd=tmp_path)
    rows = load_rows(tmp_path / "placement.json")
    replica_counts = [np.bincount(row[row >= 0]) for row in rows]
    assert [len(counts) for counts in replica_counts] == [expert_count] * len(hot_experts)
    assert np.argmax(replica_counts, axis=1).tolist() == hot_experts


@pytest.mark.parametrize(
    ("hot_experts", "flags", "expected_experts", "expected_note"),
    [
        ([None, None, 4, 5], ["--layers", 2], [4, 5], "no load: 0, 1."),
        ([None, None, 4, 5], [], [4, 5], "no load: 0, 1."),
        ([None, 4, None, 5], ["--layers", 2], [4, 5], "no load: 0, 2."),
        ([None, 4, 5, None], ["--layers", 3], [4, 5, None], "rows that have none: 3."),
    ],
)
def test_plan_draws_tokens_from_counts_without_dense_rows(
    run_hulmesh, tmp_path, hot_experts, flags, expected_experts, expected_note
):
    counts = [
        [0 if hot is None else 11 if expert == hot else 1 for expert in range(12)]
        for hot in hot_experts
    ]
    np.savetxt(tmp_path / "counts.csv", counts, delimiter=",")
    command = "plan --counts counts.csv --torus 2x2x2 --top-k 1 --tokens 500 --json report.json"
    flags = [*flags, "--steps", len(expected_experts), "--save-trace", "trace.npy"]
    assert expected_note in run_hulmesh(*command.split(), *flags, cwd=tmp_path).stdout
    steps = np.load(tmp_path / "trace.npy").reshape(len(expected_experts), 4000)
    for ids, hot in zip(steps, expected_experts, strict=True):
        weights = np.array([11 if expert == hot else 1 for expert in range(12)])
        np.testing.assert_allclose(np.bincount(ids) / ids.size, weights / weights.sum(), atol=0.03)
    report = json.loads((tmp_path / "report.json").read_text())
    assert (report["config"]["workload"], report["config"]["tokens"]) == ("counts", 500)


@pytest.mark.parametrize(
    ("flags", "message"),
    [
        ("--workload uniform", "give --output"),
        ("-o out.json", "give --trace, --workload or --counts"),
        ("--counts counts.csv -o counts.csv", "is also an input"),
        ("--counts counts.csv --experts 9 -o out.json", "has 3 experts; expected 9"),
        ("--counts counts.csv --layers 5 -o out.json", "has 2 layers; expected 1 or 5"),
        ("--counts counts.csv --layers 1 -o out.json", "2 rows have load"),
        ("--counts counts.csv --slots 2 -o out.json", "--slots 2 is outside"),
        ("--workload layer_cycle --steps 3 -o out.json", "3 steps do not cover"),
    ],
)
def test_invalid_arguments_are_named_and_write_nothing(run_hulmesh, tmp_path, flags, message):
    (tmp_path / "counts.csv").write_text("1,2,3\n4,5,6\n")
    process = run_hulmesh("place", *flags.split(), cwd=tmp_path, check=False)
    assert process.returncode != 0
    assert message in process.stderr
    assert [path.name for path in tmp_path.iterdir()] == ["counts.csv"]
    assert (tmp_path / "counts.csv").read_text() == "1,2,3\n4,5,6\n"


def test_apply_keeps_results_exact_and_exclude_dead_ends_refusals(
    run_hulmesh, start_cluster, tmp_path
):
    flags = "--torus 2x2x2 --experts 8 --top-k 2 --hidden 64 --allow-faults"
    state_directory = start_cluster(*flags.split())
    x = reference.round_to_bf16(np.random.default_rng(0).standard_normal((4, 64)))
    batch = (x, np.arange(8).reshape(4, 2), np.full((4, 2), 0.5, np.float32))
    expected = reference.run_exchange(*batch)
    place = ["place", "--state-dir", state_directory]
    path = tmp_path / "placement.json"
    path.write_text(json.dumps({"physical_to_logical_map": [list(range(7, -1, -1))]}))

    with hulmesh.connect(state_directory, ranks=[0]) as client:
        run_hulmesh(*place, "--placement", path, "--apply")
        np.testing.assert_array_equal(client.exchange({0: batch})[0].output, expected)

        run_hulmesh("fault", "--state-dir", state_directory, "kill", "--machine", 5)
        refused = client.exchange({0: batch}, allow_refused=True)[0].refused_experts
        assert np.flatnonzero(refused).tolist() == [2]

        for demand_flags in [[], ["--workload", "uniform", "--slots", 14]]:
            run_hulmesh(*place, *demand_flags, "--exclude-dead", "--apply")
            np.testing.assert_array_equal(client.exchange({0: batch})[0].output, expected)
            run_hulmesh(*place, "--output", path)
            assert (load_rows(path).reshape(8, -1)[5] == -1).all()


@pytest.mark.parametrize(
    ("content", "flag", "expert_count", "layer_count"),
    [
        ("0\n" + "9\n" * 8, "--experts=9", 9, 1),
        ("1,2,3,4,5,6,7,8\n90,9,9,9,9,9,9,9\n", "--layers=2", 8, 2),
    ],
)
def test_flag_confirms_counts_that_resemble_a_header(
    run_hulmesh, tmp_path, content, flag, expert_count, layer_count
):
    counts_path, output_path = tmp_path / "counts", tmp_path / "placement.json"
    counts_path.write_text(content)
    flags = ["--torus=2x2x1", "--top-k=2", "--slots=12", flag]
    run_hulmesh("place", *flags, "--counts", counts_path, "-o", output_path)
    rows = json.loads(output_path.read_text())["physical_to_logical_map"]
    assert [set(row) - {-1} for row in rows] == [set(range(expert_count))] * layer_count


def test_deferred_host_gets_no_expert(run_hulmesh, tmp_path):
    lines = ["a 127.0.0.1 z=0", "b 127.0.0.2 z=1", "c 127.0.0.3 z=2 deferred"]
    (tmp_path / "hosts").write_text("\n".join(lines))
    flags = "--torus 2x2x3 --experts 16 --workload uniform --host-file hosts -o placement.json"
    run_hulmesh("place", *flags.split(), cwd=tmp_path)
    slots = load_rows(tmp_path / "placement.json")[0].reshape(12, -1)
    assert (slots[8:] == -1).all() and set(range(16)) <= set(slots[:8].flat)
