"""Requests to the etcd members of a single-host cluster."""

import contextlib
import json
import ssl
from http import HTTPStatus
from http.client import HTTPException, HTTPSConnection
from pathlib import Path
from typing import Any


def _connect(state_directory: Path, member: int, timeout: float) -> HTTPSConnection:
    deployment = json.loads((state_directory / "deployment.json").read_text())
    credentials = state_directory / "credentials"
    context = ssl.create_default_context(cafile=credentials / "authority.crt")
    context.load_cert_chain(credentials / "cluster.crt", credentials / "cluster.key")
    address = deployment["host_ips"][0], deployment["base_port"] + 2 * member
    return HTTPSConnection(*address, timeout=timeout, context=context)


def post_to_etcd(state_directory: Path, member: int, path: str, request: dict[str, Any]) -> Any:
    """Calls the JSON gateway. Raises HTTPException unless the status is 200."""
    with contextlib.closing(_connect(state_directory, member, timeout=60)) as connection:
        connection.request("POST", path, json.dumps(request))
        response = connection.getresponse()
        body = response.read().decode()
    if response.status != HTTPStatus.OK:
        raise HTTPException(f"etcd member={member} returned status={response.status}: {body}")
    return json.loads(body)
