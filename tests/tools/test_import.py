"""`hulmesh import` on files in the formats of serving frameworks."""

import base64
import io
import json
import re
import shlex
import textwrap

import numpy as np
import pytest

EXPERT_COUNT = 256
TOP_K = 4
MAP_KEY = "physical_to_logical_map"


def make_routes(token_count, layer_count, seed=1):
    """Returns [tokens, layers, TOP_K] of distinct experts. The first token uses expert 255."""
    scores = np.random.default_rng(seed).random((token_count, layer_count, EXPERT_COUNT))
    scores[0, :, 255] = -1
    return np.argsort(scores)[..., :TOP_K]


def encode_npy(array):
    buffer = io.BytesIO()
    np.save(buffer, array)
    return buffer.getvalue()


def encode_npz(**arrays):
    buffer = io.BytesIO()
    np.savez_compressed(buffer, **arrays)
    return buffer.getvalue()


def encode_base64(content):
    return base64.b64encode(content).decode()


def encode_json_lines(documents):
    return "".join(json.dumps(document) + "\n" for document in documents).encode()


def make_vllm_response(routes):
    return {"choices": [{"routed_experts": encode_base64(encode_npy(routes.astype(np.uint8)))}]}


def make_sglang_response(routes, **fields):
    content = routes.astype(fields.get("routed_experts_dtype", "int32")).tobytes()
    return {"text": "", "meta_info": {"routed_experts": encode_base64(content), **fields}}


def make_sglang_chat_response(routes):
    usage = {"prompt_tokens": 2, "completion_tokens": len(routes) - 1}
    return {"sglext": make_sglang_response(routes)["meta_info"], "usage": usage}


def extract_routes(trace):
    """Returns the tokens of a trace in order as [tokens, layers, top_k], without the padding."""
    routes = trace.transpose(0, 2, 3, 1, 4).reshape(-1, trace.shape[1], trace.shape[4])
    return routes[(routes >= 0).any(axis=(1, 2))]


@pytest.fixture
def run_import(run_hulmesh, tmp_path):
    """Returns a function that imports `content` and returns the process and the output path."""

    def import_content(kind, content, *flags, check=True):
        input_path, output_path = tmp_path / "input", tmp_path / f"output_{kind}"
        input_path.write_bytes(content)
        process = run_hulmesh("import", kind, input_path, "-o", output_path, *flags, check=check)
        return process, output_path

    return import_content


CAPTURE_ENCODERS = {
    "vllm": lambda routes: json.dumps(make_vllm_response(routes), indent=2).encode(),
    "vllm_json_lines": lambda routes: encode_json_lines(
        make_vllm_response(part) for part in np.array_split(routes, 3)
    ),
    "vllm_batch_with_bom_and_crlf": lambda routes: (
        b"\xef\xbb\xbf"
        + encode_json_lines(
            {"response": {"body": make_vllm_response(part)}} for part in np.array_split(routes, 2)
        ).replace(b"\n", b"\r\n\r\n")
    ),
    "vllm_lists": lambda routes: json.dumps(
        {
            "choices": [{"routed_experts": routes[30:].tolist()}],
            "prompt_routed_experts": routes[:30].tolist(),
        }
    ).encode(),
    "npy": lambda routes: encode_npy(np.asfortranarray(routes.astype(">u2"))),
    "npz": lambda routes: encode_npz(
        expert_count=256, model="name", first=routes[:60], weights=routes / 2, second=routes[60:]
    ),
    "npz_by_layer": lambda routes: encode_npz(
        **{f"layer{9 + layer}_ids": routes[:, layer] for layer in (2, 0, 1)}
    ),
    "hook_with_row_per_line": lambda routes: encode_json_lines(
        [{"type": "meta", "layers_logged": [0, 4, 8]}]
        + [
            {"layer": 4 * layer, "topk_ids": row}
            for batch in np.array_split(routes, 4)
            for layer in range(3)
            for row in batch[:, layer].tolist()
        ]
    ),
    "hook_with_token_per_line": lambda routes: encode_json_lines(
        {"tok": index, "layers": token} for index, token in enumerate(routes.tolist())
    ),
    "lists_by_layer": lambda routes: json.dumps(
        {9 + layer: routes[:, layer].tolist() for layer in range(3)}
    ).encode(),
    "sglang": lambda routes: json.dumps(
        [make_sglang_response(routes, prompt_tokens=30, completion_tokens=len(routes) - 29)]
    ).encode(),
    "sglang_chat": lambda routes: json.dumps(make_sglang_chat_response(routes)).encode(),
    "sglang_uint8": lambda routes: json.dumps(
        make_sglang_response(routes, routed_experts_dtype="uint8")
    ).encode(),
}


