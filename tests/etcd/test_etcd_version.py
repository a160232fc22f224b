"""An unsupported version of etcd is refused before it runs."""

import os


def test_up_and_member_refuse_unsupported_version(start_cluster, run_hulmesh, tmp_path):
    directory = start_cluster("--torus=1x1x1", "--experts=8", "--prepare-only")
    program = tmp_path / "etcd"
    program.write_text(f'#!/bin/sh\necho "$@" >> {tmp_path}/calls\necho etcd Version: 3.5.16\n')
    program.chmod(0o700)
    environment = {**os.environ, "PATH": str(tmp_path)}
    for arguments in (["up"], ["etcd", "--member=0"]):
        process = run_hulmesh(*arguments, "--state-dir", directory, env=environment, check=False)
        assert process.returncode == 1
        assert f"{program} has version 3.5.16" in process.stderr
        assert "3.5 from 3.5.36" in process.stderr
    assert (tmp_path / "calls").read_text().split() == ["--version"] * 2
    run_hulmesh("up", "--state-dir", directory)
