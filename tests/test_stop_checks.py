"""`down --if-safe` stops a host only on positive evidence about what remains."""

from python_support import wait_until

FOUR_HOSTS = {"a": "z=0 etcd", "b": "z=1 etcd", "c": "z=2 etcd", "d": "z=3"}


def test_safe_stop_waits_until_the_copies_are_counted(create_hosts):
    hosts = create_hosts("--link-latency=100ms", **FOUR_HOSTS)
    hosts.start_all()
    hosts.run_step()
    hosts.run("a", "drain", "--host=d")
    epoch = hosts.get_status()["epoch"]
    hosts.run("d", "fault", "restart", "--machine=3")
    # The epoch that admits the machine has begun, and the counts need several more hops.
    wait_until(lambda: hosts.get_status("d").get("epoch", 0) > epoch)
    assert "stopped 1 processes" in hosts.run("d", "down", "--if-safe").stdout
