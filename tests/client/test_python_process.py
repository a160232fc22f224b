"""Signals, forks, memory and the exit of a process that uses Hulmesh."""

import gc
import json
import re
import time
import weakref
from pathlib import Path
from subprocess import PIPE

import pytest

import hulmesh
from python_support import define_cluster_fixture, make_batch, run_script, start_small_cluster

cluster = define_cluster_fixture("module", expert_mode="client")


def test_signal_interrupts_a_waiting_call(cluster):
    script = """
signal.signal(signal.SIGALRM, signal.default_int_handler)
client = hulmesh.connect(sys.argv[1], [3], world=[3, 4], timeout=3600, model_id="model")
signal.setitimer(signal.ITIMER_REAL, 0.2)
try:
    client.exchange({})
except KeyboardInterrupt:
    print("interrupted")
"""
    process = run_script(script, cluster.state_dir)
    assert (process.returncode, process.stdout) == (0, "interrupted\n")


def test_forked_child_cannot_use_or_disturb_the_client(cluster):
    script = """
client = hulmesh.connect(sys.argv[1], [3])
if os.fork() == 0:
    with client:
        try:
            client.exchange({})
        except hulmesh.Error as error:
            print(error)
    sys.exit()
print(os.wait()[1], list(client.exchange({})))
"""
    assert run_script(script, cluster.state_dir).stdout.endswith("must connect again\n0 [3]\n")


def test_local_cluster_stops_when_its_process_is_killed():
    script = """
print(hulmesh.LocalCluster("2x1x1").state_dir, flush=True)
os.kill(os.getpid(), signal.SIGKILL)
"""
    state_directory = Path(run_script(script).stdout.strip())
    assert state_directory.name == "state"
    deadline = time.monotonic() + 30
    while state_directory.exists():
        assert time.monotonic() < deadline
        time.sleep(0.05)


@pytest.mark.parametrize(
    "call", ["client.serve()", "client.exchange({})", "client.dispatch({}, label=0)"]
)
def test_exit_with_a_daemon_thread_in_a_call_is_normal(cluster, call):
    script = f"""
import threading, time
expert_fn = print if "serve" in "{call}" else None
client = hulmesh.connect(sys.argv[1], [0], expert_fn=expert_fn)
def repeat_call():
    while True:
        {call}
threading.Thread(target=repeat_call, daemon=True).start()
time.sleep(0.2)
"""
    assert [run_script(script, cluster.state_dir).returncode for _ in range(3)] == [0, 0, 0]


def test_caught_refusal_frees_its_result_without_the_garbage_collector(cluster):
    with cluster.connect(expert_fn=lambda *arguments: None) as client:
        gc.disable()
        try:
            client.exchange({0: make_batch(client.settings, 1)})
        except hulmesh.TokensRefused as refusal:
            result = weakref.ref(refusal.result)
        finally:
            is_freed = result() is None
            gc.enable()
        assert is_freed


@pytest.mark.parametrize(
    "statements",
    [
        "step = client.submit({}); step.result()",
        "step = client.submit({}); step.get_outputs()",
        "client.submit({}); wait_forever()",
        "client.submit({}, copy=False); wait_forever()",
        "client.submit({}); client.synchronize()",
        "client.submit({}); client.close()",
        "client.submit({}); del client; wait_forever()",
        "client.submit({})",
        "client.dispatch({}, label=0)",
    ],
)
def test_interrupt_ends_a_process_whose_peer_is_absent(cluster, statements):
    script = f"""
signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.signal(signal.SIGINT, signal.default_int_handler)
import time
def wait_forever():
    while True:
        time.sleep(0.01)
options = {{"group_name": str(os.getpid()), "model_id": "model"}}
client = hulmesh.connect(sys.argv[1], [3], world=[3, 4], timeout=3600, **options)
signal.setitimer(signal.ITIMER_REAL, 0.2)
{statements}
"""
    assert "KeyboardInterrupt" in run_script(script, cluster.state_dir, stderr=PIPE).stderr


