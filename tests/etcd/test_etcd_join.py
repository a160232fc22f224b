"""A member without data, against a mock of the other two members."""

import contextlib
import json
import os
import shutil
import ssl
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

import pytest

OLD_ID, NEW_ID = 12, 13
STALE_RESPONSE_COUNT = 5


@contextlib.contextmanager
def serve_json(address, credentials, make_response):
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            body = json.dumps(make_response(self.path)).encode()
            self.send_response(200)
            self.send_header("Content-Length", str(len(body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(body)

        def do_POST(self):
            self.do_GET()

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(credentials / "cluster.crt", credentials / "cluster.key")
    with ThreadingHTTPServer(address, Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        try:
            yield
        finally:
            server.shutdown()


@pytest.mark.parametrize("stale_ids", [(10, 11), (10, 11, OLD_ID)])
def test_joiner_starts_only_when_each_peer_lists_its_new_id(start_cluster, run_hulmesh, stale_ids):
    directory = start_cluster("--torus=1x1x1", "--experts=8", "--prepare-only")
    (directory / "etcd/2/is_new").unlink()
    deployment = json.loads((directory / "deployment.json").read_text())
    ip, base_port = deployment["host_ips"][0], deployment["base_port"]
    program = directory.parent / "etcd"
    program.write_text("#!/bin/sh\necho started\n")
    program.chmod(0o700)
    lagging_responses = []

    def list_members(key, ids):
        urls = (f"https://{ip}:{base_port + 2 * member + 1}" for member in range(len(ids)))
        return [{key: value, "peerURLs": [url]} for value, url in zip(ids, urls, strict=True)]

    def answer_client(path):
        ids = (10, 11, NEW_ID if path.endswith("/add") else OLD_ID)
        return {"members": list_members("ID", [str(value) for value in ids])}

    def answer_as_lagging_peer(_):
        is_stale = len(lagging_responses) < STALE_RESPONSE_COUNT
        lagging_responses.append(stale_ids if is_stale else (10, 11, NEW_ID))
        return list_members("id", lagging_responses[-1])

    responders = {
        0: answer_client,
        1: lambda _: list_members("id", (10, 11, NEW_ID)),
        3: answer_as_lagging_peer,
    }
    with contextlib.ExitStack() as servers:
        for offset, responder in responders.items():
            address = ip, base_port + offset
            servers.enter_context(serve_json(address, directory / "credentials", responder))
        environment = {**os.environ, "PATH": str(directory.parent)}
        process = run_hulmesh("etcd", "--state-dir", directory, "--member=2", env=environment)
    assert process.stdout == "started\n"
    assert lagging_responses == [stale_ids] * STALE_RESPONSE_COUNT + [(10, 11, NEW_ID)]


def test_up_repeats_a_join_whose_list_of_members_has_changed(start_cluster, run_hulmesh, tmp_path):
    directory = start_cluster("--torus=1x1x1", "--experts=8")
    run_hulmesh("down", "--state-dir", directory)
    shutil.rmtree(directory / "etcd/2/data")
    marker = tmp_path / "has_failed"
    program = tmp_path / "bin" / "etcd"
    program.parent.mkdir()
    program.write_text(f"""#!/bin/sh
case "$*" in *etcd/2/data*)
  if mkdir {marker} 2>/dev/null; then
    echo "discovery failed: error validating peerURLs: member count is unequal"
    exit 1
  fi
esac
exec {shutil.which("etcd")} "$@"
""")
    program.chmod(0o700)
    environment = {**os.environ, "PATH": f"{program.parent}:{os.environ['PATH']}"}
    run_hulmesh("up", "--state-dir", directory, env=environment)
    assert marker.exists()
    assert (directory / "etcd/2/data/member/wal").exists()