@pytest.mark.parametrize("capture_format", CAPTURE_ENCODERS)
def test_trace_contains_each_captured_token_once(run_import, capture_format):
    routes = make_routes(token_count=101, layer_count=3)
    _, trace_path = run_import(
        "trace",
        CAPTURE_ENCODERS[capture_format](routes),
        *("--torus", "2x2x2", "--tokens", 5, "--model-layers", 3, "--top-k", TOP_K),
    )
    trace = np.load(trace_path)
    assert trace.shape == (3, 3, 8, 5, TOP_K)
    np.testing.assert_array_equal(extract_routes(trace), routes)


def test_zero_rows_are_reported_and_add_no_load_to_expert_zero(run_import, run_hulmesh):
    routes = make_routes(token_count=64, layer_count=5)
    routes[:, :2] = 0
    routes[7, 3] = 0
    process, trace_path = run_import(
        "trace",
        json.dumps(make_sglang_response(routes)).encode(),
        *("--torus", "2x2x2", "--model-layers", 5, "--top-k", TOP_K),
    )
    assert "dense layers, in which no token has a route: 0, 1." in process.stdout
    assert "1 of 192 rows" in process.stdout
    routes[7, 3] = -1
    np.testing.assert_array_equal(extract_routes(np.load(trace_path)), routes[:, 2:])
    run_hulmesh("plan", *shlex.split(process.stdout.split("with:")[1]))


@pytest.mark.parametrize(
    ("token_count", "flags", "expected_note"),
    [(200, [], "as [layers, tokens, top_k]"), (20, ["--first-axis", "layers"], "20 tokens of 3")],
)
def test_array_with_layers_first_is_transposed(run_import, token_count, flags, expected_note):
    routes = make_routes(token_count, layer_count=3)
    process, trace_path = run_import("trace", encode_npy(routes.swapaxes(0, 1)), *flags)
    assert expected_note in process.stdout
    np.testing.assert_array_equal(extract_routes(np.load(trace_path)), routes)


def import_arrays(run_hulmesh, directory, name_pattern, arrays):
    """Imports one file for each array, and returns the output and the trace's routes."""
    paths = [directory / name_pattern.format(index) for index in range(len(arrays))]
    for path, array in zip(paths, arrays, strict=True):
        path.parent.mkdir(exist_ok=True)
        np.save(path, array)
    process = run_hulmesh("import", "trace", *paths, "--torus=2x2x1", "-o", directory / "trace.npy")
    return process.stdout, extract_routes(np.load(directory / "trace.npy"))


@pytest.mark.parametrize(
    "name_pattern",
    ["{}.npy", "layer{}/ids.npy", "layer{}/7.npy", "layer_idx_{}.npy", "4layers_16e_layer{}.npy"],
)
def test_files_that_are_named_after_layers_stay_apart(run_hulmesh, tmp_path, name_pattern):
    routes = make_routes(token_count=20, layer_count=4)
    output, imported = import_arrays(run_hulmesh, tmp_path, name_pattern, routes.swapaxes(0, 1))
    np.testing.assert_array_equal(imported, routes)
    assert ("Read file names that are numbers as layers" in output) == (name_pattern == "{}.npy")
    assert "Joined" not in output


def test_archives_that_are_named_after_layers_stay_apart(run_hulmesh, tmp_path):
    routes = make_routes(token_count=20, layer_count=3)
    paths = [tmp_path / f"layer{layer}.npz" for layer in range(3)]
    for layer, path in enumerate(paths):
        np.savez_compressed(path, topk_ids=routes[:, layer])
    run_hulmesh("import", "trace", *paths, "--torus=2x1x1", "--output", tmp_path / "trace.npy")
    np.testing.assert_array_equal(extract_routes(np.load(tmp_path / "trace.npy")), routes)


