"""The report and the dashboard in headless Chromium."""

import json
import os
import shutil

import pytest
from selenium import webdriver
from selenium.webdriver.chrome.service import Service
from selenium.webdriver.common.by import By
from selenium.webdriver.support.ui import Select, WebDriverWait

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

    Select(browser.find_element(By.ID, "step")).select_by_visible_text("step 0")
    assert count_elements(browser, "#heat-map .degraded") == 0
    Select(browser.find_element(By.ID, "run")).select_by_visible_text("ecmp")
    assert "from the planner" in get_text(browser, "controls")
    assert browser.execute_script("return performance.getEntriesByType('resource')") == []
    assert browser.get_log("browser") == []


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
    wait_until(lambda _: len(read_chart(browser, "step-time")[0]["adaptive"]) == 4)
    wait_until(lambda _: count_elements(browser, "#heat-map .degraded") == 2)
    assert "4 +x to 5" in get_text(browser, "links")
    assert count_elements(browser, "#experts tr") == 1 + 8
    assert browser.get_log("browser") == []

    run_hulmesh("down", "--state-dir", state_directory)
    wait_until(lambda _: "The cluster is stopped" in get_text(browser, "banner"))
