"""The unrecorded services of the scenarios. All listen on loopback, on ports that the kernel picks."""
import contextlib
import copy
import http.server
import json
import pathlib
import shutil
import socket
import socketserver
import subprocess
import tempfile
import threading
import time
from typing import Any, Iterator

from scenario import Scenario


def reserve_port(stack: contextlib.ExitStack) -> str:
    """Return a port that refuses connections, and that only a server with SO_REUSEADDR can bind."""
    reservation = stack.enter_context(socket.socket())
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    reservation.bind(("127.0.0.1", 0))
    return str(reservation.getsockname()[1])


def start_server(stack: contextlib.ExitStack, command: str, probe: str, **options: Any) -> None:
    """Start `command`, and return when the command `probe` succeeds."""
    server = subprocess.Popen(command.split(), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, **options)
    stack.callback(server.wait)
    stack.callback(server.terminate)
    while subprocess.run(probe.split(), capture_output=True).returncode:
        if server.poll() is not None:
            raise RuntimeError(f"{command} exited with {server.returncode}")
        time.sleep(0.1)


def start_redis(stack: contextlib.ExitStack) -> str:
    port = reserve_port(stack)
    directory = stack.enter_context(tempfile.TemporaryDirectory())
    start_server(stack, f"redis-server --bind 127.0.0.1 --port {port} --enable-debug-command yes --dir {directory}",
                 f"redis-cli -p {port} ping")
    return port


def start_databases(stack: contextlib.ExitStack) -> dict[str, str]:
    """Start the servers that all scenarios share, and return their environment variables. It requires root."""
    directory = stack.enter_context(tempfile.TemporaryDirectory(dir="/dev/shm"))
    shutil.chown(directory, "postgres")
    postgres_port, mysql_port, etcd_port, peer_port = (reserve_port(stack) for _ in range(4))
    programs = max(pathlib.Path("/usr/lib/postgresql").glob("*/bin"))
    subprocess.run([programs / "initdb", "-N", "-A", "trust", f"{directory}/pg"], user="postgres", cwd=directory,
                   check=True, capture_output=True)
    start_server(stack, f"{programs}/postgres -D {directory}/pg -F -h 127.0.0.1 -p {postgres_port} -k {directory}",
                 f"{programs}/pg_isready -h 127.0.0.1 -p {postgres_port}", user="postgres", cwd=directory)
    mysql_options = f"--no-defaults --user=root --datadir={directory}/mysql --innodb-log-file-size=8M"
    subprocess.run(f"mariadb-install-db {mysql_options}".split(), check=True, capture_output=True)
    start_server(stack, f"mariadbd {mysql_options} --skip-grant-tables --bind-address=127.0.0.1 --port={mysql_port} "
                 f"--socket={directory}/mysql.sock", f"mariadb-admin -h 127.0.0.1 -P {mysql_port} ping")
    endpoint = f"http://127.0.0.1:{etcd_port}"
    start_server(stack, f"etcd --data-dir {directory}/etcd --listen-client-urls {endpoint} --advertise-client-urls "
                 f"{endpoint} --listen-peer-urls http://127.0.0.1:{peer_port}", f"etcdctl --endpoints {endpoint} get x")
    return {"PGHOST": "127.0.0.1", "PGPORT": postgres_port, "PGUSER": "postgres", "PGSSLMODE": "disable",
            "MYSQL_HOST": "127.0.0.1", "MYSQL_TCP_PORT": mysql_port, "ETCDCTL_ENDPOINTS": endpoint,
            "STATS_PORT": start_redis(stack), "METRICS_PORT": reserve_port(stack)}