def test_joining_files_into_one_layer_is_reported(run_hulmesh, tmp_path):
    routes = make_routes(token_count=20, layer_count=1)
    output, imported = import_arrays(run_hulmesh, tmp_path, "ids{}.npy", np.split(routes[:, 0], 2))
    np.testing.assert_array_equal(imported, routes)
    assert "Joined several files of [tokens, top_k] into one layer" in output


def test_ambiguous_axis_order_is_reported(run_import):
    process, _ = run_import("trace", encode_npy(make_routes(48, 100)))
    assert "--first-axis layers" in process.stdout


def test_array_option_selects_arrays_of_npz_file(run_import):
    routes = make_routes(token_count=20, layer_count=1)
    content = encode_npz(resident=np.ones((20, 32), int), demand=routes[:, 0])
    assert "--array PATTERN" in run_import("trace", content, check=False)[0].stderr
    _, trace_path = run_import("trace", content, "--array", "dem*")
    np.testing.assert_array_equal(extract_routes(np.load(trace_path)), routes)


def test_replay_options_have_topology_and_expert_count(run_import):
    routes = make_routes(token_count=200, layer_count=2) % 60
    process, _ = run_import("trace", encode_npy(routes), "--topology", "mesh:2x2x2")
    assert "--topology mesh:2x2x2 --experts 60" in process.stdout
    assert "Warning" not in process.stdout


def test_warm_up_is_reported_and_can_be_skipped(run_import):
    routes = make_routes(token_count=200, layer_count=2)
    routes[:130] = routes[0]
    routes[5] = routes[5, :, ::-1]
    process, _ = run_import("trace", encode_npy(routes))
    assert "260 of 400 rows" in process.stdout
    assert "--skip-tokens 130" in process.stdout
    _, trace_path = run_import("trace", encode_npy(routes), "--skip-tokens", 130)
    np.testing.assert_array_equal(extract_routes(np.load(trace_path)), routes[130:])


def test_zero_is_an_expert_when_top_k_is_one(run_import):
    routes = np.arange(16).reshape(16, 1, 1) % 4
    _, trace_path = run_import("trace", encode_npy(routes), "--torus", "2x2x2")
    np.testing.assert_array_equal(extract_routes(np.load(trace_path)), routes)


SGLANG_CAPTURE = json.dumps(
    make_sglang_response(make_routes(3, 61), prompt_tokens=2, completion_tokens=2)
).encode()
YAML_HEADER = b"num_slots: 2\ninitial_global_assignments:\n"
SGLANG_CHAT_CAPTURE = json.dumps(make_sglang_chat_response(make_routes(3, 61))).encode()


