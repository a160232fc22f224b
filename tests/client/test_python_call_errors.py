"""An exception of one call leaves the calls of all ranks paired, and harms no other process."""

import pytest

import hulmesh
from python_support import define_cluster_fixture, run_script

cluster = define_cluster_fixture("module", torus="2x1x1", hidden=4096, top_k=1)


def test_forked_child_that_leaves_the_block_keeps_the_cluster_of_its_parent():
    script = """
import fcntl
with hulmesh.LocalCluster("2x1x1") as cluster, cluster.connect() as client:
    step = client.exchange({}).step
    if os.fork() == 0:
        sys.exit()
    assert os.wait()[1] == 0
    with open(cluster.state_dir.parent / "lock") as lock_file:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            print(len(client.fetch(step, 0).output), end=" ")
print(cluster.state_dir.exists())
"""
    assert run_script(script).stdout == "0 False\n"


def test_memory_error_while_copying_the_inputs_fails_the_step_of_the_peer(cluster):
    script = """
import resource
import numpy as np
client, peer = (hulmesh.connect(sys.argv[1], [rank], world=[0, 1]) for rank in (0, 1))
batch = (np.zeros((32768, 4096), np.uint16), np.zeros((32768, 1), int), np.ones((32768, 1)))
limits = resource.getrlimit(resource.RLIMIT_AS)
used_bytes = int(open("/proc/self/statm").read().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (used_bytes + (128 << 20), limits[1]))
try:
    client.submit({0: batch}, layer=0)
except MemoryError:
    resource.setrlimit(resource.RLIMIT_AS, limits)
step = client.submit({}, layer=1)
try:
    peer.exchange({}, layer=0)
except hulmesh.StepFailed as failure:
    print(failure.reason.name, peer.exchange({}, layer=1).step == step.result().step)
"""
    assert run_script(script, cluster.state_dir).stdout == "REJECTED True\n"


def test_interrupt_while_converting_the_inputs_fails_the_step_of_the_peer(cluster):
    class InterruptedBatches(dict):
        def items(self):
            raise KeyboardInterrupt

    with cluster.connect([0], world=[0, 1]) as client, cluster.connect([1], world=[0, 1]) as peer:
        with pytest.raises(KeyboardInterrupt):
            client.submit(InterruptedBatches(), layer=0)
        step = client.submit({}, layer=1)
        with pytest.raises(hulmesh.StepFailed, match="KeyboardInterrupt"):
            peer.exchange({}, layer=0)
        assert peer.exchange({}, layer=1).step == step.result().step


def test_arguments_of_the_wrong_type_raise_invalid_argument(cluster):
    for options in ({"ranks": 5}, {"ranks": [0], "world": 5}, {"ranks": [0], "timeout": "soon"}):
        with pytest.raises(hulmesh.InvalidArgument, match=list(options)[-1]):
            hulmesh.connect(cluster.state_dir, **options)
    with cluster.connect([0]) as client:
        for wait in (client.synchronize, client.submit({}).result, client.submit({}).get_outputs):
            with pytest.raises(hulmesh.InvalidArgument, match="timeout='soon'"):
                wait(timeout="soon")
        with pytest.raises(hulmesh.InvalidArgument, match="ticket"):
            client.get_outcome(("a", 1.5))
