"""The report and the dashboard in headless Chromium."""

import collections
import json
import os
import random
import shutil
import signal
import subprocess
from concurrent.futures import ThreadPoolExecutor

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

import hulmesh
from python_support import make_batches

CLUSTER_FLAGS = ("--torus", "3x3x3", "--experts", 32, "--top-k", 4, "--link-rate", "4Mbit")
WORKLOAD_FLAGS = ("--workload", "uniform", "--tokens", 40, "--steps", 4)
SLOW_LINK = "step=1,kind=slow_link,machine=4,direction=+x,fraction=0.1"
LINK_COUNT = 27 * 6
BROWSER_FLAGS = (
    "--headless",
    "--disable-gpu",
    "--disable-dev-shm-usage",
    "--disable-quic",
    "--no-first-run",
    "--disable-background-networking",
    "--disable-component-update",
    "--disable-sync",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    "--window-size=1440,1200",
)


@pytest.fixture(scope="module")
def browser():
    options = webdriver.ChromeOptions()
    options.binary_location = shutil.which("chromium")
    for flag in BROWSER_FLAGS:
        options.add_argument(flag)
    if os.geteuid() == 0:
        options.add_argument("--no-sandbox")  # Chromium does not start as root with its sandbox.
    options.set_capability("goog:loggingPrefs", {"browser": "SEVERE"})
    with webdriver.Chrome(service=Service(shutil.which("chromedriver")), options=options) as driver:
        yield driver


@pytest.fixture
def planned_report(run_hulmesh, tmp_path):
    path = tmp_path / "planned.json"
    run_hulmesh("plan", *CLUSTER_FLAGS, *WORKLOAD_FLAGS, "--policy", "ecmp", "--json", path)
    return path


def open_page(browser, url):
    browser.get("about:blank")
    browser.get_log("browser")
    browser.get(url)


def count_elements(browser, selector):
    return len(browser.find_elements(By.CSS_SELECTOR, selector))


def get_text(browser, element_id):
    return browser.find_element(By.ID, element_id).text


def read_table(browser, panel_id):
    """Returns the cells of each row but the heading."""
    return browser.execute_script(
        """return [...document.querySelectorAll(`#${arguments[0]} tr:has(td)`)].map(
          (row) => [...row.cells].map((cell) => cell.textContent));""",
        panel_id,
    )


def read_chart(browser, panel_id):
    """Returns the y values by series label, and the markers, of a panel's chart."""
    return browser.execute_script(
        """const chart = Chart.getChart(document.querySelector(`#${arguments[0]} canvas`));
        const series = chart.data.datasets.map((set) => [set.label, set.data.map(({ y }) => y)]);
        return [Object.fromEntries(series), chart.markers];""",
        panel_id,
    )


def test_report_draws_all_views_of_two_runs_offline(browser, run_hulmesh, tmp_path, planned_report):
    path = tmp_path / "measured.json"
    faults = ("--fault", SLOW_LINK, "--fault", "step=2,kind=kill,machine=20")
    run_hulmesh("bench", *CLUSTER_FLAGS, *WORKLOAD_FLAGS, *faults, "--json", path)
    run_hulmesh("report", path, planned_report)
    report = json.loads(path.read_text())
    open_page(browser, path.with_suffix(".html").as_uri())

    series, markers = read_chart(browser, "step-time")
    assert series["adaptive"] == [step["step_seconds"] for step in report["steps"]]
    assert series["ideal switch"] == [step["ideal_seconds"] for step in report["steps"]]
    assert markers == [{"step": 1, "label": "slow_link 4 +x"}, {"step": 2, "label": "kill 20"}]
    histograms, _ = read_chart(browser, "distribution")
    assert {label: sum(counts) for label, counts in histograms.items()} == {
        "adaptive": LINK_COUNT - 12,
        "ecmp": LINK_COUNT,
    }
    assert count_elements(browser, "#heat-map .link") == LINK_COUNT
    assert count_elements(browser, "#heat-map .degraded") == 2
    assert count_elements(browser, "#heat-map .dead") == 1
    assert count_elements(browser, "#tree .tree-node") == len(report["sample_tree"]["links"]) + 1
    assert "real processes" in get_text(browser, "comparison")

    Select(browser.find_element(By.ID, "step")).select_by_value("0")
    assert count_elements(browser, "#heat-map .degraded") == 0
    Select(browser.find_element(By.ID, "run")).select_by_visible_text("ecmp")
    assert "from the planner" in get_text(browser, "controls")
    assert browser.execute_script("return performance.getEntriesByType('resource')") == []
    assert browser.get_log("browser") == []


