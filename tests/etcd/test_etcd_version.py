"""An unsupported version of etcd is refused before it runs."""

import os


def install_unsupported_etcd(directory):
    """Returns the environment whose first etcd is `directory`/etcd."""
    program = directory / "etcd"
    program.write_text(f'#!/bin/sh\necho "$@" >> {directory}/calls\necho etcd Version: 3.5.16\n')
    program.chmod(0o700)
    return {**os.environ, "PATH": str(directory)}


def test_up_and_member_refuse_unsupported_version(start_cluster, run_hulmesh, tmp_path):
    directory = start_cluster("--torus=1x1x1", "--experts=8", "--prepare-only")
    environment = install_unsupported_etcd(tmp_path)
    for arguments in (["up"], ["etcd", "--member=0"]):
        process = run_hulmesh(*arguments, "--state-dir", directory, env=environment, check=False)
        assert process.returncode == 1
        assert f"{tmp_path}/etcd has version 3.5.16" in process.stderr
        assert "3.5 from 3.5.36" in process.stderr
    assert (tmp_path / "calls").read_text().split() == ["--version"] * 2
    run_hulmesh("up", "--state-dir", directory)


def test_restart_with_unsupported_version_stops_no_member(create_hosts, tmp_path):
    hosts = create_hosts()
    hosts.start_all()
    hosts.create_credentials("new_keys")
    environment = install_unsupported_etcd(tmp_path)
    pid = (tmp_path / "a/etcd/0/pid").read_text()
    for arguments in (
        ["rotate", "--credentials", tmp_path / "new_keys", "--timeout=10"],
        ["fault", "restart", "--etcd-member=0", "--wipe"],
    ):
        process = hosts.run("a", *arguments, env=environment, check=False)
        assert process.returncode == 1 and "has version 3.5.16" in process.stderr
    hosts.wait_until_healthy()
    assert (tmp_path / "a/etcd/0/pid").read_text() == pid
