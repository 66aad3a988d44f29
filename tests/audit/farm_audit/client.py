"""A JSON client of the farm protocol that records every request and reply."""

import hashlib
import http.client
import json
import socket
import ssl
import threading
import time
import tomllib
from pathlib import Path

from .history import Call, EventLog, Json, get_time_micros, parse_log_id
from .program import AuditError

RETRIED_STATUSES = ("no_reply", "not_leader", "unavailable")
PROGRESS_TIMEOUT_SECONDS = 300
REQUEST_TIMEOUT_SECONDS = (1.0, 15.0)


class Client:
    """One team's connections, for use by one thread. Setting `abort` ends all retries.

    `identity` is a directory whose certificate replaces the team's. If it has none, none is sent.
    Each new connection reads the addresses and certificates again.
    """

    def __init__(
        self,
        config_file: Path,
        log: EventLog[Call],
        abort: threading.Event,
        identity: Path | None = None,
    ) -> None:
        self._config_file = config_file
        self._identity = identity
        self.team = (identity or config_file.parent).name
        self.nodes = list(range(1, len(self._read_settings()["store_addresses"]) + 1))
        self._connections: dict[int, http.client.HTTPConnection] = {}
        self._leader = 1
        self._log = log
        self._abort = abort

    def call_leader(self, method: str, arguments: Json) -> tuple[str, Json]:
        """Retries until the outcome is known, and returns the status and the answer."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT_SECONDS
        timeout, max_timeout = REQUEST_TIMEOUT_SECONDS
        while time.monotonic() < deadline and not self._abort.is_set():
            status, answer = self.call_node(self._leader, method, arguments, timeout)
            if status not in RETRIED_STATUSES:
                return status, answer
            hint = answer.get("leader") if status == "not_leader" else None
            self._leader = hint or self._leader % len(self.nodes) + 1
            timeout = min(timeout * 1.05, max_timeout)
            self._abort.wait(0.05)
        raise AuditError(f"no leader answered {method} of team {self.team}")

    def fetch_answer(self, method: str, arguments: Json) -> Json:
        """Like `call_leader`, for a request that must succeed."""
        status, answer = self.call_leader(method, arguments)
        if status != "ok":
            raise AuditError(f"{method} of team {self.team} returned {status}: {answer}")
        return answer

    def call_node(
        self, node: int, method: str, arguments: Json, timeout: float = REQUEST_TIMEOUT_SECONDS[0]
    ) -> tuple[str, Json]:
        start = get_time_micros()
        reply = self._post_request(node, {method: arguments} if arguments else method, timeout)
        end = get_time_micros()
        status, answer = _parse_result(reply["result"]) if reply else ("no_reply", None)
        log_id = parse_log_id(reply["log_id"]) if reply else None
        summary = _summarize_answer(method, answer) if status == "ok" else answer
        if method == "submit_campaign":
            arguments = {"key": arguments["idempotency_key"], **_summarize_spec(arguments["spec"])}
        elif method == "exchange":
            arguments = {"batch_count": len(arguments["batches"])}
        self._log.append(
            Call(self.team, node, method, arguments, start, end, status, log_id, summary)
        )
        return status, answer

    def close_connections(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def get_socket(self, node: int) -> socket.socket:
        """Requires that the latest request to `node` was answered."""
        stream: socket.socket = self._connections[node].sock
        return stream

    def _post_request(self, node: int, request: Json, timeout: float) -> Json:
        try:
            connection = self._connections.get(node) or self._open_connection(node, timeout)
            connection.sock.settimeout(timeout)
            body = json.dumps(request).encode()
            connection.request("POST", "/v1/rpc", body, {"content-type": "application/json"})
            reply = json.loads(connection.getresponse().read())
        except (OSError, http.client.HTTPException):
            if node in self._connections:
                self._connections.pop(node).close()
            return None
        if connection.sock is None:
            del self._connections[node]
        return reply

    def _read_settings(self) -> Json:
        return tomllib.loads(self._config_file.read_text())["farm"]

    def _create_context(self, settings: Json) -> ssl.SSLContext:
        directory = self._config_file.parent
        authority_file = directory / settings["authority_certificate_file"]
        context = ssl.create_default_context(cafile=authority_file)
        certificate_file = (self._identity or directory) / settings["certificate_file"]
        if not self._identity or certificate_file.exists():
            key_file = (self._identity or directory) / settings["private_key_file"]
            context.load_cert_chain(certificate_file, key_file)
        return context

    def _open_connection(self, node: int, timeout: float) -> http.client.HTTPConnection:
        settings = self._read_settings()
        try:
            context = self._create_context(settings)
        except OSError as error:
            # As `no_reply`, this would pass for a refusal.
            raise AuditError(f"cannot load the certificates of {self.team}: {error}") from error
        host, port = settings["store_addresses"][node - 1].rsplit(":", 1)
        server_name = f"node-{node}.store.syncsim.invalid"
        stream = socket.create_connection((host.strip("[]"), int(port)), timeout)
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection = http.client.HTTPConnection(server_name)
        connection.auto_open = 0
        connection.sock = context.wrap_socket(stream, server_hostname=server_name)
        self._connections[node] = connection
        return connection


def _parse_result(result: Json) -> tuple[str, Json]:
    variant = result.get("Ok", result.get("Err"))
    name, content = (variant, None) if isinstance(variant, str) else next(iter(variant.items()))
    return ("ok" if "Ok" in result else name), content


def _format_verdict(verdict: Json) -> str | None:
    """Returns None, `pass`, `fail:ORACLE` or `harness_error:REASON`."""
    if isinstance(verdict, dict):
        return ":".join(next(iter(verdict.items())))
    return None if verdict is None else str(verdict)


def _summarize_spec(spec: Json) -> Json:
    return {
        "name": spec["name"],
        "workload": spec["name"].split()[0],
        "first_seed": int(spec["seeds"]["first"]),
        "seed_count": spec["seeds"]["count"],
        "execution_count": spec["execution_count"],
        "max_shrink_count": spec["max_shrink_count"],
        # A released program has neither field.
        "duration_millis": (spec.get("duration") or {}).get("total_millis"),
        "labels": spec.get("labels", {}),
    }


def _get_shrunk_oracle(shrink: Json) -> str | None:
    ended = shrink.get("ended") if isinstance(shrink, dict) else None
    if not isinstance(ended, dict) or "shrunk" not in ended:
        return None
    return str(ended["shrunk"]["group"]["oracle"])


def _summarize_answer(method: str, answer: Json) -> Json:
    """Keeps the fields that the checks read, which bounds the size of the history."""
    match method:
        case "submit_campaign" | "get_campaign" | "cancel_campaign":
            overview = answer["overview"]
            summary = {key: overview[key] for key in ("id", "team", "state", "revision", "counts")}
            return summary | {"is_expired": overview.get("expired_at_revision") is not None}
        case "get_problem_example":
            return hashlib.sha256(json.dumps(answer).encode()).hexdigest()
        case "get_build_chunk":
            return hashlib.sha256(bytes(answer)).hexdigest()
        case "list_campaigns":
            return [[overview["id"], overview["name"]] for overview in answer["campaigns"]]
        case "list_verdicts":
            return [
                [
                    int(entry["seed"]),
                    _format_verdict(entry["verdict"]),
                    entry["trace_hash"],
                    entry["execution_count"],
                ]
                for entry in answer["entries"]
            ]
        case "list_failures":
            return [
                [
                    int(entry["seed"]),
                    _format_verdict(entry["verdict"]),
                    _get_shrunk_oracle(entry["shrink"]),
                ]
                for entry in answer["entries"]
            ]
    return answer