def test_report_names_busiest_links_of_any_step_and_compares_runs(browser, run_hulmesh, tmp_path):
    paths = [tmp_path / f"{rate}.json" for rate in ("4Mbit", "8Mbit")]
    for path in paths:
        flags = ("--torus=3x3x1", "--experts=9", "--top-k=2", "--tokens=20", "--steps=20")
        run_hulmesh("simulate", *flags, "--link-rate", path.stem, "--json", path)
    run_hulmesh("report", *paths)
    reports = [json.loads(path.read_text()) for path in paths]
    open_page(browser, paths[0].with_suffix(".html").as_uri())

    assert count_elements(browser, "#step option") == 20
    slowest = max(reports[0]["steps"], key=lambda step: step["step_seconds"])["step"]
    Select(browser.find_element(By.ID, "step")).select_by_visible_text(f"step {slowest} (slowest)")
    details = reports[0]["link_details"][slowest]
    loads = [
        sum(pair) for pair in zip(details["dispatch_bytes"], details["combine_bytes"], strict=True)
    ]
    machine, port = divmod(loads.index(max(loads)), 6)
    first_row = browser.find_elements(By.CSS_SELECTOR, "#links tr")[1].text
    assert first_row.startswith(f"{machine} {'+-'[port % 2]}{'xyz'[port // 2]} to ")
    seconds = [report["summary"]["step_seconds_p50"] for report in reports]
    assert f"{seconds[0] / seconds[1]:.2f}\u00d7" in get_text(browser, "comparison")
    assert "link_bytes_per_second" in get_text(browser, "warning")

    names = [row[2] for row in read_table(browser, "limits")]
    assert len(names) == 20 and first_row.startswith(names[slowest])

    Select(browser.find_element(By.ID, "run")).select_by_index(1)
    assert browser.find_element(By.ID, "step").get_property("value") == str(slowest)
    browser.get("about:blank")
    browser.back()
    index = browser.execute_script("return document.getElementById('run').selectedIndex")
    assert f"link rate {paths[index].stem}" in get_text(browser, "controls")


@pytest.mark.parametrize("topology", ["ring", "twisted:2x2x4"])
def test_report_draws_lines_between_real_neighbors(browser, run_hulmesh, tmp_path, topology):
    if topology == "ring":
        order = random.Random(1).sample(range(16), 16)
        topology = tmp_path / "ring.txt"
        topology.write_text("".join(f"{order[i - 1]} {order[i]}\n" for i in range(16)))
    path = tmp_path / "report.json"
    run_hulmesh("plan", "--topology", topology, "--experts=16", "--steps=1", "--json", path)
    run_hulmesh("report", path)
    open_page(browser, path.with_suffix(".html").as_uri())
    centers, lines = browser.execute_script(
        """const read = (selector, names) => [...document.querySelectorAll(selector)].map(
          (node) => [node.textContent, ...names.map((name) => Number(node.getAttribute(name)))]);
        return [read(".machine", ["cx", "cy"]), read(".link", ["x1", "y1", "x2", "y2"])];"""
    )
    assert count_elements(browser, "#heat-map .number") == len(centers) == 16
    assert len(lines) >= 32
    for title, x1, y1, x2, y2 in lines:
        _, machine, _, _, neighbor = title.split(":")[0].split()
        assert centers[int(machine)][1:] == pytest.approx([x1, y1])
        assert centers[int(neighbor)][1:] == pytest.approx([2 * x2 - x1, 2 * y2 - y1])


def test_pages_name_the_limit_and_draw_idle_links_cool(
    browser, run_hulmesh, start_cluster, start_dashboard, tmp_path
):
    flags = ("--torus=2x2x1", "--experts=4", "--top-k=2", "--expert-row-time=50ms")
    state_directory = start_cluster(*flags)
    path = tmp_path / "report.json"
    run_hulmesh("bench", "--state-dir", state_directory, "--tokens=20", "--steps=1", "--json", path)
    run_hulmesh("report", path)
    for url in (path.with_suffix(".html").as_uri(), start_dashboard(state_directory)):
        open_page(browser, url)
        WebDriverWait(browser, timeout=60).until(
            lambda _: "The busiest link is at" in get_text(browser, "heat-map")
        )
        assert "the limit was a worker in 1" in get_text(browser, "limits")
        assert "the experts of rank" in read_table(browser, "limits")[0][-1]
        for line in browser.find_elements(By.CSS_SELECTOR, ".link"):
            red, _, blue = json.loads(f"[{line.get_dom_attribute('stroke')[4:-1]}]")
            assert blue > red