class Backend:
    """The state behind the HTTP service and the device of one scenario."""

    def __init__(self, scenario: Scenario, number: int) -> None:
        self.scenario = scenario
        self.state = copy.deepcopy(scenario.documents)
        if scenario.device_count > 1:
            self.state["number"] = number
        self.delays = copy.deepcopy(scenario.delays)
        self.lock: Any = threading.Lock() if scenario.is_serial else contextlib.nullcontext()

    @contextlib.contextmanager
    def pace_request(self, request: str) -> Iterator[None]:
        with self.lock:
            yield
            for prefix, delays in self.delays.items():
                if request.startswith(prefix) and delays:
                    time.sleep(delays.pop(0))

    def answer_http(self, method: str, path: str, body: Any, precondition: str) -> tuple[int, Any]:
        if reply := self.scenario.handle_http(self.state, method, path, body):
            return reply
        if precondition and precondition != self.get_etag(path):
            return 412, {"error": "precondition failed"}
        if method == "PUT":
            self.state[path] = body
            return 200, body
        if path not in self.state:
            return 404, {"error": "not found"}
        if method == "POST":
            self.state[path].append(body)
            return 201, {"id": len(self.state[path])}
        if method == "PATCH":
            self.state[path].update(body)
        return 200, self.state.pop(path) if method == "DELETE" else self.state[path]

    def get_etag(self, path: str) -> str:
        return f'"{hash(json.dumps(self.state.get(path))) & 0xffffff:x}"'

    def answer_command(self, words: list[str]) -> str:
        if (reply := self.scenario.handle_command(self.state, words)) is not None:
            return reply
        key = " ".join(words[1:])
        if words[0] == "show":
            return str(self.state.get(key, "% no such entry"))
        if words[0] == "set":
            self.state[" ".join(words[1:-1])] = words[-1]
        elif words[0] == "delete":
            self.state.pop(key, None)
        return "ok"


class HTTPHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Any

    def handle_request(self) -> None:
        backend = self.server.backend
        body = json.loads(self.rfile.read(int(self.headers.get("Content-Length", 0))) or "null")
        with backend.pace_request(f"{self.command} {self.path}"):
            status, reply = backend.answer_http(self.command, self.path, body, self.headers.get("If-Match", ""))
            payload = reply.encode() if isinstance(reply, str) else json.dumps(reply).encode()
        self.send_response_only(status)
        self.send_header("ETag", backend.get_etag(self.path))
        self.send_header("Content-Length", str(len(payload)))
        self.end_headers()
        self.wfile.write(payload)

    do_GET = do_PUT = do_POST = do_PATCH = do_DELETE = handle_request


class DeviceHandler(socketserver.StreamRequestHandler):
    server: Any

    def handle(self) -> None:
        for line in self.rfile:
            with self.server.backend.pace_request(line.decode()):
                reply = self.server.backend.answer_command(line.decode().split())
            self.wfile.write(reply.encode() + b"\n")


class Server(socketserver.ThreadingTCPServer):
    daemon_threads = True
    request_queue_size = 64
    backend: Backend

    def finish_request(self, request: Any, client_address: Any) -> None:
        """Serve a connection. A handler closes it by raising ConnectionError, and clients that time out reset it."""
        with contextlib.suppress(ConnectionError):
            super().finish_request(request, client_address)


def start_device(stack: contextlib.ExitStack, scenario: Scenario, number: int) -> tuple[str, str]:
    """Start an HTTP service and a command line with one state, and return the URL and the port."""
    backend = Backend(scenario, number)
    ports = []
    for handler in (HTTPHandler, DeviceHandler):
        server = stack.enter_context(Server(("127.0.0.1", 0), handler))
        server.backend = backend
        threading.Thread(target=server.serve_forever, daemon=True).start()
        stack.callback(server.shutdown)
        ports.append(server.server_address[1])
    return f"http://127.0.0.1:{ports[0]}", str(ports[1])


def start_backend(stack: contextlib.ExitStack, scenario: Scenario) -> dict[str, str]:
    """Start the servers of one scenario, and return their environment variables."""
    urls, ports = zip(*(start_device(stack, scenario, number) for number in range(scenario.device_count)))
    return {"API": urls[0], "DEVICE_PORT": ports[0], "APIS": " ".join(urls), "DEVICE_PORTS": " ".join(ports),
            "REDIS_PORT": start_redis(stack), "CLOSED_PORT": reserve_port(stack), "SERVER_PORT": reserve_port(stack)}