def test_interrupt_ends_connect_while_no_node_serves():
    script = """
signal.signal(signal.SIGALRM, signal.default_int_handler)
signal.setitimer(signal.ITIMER_REAL, 0.2)
hulmesh.connect(sys.argv[1], [0], timeout=3600)
"""
    with start_small_cluster("1x1x1", allow_faults=True) as cluster:
        cluster.inject_fault("pause", machine=0)
        assert "KeyboardInterrupt" in run_script(script, cluster.state_dir, stderr=PIPE).stderr


def test_closed_worker_frees_the_object_that_owns_it(cluster):
    class Model:
        def run_expert(self, layer, expert, rows):
            return rows

    model = Model()
    model.client = cluster.connect([0], expert_fn=model.run_expert)
    model.client.close()
    reference = weakref.ref(model)
    del model
    assert reference() is None


def test_package_program_and_changelog_have_one_version(run_hulmesh):
    changelog = (Path(__file__).parents[2] / "CHANGELOG.md").read_text()
    assert re.findall(r"^## ([\d.]+)", changelog, re.MULTILINE)[0] == hulmesh.__version__
    assert run_hulmesh("--version").stdout.strip() == hulmesh.__version__


def test_cluster_stops_if_its_owner_is_killed_beside_a_forked_child():
    script = """
cluster = hulmesh.LocalCluster("2x1x1")
if os.fork() == 0:
    import time
    deadline = time.monotonic() + 60
    while cluster.state_dir.exists() and time.monotonic() < deadline:
        time.sleep(0.05)
    print(cluster.state_dir.exists(), flush=True)
    os._exit(0)
os.kill(os.getpid(), signal.SIGKILL)
"""
    assert run_script(script).stdout == "False\n"


def test_extension_does_not_load_libxxhash():
    # That of a conda environment lacks functions of Debian's.
    assert b"libxxhash.so" not in Path(hulmesh._native.__file__).read_bytes()


def test_exit_of_a_forked_child_waits_for_its_own_steps():  # JB425
    """Only the parent has a thread that is blocked in a call."""
    script = """
import threading, time
def run_expert(layer, expert, rows):
    time.sleep(0.2)
    return rows
worker = hulmesh.connect(sys.argv[1], [0, 1], expert_fn=run_expert)
thread = threading.Thread(target=worker.serve)
thread.start()
time.sleep(0.5)
if os.fork() == 0:
    import numpy as np
    client = hulmesh.connect(sys.argv[1], [0])
    batch = np.zeros((1, 64), np.uint16), np.arange(4)[None], np.ones((1, 4), np.float32)
    print(*client.submit({0: batch}).ticket)
else:
    os.wait()
    worker.stop_serving()
"""
    with start_small_cluster("2x1x1", expert_mode="client") as own:
        ticket = [int(each) for each in run_script(script, own.state_dir).stdout.split()]
        with own.connect([]) as observer:
            assert observer.get_outcome(ticket).is_committed


def test_interrupt_while_an_exception_is_created_is_not_lost(cluster, monkeypatch):  # JB419
    def interrupt(*arguments):
        raise KeyboardInterrupt

    with cluster.connect([0]) as client:
        monkeypatch.setattr(hulmesh.InvalidArgument, "__init__", interrupt)
        with pytest.raises(KeyboardInterrupt):
            client.fetch(0, 999)


def test_local_cluster_passes_false_flags():  # OP532
    with start_small_cluster("2x1x1", fsync=False, allow_faults=False) as own:
        assert json.loads((own.state_dir / "cluster.json").read_text())["fsync"] is False
    with pytest.raises(hulmesh.Error, match="--compression: false not in"):
        start_small_cluster("2x1x1", compression=False)


def test_local_cluster_raises_for_an_invalid_setting_while_sigchld_is_ignored():
    script = """
signal.signal(signal.SIGCHLD, signal.SIG_IGN)
try:
    hulmesh.LocalCluster("2x1x1", experts=8, top_k=64, hidden=64).stop()
    print("no error")
except hulmesh.Error as error:
    print(error)
"""
    assert "top" in run_script(script, check=True).stdout