@pytest.mark.parametrize(
    ("kind", "content", "flags", "expected_message"),
    [
        ("trace", SGLANG_CAPTURE, [], "--model-layers"),
        ("trace", SGLANG_CAPTURE, ["--model-layers", 58, "--top-k", TOP_K], "includes dense"),
        ("trace", SGLANG_CAPTURE, ["--model-layers", 61, "--top-k", 2], "would have 6 tokens"),
        ("trace", SGLANG_CAPTURE, ["--model-layers", 183, "--top-k", TOP_K], "fits the 3 routed"),
        ("trace", SGLANG_CHAT_CAPTURE, ["--model-layers", 61, "--top-k", 2], "would have 6 tokens"),
        ("trace", encode_npy(np.ones((4, 2, 8), np.float32)), [], "'<f4'; expected an integer"),
        ("trace", b'{"routed_experts": [[[1, 2.5]]]}', [], "found 2.5"),
        ("trace", b'{"choices": [{"routed_experts": null}]}', [], "--enable-return-routed"),
        ("trace", b'{"routed_experts": "%%%"}', [], "not valid base64"),
        ("trace", b'{"routed_experts": [[[1, 2]], [[3]]]}', [], "top_k=1, but earlier"),
        ("trace", b'{"routed_experts": [[[1, 2]]]}\n{"routed', [], "document 2"),
        ("trace", encode_npy(np.zeros((4, 2, 8), np.int32)), [], "no routing was captured"),
        ("trace", encode_npy(np.full((4, 2, 8), 65535, np.uint16)), [], "expert id 65535"),
        ("trace", b'{"1": [[1], [2]], "2": [[3]]}', [], "layer 2 has 1 tokens, but layer 1 has 2"),
        ("trace", encode_npz(ids=make_routes(9, 2))[:-30], [], "truncated or invalid ZIP"),
        ("trace", encode_npz(ids=make_routes(9, 2)), ["--array", "x"], "matches --array 'x'"),
        ("trace", encode_npy(make_routes(9, 2)), ["--skip-tokens", 9], "leaves none of the 9"),
        ("trace", b"layer,expert\n0,1\n", [], "such as CSV"),
        ("trace", b"\x1f\x8b\x08", [], "gunzip"),
        ("placement", b'{"logical_count": [[1, 2]]}', [], "hulmesh place"),
        ("placement", b"PK\x03\x04", [], "numpy.save"),
        ("placement", encode_npy(np.full((2, 4, 2), 2)), [], "expected [layers, slots]"),
        ("placement", encode_npy(np.ones((2, 2, 2, 2), int)), [], "expected [layers, slots]"),
        ("placement", encode_npy(np.eye(2, 3)[:, None]), [], "no rank for expert 2 of layer 0"),
        ("placement", encode_npy(np.zeros((2, 2, 2))), [], "has no slots"),
        ("placement", b"num_slots: 288\nlayer_updates_per_iter: 1\n", [], "has no placement"),
        (
            "placement",
            YAML_HEADER + b"  3: [0, 1, 0]",
            [],
            "3 slots in layer 3, but num_slots is 2",
        ),
        ("placement", YAML_HEADER + b"  3: [0, 1]\n  3: [1, 0]", [], "layer 3 twice"),
        ("placement", YAML_HEADER + b"  3: [0, 1.5]", [], "line 3"),
        ("placement", YAML_HEADER + b"  3: [0, 1", [], "as YAML"),
        ("placement", YAML_HEADER + b"  3: [0, 1]\n  4: [1, 0]", ["--layers", 1], "3 to 4"),
        ("placement", b"[[0, 1, 3]]", [], "no slot for expert 2"),
        ("placement", b"[[0, 1, 2], [0, 1]]", [], "2 slots in row 1, but 3"),
        ("placement", b"[[0, 1, 2]]", ["--ranks", 2], "not a multiple of --ranks 2"),
        ("placement", b"[[0, 1], [1, 0]]", ["--layers", 3], "fewer than --layers 3"),
    ],
    ids=lambda value: value if isinstance(value, str) else "",
)
def test_invalid_input_gives_one_line_and_no_file(
    run_import, kind, content, flags, expected_message
):
    process, output_path = run_import(kind, content, *flags, check=False)
    assert process.returncode == 1
    assert expected_message in process.stderr
    assert process.stderr.count("\n") == 1
    assert not output_path.exists()


def test_input_is_never_overwritten(run_hulmesh, tmp_path):
    path = tmp_path / "placement.json"
    path.write_text("[[0, 1]]")
    process = run_hulmesh("import", "placement", path, "--output", path, check=False)
    assert "is also an input" in process.stderr
    assert path.read_text() == "[[0, 1]]"


def make_slot_rows(layer_count):
    """Returns [layers, 288]: each expert once, and 32 redundant slots."""
    generator = np.random.default_rng(2)
    return np.stack([generator.permutation(288) % EXPERT_COUNT for _ in range(layer_count)])


def make_ascend_map(rows):
    # The id fields descend: the loader of vllm-ascend ignores them.
    layers = [
        {
            "layer_id": len(rows) - index,
            "device_list": [
                {"device_id": 143 - device, "device_expert": slots}
                for device, slots in enumerate(row.reshape(144, 2).tolist())
            ],
        }
        for index, row in enumerate(rows)
    ]
    return {"moe_layer_count": len(rows), "layer_list": layers}


def make_tensorrt_yaml(rows, format_row=str):
    # The layers descend, and 9 precedes 10 only as a number.
    lines = [f"  {9 + index}: {format_row(row)}\n" for index, row in enumerate(rows.tolist())]
    return f"initial_global_assignments:\n{''.join(lines[::-1])}num_slots: {rows.shape[1]}\n"


def format_yaml_block(row):
    return "".join(f"\n  - {expert}" for expert in row)