def test_report_labels_the_mean_of_a_batch(browser, run_hulmesh, tmp_path):
    path = tmp_path / "report.json"
    run_hulmesh("bench", "--torus=2x2x1", *WORKLOAD_FLAGS, "--back-to-back", "--json", path)
    run_hulmesh("report", path)
    open_page(browser, path.with_suffix(".html").as_uri())
    label = "mean of steps 0\u20133"
    assert [option.text for option in Select(browser.find_element(By.ID, "step")).options] == [
        label
    ]
    for panel_id in ("heat-map", "links", "distribution"):
        assert label in get_text(browser, panel_id)
    assert not browser.find_element(By.ID, "errors").is_displayed()


def test_report_names_pipelining_and_an_aborted_run(browser, run_hulmesh, tmp_path):
    paths = [tmp_path / "plain.json", tmp_path / "pipelined.json"]
    flags = ("--torus=2x2x1", "--layers=2", "--hidden=16", *WORKLOAD_FLAGS)
    faults = [f"--fault=step=1,kind=kill,etcd_member={member}" for member in (0, 1)]
    run_hulmesh("bench", *flags, *faults, "--timeout=3", "--json", paths[0], check=False)
    run_hulmesh("bench", *flags, "--pipelined", "--json", paths[1])
    run_hulmesh("report", *paths)
    report = json.loads(paths[0].read_text())
    open_page(browser, paths[0].with_suffix(".html").as_uri())
    assert ["pipelined", "false", "true"] in read_table(browser, "warning")
    errors = [error for _, error in read_table(browser, "errors")]
    assert errors == [
        f"aborted after {len(report['steps'])} of 4 steps",
        *report["summary"]["errors"],
    ]


def test_heat_map_draws_parallel_links_apart(browser, run_hulmesh, tmp_path):
    (tmp_path / "edges.txt").write_text("0 1\n0 1\n1 2\n2 0\n")
    path = tmp_path / "report.json"
    run_hulmesh("plan", "--topology", tmp_path / "edges.txt", "--steps=1", "--json", path)
    run_hulmesh("report", path)
    open_page(browser, path.with_suffix(".html").as_uri())
    midpoints = collections.Counter(
        tuple(round(float(line.get_dom_attribute(name)), 3) for name in ("x2", "y2"))
        for line in browser.find_elements(By.CSS_SELECTOR, ".link")
    )
    assert list(midpoints.values()) == [2] * 4


def test_markup_in_a_report_stays_text(browser, run_hulmesh, tmp_path, planned_report):
    markup = "</script><!--<b id=markup>\"'&amp;{title}"
    report = json.loads(planned_report.read_text())
    report["config"]["trace"] = report["config"]["source"] = markup
    report["steps"][1]["faults"] = [markup]
    path = tmp_path / "<i id=markup>.json"
    path.write_text("\ufeff" + json.dumps(report, indent=1), encoding="utf-8", newline="\r\n")
    run_hulmesh("report", path, planned_report, "--output", tmp_path / "page.html")
    open_page(browser, (tmp_path / "page.html").as_uri())
    assert markup in get_text(browser, "comparison")
    assert path.name in get_text(browser, "comparison")
    assert count_elements(browser, "#markup") == 0
    assert browser.get_log("browser") == []


def test_report_rejects_other_json_and_writes_nothing(run_hulmesh, tmp_path):
    path = tmp_path / "other.json"
    path.write_text('{"steps": []}')
    process = run_hulmesh("report", path, check=False)
    assert process.returncode == 1
    assert f"{path} is not a JSON report" in process.stderr
    assert not path.with_suffix(".html").exists()


def test_dashboard_follows_the_cluster_without_a_reload(
    browser, run_hulmesh, start_cluster, start_dashboard
):
    state_directory = start_cluster(*CLUSTER_FLAGS, "--allow-faults")
    url = start_dashboard(state_directory)
    wait_until = WebDriverWait(browser, timeout=60).until
    open_page(browser, url.split("#")[0])
    wait_until(lambda _: "token is missing" in get_text(browser, "banner"))

    open_page(browser, url)
    wait_until(lambda _: "27 / 27" in get_text(browser, "tiles"))
    run_hulmesh("bench", "--state-dir", state_directory, *WORKLOAD_FLAGS, "--fault", SLOW_LINK)
    wait_until(lambda _: len(read_chart(browser, "step-time")[0]["measured"]) == 4)
    wait_until(lambda _: count_elements(browser, "#heat-map .degraded") == 2)
    assert "4 +x to 5" in get_text(browser, "links")
    assert count_elements(browser, "#experts tr") == 1 + 8
    assert browser.get_log("browser") == []

    run_hulmesh("down", "--state-dir", state_directory)
    wait_until(lambda _: "The cluster is stopped" in get_text(browser, "banner"))
    run_hulmesh("down", "--state-dir", state_directory, "--remove")
    wait_until(lambda _: "holds no cluster" in get_text(browser, "banner"))


def test_dashboard_forgets_a_removed_cluster_and_shows_drained_machines(
    browser, run_hulmesh, start_cluster, start_dashboard
):
    flags = ("--torus=2x2x1", "--experts=8", "--hidden=16")
    state_directory = start_cluster(*flags, "--link-latency=50ms")
    wait_until = WebDriverWait(browser, timeout=60).until

    def run_command(command, *arguments):
        return run_hulmesh(command, "--state-dir", state_directory, *arguments).stdout

    run_command("bench", "--tokens=2", "--steps=2")
    open_page(browser, start_dashboard(state_directory))
    wait_until(lambda _: "latest of 2 steps" in get_text(browser, "tiles"))
    run_command("down", "--remove")
    run_command("up", *flags)
    run_command("bench", "--tokens=2", "--steps=3")
    token_path = state_directory / "credentials" / "dashboard.token"
    wait_until(lambda _: token_path.exists())
    browser.execute_script("location.hash = arguments[0]", token_path.read_text())
    wait_until(lambda _: "latest of 3 steps" in get_text(browser, "tiles"))
    steps = json.loads(run_command("status", "--json"))["recent_steps"]
    assert read_chart(browser, "step-time")[0]["measured"] == [
        step["step_seconds"] for step in steps
    ]

    run_command("drain", "--machines=3")
    wait_until(lambda _: "drained: 3" in get_text(browser, "tiles"))