PLACEMENT_ENCODERS = {
    "tensorrt": lambda rows: make_tensorrt_yaml(rows).encode(),
    "tensorrt_blocks_with_bom_and_crlf": lambda rows: (
        make_tensorrt_yaml(rows, format_yaml_block).replace("\n", "\r\n").encode("utf-8-sig")
    ),
    "tensorrt_server_options": lambda rows: (
        "moe_config:\n  load_balancer:\n" + textwrap.indent(make_tensorrt_yaml(rows), "    ")
    ).encode(),
    "sglang": lambda rows: json.dumps({MAP_KEY: rows.tolist()}).encode(),
    "eplb_json": lambda rows: json.dumps(rows.tolist()).encode(),
    "eplb_npy": encode_npy,
    "ascend": lambda rows: json.dumps(make_ascend_map(rows), indent=4).encode(),
}


def load_rows(path):
    return np.array(json.loads(path.read_text())[MAP_KEY])


@pytest.mark.parametrize("placement_format", PLACEMENT_ENCODERS)
def test_slots_for_fewer_ranks_get_one_machine_each(run_import, placement_format):
    rows = make_slot_rows(layer_count=3)
    _, path = run_import("placement", PLACEMENT_ENCODERS[placement_format](rows))
    mapped = load_rows(path)
    assert mapped.shape == (3, 512)
    np.testing.assert_array_equal(mapped[mapped >= 0].reshape(rows.shape), rows)


def test_ranks_option_keeps_the_slots_of_a_rank_on_one_machine(run_import):
    rows = make_slot_rows(layer_count=1)
    _, path = run_import("placement", encode_npy(rows[0]), "--ranks", 144)
    machines = load_rows(path).reshape(512, 2)
    np.testing.assert_array_equal(machines[machines[:, 0] >= 0], rows.reshape(144, 2))


@pytest.mark.parametrize("dtype", ["<i4", "u1", ">f8"])
def test_mask_of_omni_infer_keeps_the_experts_of_each_rank(run_import, dtype):
    mask = np.zeros((8, 3, 16), dtype)
    for layer in range(3):
        mask[np.random.default_rng(layer).permutation(16) // 2, layer, np.arange(16)] = 1
    mask[:, 1, 5] = 1
    _, path = run_import("placement", encode_npy(np.asfortranarray(mask)), "--torus", "2x2x2")
    slots = load_rows(path).reshape(3, 8, 3).swapaxes(0, 1)
    np.testing.assert_array_equal((slots[..., None] == np.arange(16)).sum(axis=2), mask)


def test_rows_that_fit_are_unchanged_and_zero_rows_are_dropped(run_import):
    rows = make_slot_rows(layer_count=4)
    rows[0] = 0
    process, path = run_import("placement", encode_npy(rows), "--torus", "2x2x2")
    assert "dense layers: 0." in process.stdout
    np.testing.assert_array_equal(load_rows(path), rows[1:])


@pytest.mark.parametrize("row_count", [4, 7])
def test_command_in_the_loader_error_gives_a_placement_that_loads(run_hulmesh, tmp_path, row_count):
    rows = make_slot_rows(row_count)
    (tmp_path / "sglang map.json").write_bytes(PLACEMENT_ENCODERS["sglang"](rows))
    plan = ["plan", "--torus", "4x4x4", "--layers", 4, "--tokens", 4, "--steps", 1, "--placement"]
    error = run_hulmesh(*plan, "sglang map.json", check=False, cwd=tmp_path).stderr
    arguments = shlex.split(re.search("`hulmesh (import [^`]*)`", error)[1])
    run_hulmesh(*arguments, cwd=tmp_path)
    output_path = tmp_path / arguments[arguments.index("--output") + 1]
    run_hulmesh(*plan, output_path)
    mapped = load_rows(output_path)
    np.testing.assert_array_equal(mapped[mapped >= 0].reshape(4, 288), rows[-4:])


def test_files_of_one_layer_may_keep_a_batch_axis(run_hulmesh, tmp_path):
    routes = make_routes(200, layer_count=4)
    arrays = routes.swapaxes(0, 1)[:, None]
    np.testing.assert_array_equal(
        import_arrays(run_hulmesh, tmp_path, "layer{}.npy", arrays)[1], routes
    )
    np.save(tmp_path / "layer0.npy", arrays[0].reshape(2, 100, TOP_K))
    command = ("import", "trace", "layer0.npy", "-o", "other.npy")
    assert "named after layer 0" in run_hulmesh(*command, cwd=tmp_path, check=False).stderr