def test_dashboard_names_faults_keeps_selection_and_dims_stale_values(
    browser, run_hulmesh, hulmesh_path, start_cluster
):
    state_directory = start_cluster(*CLUSTER_FLAGS, "--allow-faults")
    wait_until = WebDriverWait(browser, timeout=60).until

    def inject_fault(*arguments):
        run_hulmesh("fault", "--state-dir", state_directory, *arguments)

    command = [hulmesh_path, "dashboard", "--state-dir", state_directory, "--port=0"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as server:
        try:
            open_page(browser, server.stdout.readline().split()[1])
            wait_until(lambda _: "leader" in get_text(browser, "hosts"))
            browser.execute_script(
                """window.line = document.querySelector(".link");
                getSelection().selectAllChildren(document.querySelector("#hosts table"));"""
            )
            selection = browser.execute_script("return getSelection().toString()")
            for direction in ("+x", "-x", "+y", "-y", "+z"):
                inject_fault("slow_link", "--machine=13", "--direction", direction)
            inject_fault("cut_link", "--machine=13", "--direction=-z")
            inject_fault("kill", "--machine=20")
            run_hulmesh("bench", "--state-dir", state_directory, "--tokens=5", "--steps=1")
            wait_until(lambda _: get_text(browser, "links").count(" slow 1") == 10)
            wait_until(lambda _: "13 -z to 4 down" in get_text(browser, "links"))
            assert "machines 20 are dead" in get_text(browser, "problems")
            assert "have no live host" in get_text(browser, "problems")
            assert browser.find_element(By.CSS_SELECTOR, ".number.alert").text == "20"
            assert browser.execute_script("return getSelection().toString()") == selection != ""
            assert browser.execute_script("return window.line.isConnected")

            browser.set_window_size(400, 800)
            is_within_window = "return document.body.scrollWidth <= window.innerWidth"
            wait_until(lambda _: browser.execute_script(is_within_window))
            browser.set_window_size(1440, 1200)

            server.send_signal(signal.SIGSTOP)
            wait_until(lambda _: "does not answer" in get_text(browser, "banner"))
            assert float(browser.find_element(By.ID, "tiles").value_of_css_property("opacity")) < 1
            server.send_signal(signal.SIGCONT)
            wait_until(lambda _: not browser.find_element(By.ID, "banner").is_displayed())
        finally:
            server.kill()


def test_dashboard_shows_each_layers_load_and_the_moves_also_under_a_new_root(
    browser, run_hulmesh, start_cluster, start_dashboard
):
    flags = ("--torus=3x3x3", "--experts=12", "--top-k=2", "--hidden=16", "--layers=3")
    state_directory = start_cluster(*flags, "--rebalance-slots=27", "--allow-faults")
    wait_until = WebDriverWait(browser, timeout=60).until
    open_page(browser, start_dashboard(state_directory))
    wait_until(lambda _: "0 of 3 layers" in get_text(browser, "layers"))

    with hulmesh.connect(state_directory, ranks=range(1, 27)) as client:

        def run_pass():
            for layer in range(3):
                batches = make_batches(client, 100)
                for _, topk_idx, _ in batches.values():
                    topk_idx[:] = [layer, 3 + topk_idx[0, 1] % 9]
                client.exchange(batches, layer=layer, allow_refused=True)
            return read_table(browser, "layers")

        wait_until(lambda _: [row[1] for row in run_pass()] == ["27"] * 3)
        for layer, _, _, experts in read_table(browser, "layers"):
            assert experts.startswith(f"{layer}: 6.00\u00d7 on ")
        series, _ = read_chart(browser, "layers")
        assert series["hottest expert"] == pytest.approx([6] * 3, abs=0.01)
        assert max(series["busiest machine"]) < 6
        changes = read_table(browser, "moves")
        assert sum(int(count) for _, _, count in changes) >= 3 * 15
        wait_until(lambda _: run_pass() and read_chart(browser, "step-time")[1])
        assert read_chart(browser, "step-time")[1][0]["label"] == f"{changes[-1][2]} moves"

        run_hulmesh("fault", "--state-dir", state_directory, "kill", "--machine=0")
        wait_until(lambda _: "26 / 27" in get_text(browser, "tiles"))
        wait_until(lambda _: "3 of 3 layers" in get_text(browser, "layers"))
        assert read_table(browser, "moves")[-1] == changes[-1]
    assert browser.get_log("browser") == []


def test_dashboard_names_a_step_that_waits_for_etcd_and_then_shows_its_whole_time(
    browser, run_hulmesh, start_cluster, start_dashboard
):
    state_directory = start_cluster("--torus=2x2x1", "--experts=8", "--allow-faults")
    wait_until = WebDriverWait(browser, timeout=60).until
    open_page(browser, start_dashboard(state_directory))

    def signal_etcd_members(kind):
        for member in (0, 1):
            run_hulmesh("fault", "--state-dir", state_directory, kind, "--etcd-member", member)

    with hulmesh.connect(state_directory, ranks=[2, 3]) as client, ThreadPoolExecutor() as executor:
        client.exchange(make_batches(client, 2))
        signal_etcd_members("pause")
        try:
            step = executor.submit(client.exchange, make_batches(client, 2), timeout=300)
            wait_until(lambda _: "waits for etcd" in get_text(browser, "problems"))
            assert "etcd has no quorum: member 0" in get_text(browser, "problems")
            assert "oldest of 1 steps" in browser.find_element(By.CSS_SELECTOR, ".alert").text
        finally:
            signal_etcd_members("resume")
        step.result()
    wait_until(lambda _: len(read_chart(browser, "step-time")[0]["measured"]) == 2)
    assert read_chart(browser, "step-time")[0]["measured"][1] >= 3


def test_dashboard_names_hosts_and_etcd_members(
    browser, run_hulmesh, start_host, start_dashboard, tmp_path
):
    for name in "abc":
        start_host(name, *(["--no-wait"] if name != "c" else []))
    wait_until = WebDriverWait(browser, timeout=60).until
    open_page(browser, start_dashboard(tmp_path / "c"))
    wait_until(lambda _: "a 2 / 2" in get_text(browser, "hosts"))
    run_hulmesh("down", "--state-dir", tmp_path / "a")
    wait_until(lambda _: "0 a unhealthy" in get_text(browser, "hosts"))
    wait_until(lambda _: "are dead, on a" in get_text(browser, "problems"))
    assert "etcd runs without member 0 on a" in get_text(browser, "problems")


@pytest.mark.usefixtures("large_cluster_lock")
def test_dashboard_draws_512_live_machines(browser, run_hulmesh, start_cluster, start_dashboard):
    state_directory = start_cluster("--torus=8x8x8", "--hidden=64", "--allow-faults")
    run_hulmesh("fault", "--state-dir", state_directory, "kill", "--machine=300")
    open_page(browser, start_dashboard(state_directory))
    WebDriverWait(browser, timeout=120).until(lambda _: "511 / 512" in get_text(browser, "tiles"))
    assert count_elements(browser, "#heat-map .link") == 512 * 6
    assert browser.find_element(By.CSS_SELECTOR, ".number.alert").text == "300"
    assert browser.get_log("browser") == []
