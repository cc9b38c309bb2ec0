"""Waits for locks, capacity and other waiters, with HTTP services."""
import os
import queue
import socket
import threading
import time
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from fixtures import poll_services
from scenario import Scenario, call_api, require_condition, wait_slot


class GatewayTimeoutBehindExport(Scenario):
    """export occupies the single-threaded API, so nginx answers main with 504."""
    kinds, error, is_serial = "timeout lock_wait", "search failed", True
    documents, delays = {"/export": 1, "/search": 2}, {"GET /export": [2.5]}
    server = daemons.format_nginx_server("", "location / { proxy_pass $API; proxy_read_timeout 700ms; } "
                                             "location /export { proxy_pass $API; }")
    shell = {"export": 'wait_slot 0; curl -s "http://127.0.0.1:$SERVER_PORT/export"',
             "main": 'wait_slot 3; curl -sf "http://127.0.0.1:$SERVER_PORT/search" || exit_with_error "search failed"'}


class QuotaUsedByScraper(Scenario):
    """scraper uses up the API's quota, so main gets 429. checker made one request."""
    kinds, error, documents = "lock_wait", "no inventory", {"/hosts": [], "/ping": 1}
    shell = {"scraper": 'wait_slot 0; curl -s "$API/hosts?page=[1-12]"', "checker": 'wait_slot 1; curl -s "$API/ping"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        state["count"] = state.get("count", 0) + 1
        return (429, {"error": "slow down"}) if state["count"] > 14 else (200, [])

    def run_main(self) -> None:
        wait_slot(4)
        require_condition(call_api("GET", "/hosts").ok, "no inventory")


class DownloadStallsHalfway(Scenario):
    """nginx sends the start of the image and then throttles it, so main's read times out."""
    kinds, error, has_race = "timeout", "image incomplete", False
    setup = "head -c 90000 /dev/zero >os.bin"
    server = daemons.format_nginx_server("", "limit_rate_after 20k; limit_rate 1;")

    def run_main(self) -> None:
        wait_slot(0)
        try:
            requests.get(daemons.get_server_url("/os.bin"), timeout=0.6)
        except requests.RequestException:
            raise SystemExit("image incomplete")


class RecordedServerBusyWithOtherClient(Scenario):
    """The recorded single-threaded broker serves bulk's request, for which it waits on the API, while main waits."""
    kinds, error, documents, delays = "timeout lock_wait", "broker is silent", {"/big": 1}, {"GET /big": [2.5]}

    def run_broker(self) -> None:
        with socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"]))) as listener:
            with listener.accept()[0] as connection:
                call_api("GET", connection.recv(99).decode().split()[1])
                connection.sendall(b"done\n")

    def call_broker(self, slot: int, request: bytes, timeout: float) -> None:
        wait_slot(slot)
        connection = socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"])), timeout)
        connection.sendall(request)
        connection.recv(99)

    def run_bulk(self) -> None:
        self.call_broker(1, b"fetch /big\n", 9)

    def run_main(self) -> None:
        try:
            self.call_broker(3, b"fetch /small\n", 0.8)
        except OSError:
            raise SystemExit("broker is silent")


class QueueConsumerStarvedBySlowThread(Scenario):
    """main's queue.get expires because its producer thread waits for a slow GET /metrics."""
    kinds, error, has_race = "timeout lock_wait", "Empty", False
    documents, delays = {"/metrics": 1}, {"GET /metrics": [3]}

    def run_main(self) -> None:
        results: queue.Queue[Any] = queue.Queue()
        wait_slot(0)
        threading.Thread(target=lambda: results.put(call_api("GET", "/metrics")), daemon=True).start()
        time.sleep(0.1)
        results.get(timeout=1)


class SingleWorkerProxyQueue(Scenario):
    """Both workers of the API are busy with the requests of east and west, so main's request waits."""
    kinds, error = "timeout lock_wait", "netbox is slow"
    documents, delays = {"/east": 1, "/west": 1, "/prefixes": 1}, {"GET /east": [3], "GET /west": [3]}
    server = ('exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork,max-children=2" "TCP:${API#http://}"')
    shell = {"east": 'wait_slot 0; curl -s "127.0.0.1:$SERVER_PORT/east"',
             "west": 'wait_slot 1; curl -s "127.0.0.1:$SERVER_PORT/west"'}

    def run_main(self) -> None:
        wait_slot(3)
        try:
            requests.get(daemons.get_server_url("/prefixes"), timeout=1)
        except requests.Timeout:
            raise SystemExit("netbox is slow")


class NoclobberLockHeldDuringRsync(Scenario):
    """mirror created sync.lck with noclobber and waits for the API, so main's attempts fail."""
    kinds, error, documents, delays = "lock_wait", "mirror is locked", {"/list": 1}, {"GET /list": [2.3]}
    shell = {"mirror": 'wait_slot 0; (set -C; : >sync.lck); curl -s "$API/list"; rm sync.lck',
             "main": "for slot in 2 3 4 5; do wait_slot $slot; (set -C; : >sync.lck) 2>/dev/null && exit; done\n"
                     "exit_with_error 'mirror is locked'"}


class RefusedWhileServerIsGone(Scenario):
    """The recorded relay has exited, so main's connection attempts are refused."""
    kinds, error = "error timeout", "relay unreachable"
    shell = {"relay": 'wait_slot 0; timeout 0.3 nc -l 127.0.0.1 "$SERVER_PORT" || true',
             "main": 'for slot in 3 4 5; do wait_slot $slot; curl -s "127.0.0.1:$SERVER_PORT" && exit; done\n'
                     "exit_with_error 'relay unreachable'"}


class CronOverlapSkipsRun(Scenario):
    """previous still holds the flock because its curl is slow, so main's flock -n fails."""
    kinds, error, documents, delays = "lock_wait", "already running", {"/sync": 1}, {"GET /sync": [2]}
    shell = {"previous": 'wait_slot 0; flock -n cron.lock curl -s "$API/sync"',
             "main": "wait_slot 3; flock -n cron.lock true || exit_with_error 'already running'"}


class ProxyHasOneBackendSlot(Scenario):
    """nginx permits one upstream connection, which export uses, so main gets 502."""
    kinds, error = "lock_wait timeout", "gateway refused"
    documents, delays = {"/export": 1, "/hosts": 2}, {"GET /export": [2]}
    server = daemons.format_nginx_server("upstream api { server ${API#http://} max_conns=1; }",
                                         "location / { proxy_pass http://api; }")
    shell = {"export": 'wait_slot 0; curl -s "http://127.0.0.1:$SERVER_PORT/export"'}

    def run_main(self) -> None:
        wait_slot(3)
        require_condition(requests.get(daemons.get_server_url("/hosts")).ok, "gateway refused")


class SlowEndpointBesideIdleSession(Scenario):
    """GET /report is slow by itself. dashboard's idle keep-alive connection is irrelevant."""
    kinds, error, has_race = "timeout", "no report", False
    documents, delays = {"/report": 1, "/health": 1}, {"GET /report": [3]}

    def run_dashboard(self) -> None:
        session = requests.Session()
        session.get(os.environ["API"] + "/health")
        wait_slot(9)

    shell = {"main": 'wait_slot 2; wget -q -t 1 -T 1 -O- "$API/report" || exit_with_error "no report"'}


class TwoIndependentSlowRequests(Scenario):
    """The API is concurrent, and GET /audit is slow by itself. crawler's slow request and probe are irrelevant."""
    kinds, error, has_race = "timeout", "audit missing", False
    documents, delays = {"/audit": 1, "/crawl": 1, "/up": 1}, {"GET /audit": [3], "GET /crawl": [3]}
    shell = {"crawler": 'wait_slot 0; curl -s "$API/crawl"', "probe": 'wait_slot 1; curl -s "$API/up"',
             "main": 'wait_slot 3; curl -s -m 1 "$API/audit" || exit_with_error "audit missing"'}


class NodeFetchAbortedByBusyAPI(Scenario):
    """reindexer occupies the single-threaded API, and main's node client aborts its request."""
    kinds, error, is_serial = "timeout", "lookup aborted", True
    documents, delays = {"/reindex": [], "/sites": []}, {"POST /reindex": [3.5]}
    files = {"get.js": "require('http').get(process.env.API + '/sites', {timeout: 800}).on('timeout', () => {\n"
                       "console.error('lookup aborted'); process.exit(1)})"}
    shell = {"reindexer": 'wait_slot 0; curl -s -d 1 "$API/reindex"', "main": "wait_slot 2; node get.js"}


class SerialAPIBusyWithUpload(Scenario):
    """uploader's PUT occupies the single-threaded API, and each of main's retries times out."""
    kinds, error, run_poller, is_serial = "timeout", "no token", poll_services, True
    delays = {"PUT /images": [2.5]}
    shell = {"uploader": 'wait_slot 2; curl -s -X PUT -d 1 "$API/images/9"'}

    def run_main(self) -> None:
        wait_slot(4)
        for _ in range(3):
            try:
                call_api("GET", "/token", timeout=0.3)
                return
            except requests.Timeout:
                continue
        raise SystemExit("no token")


class RestLeaseHeld(Scenario):
    """canary holds the lease of pod 4, so main's POSTs get 409."""
    kinds, error, run_poller = "lock_wait", "pod is leased", poll_services
    shell = {"canary": """wait_slot 0; curl -s -d '"canary"' "$API/pods/4/lease"; wait_slot 10""",
             "main": """for slot in 2 3 4 5; do wait_slot $slot; curl -sf -d '"ci"' "$API/pods/4/lease" && exit\n"""
                     "done; exit_with_error 'pod is leased'"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if method != "POST":
            return None
        return (200, {}) if state.setdefault(path, body) == body else (409, {"error": "conflict"})


class NginxConnectionLimitOfTwo(Scenario):
    """left and right download through both permitted connections, so main gets 429."""
    kinds, error, run_poller = "lock_wait", "429", poll_services
    setup = "head -c 40000 /dev/zero >big.bin; echo 1 >small.bin"
    server = daemons.format_nginx_server(r"limit_conn_zone \$server_port zone=z:1m;",
                                         "limit_conn z 2; limit_conn_status 429; limit_rate 10k;")
    shell = {name: 'wait_slot 0; curl -s "127.0.0.1:$SERVER_PORT/big.bin"' for name in ("left", "right")}

    def run_main(self) -> None:
        wait_slot(3)
        requests.get(daemons.get_server_url("/small.bin")).raise_for_status()


class ApiRejectsWhileJobRuns(Scenario):
    """auditor's POST /scans is in progress, so main's POST /deploys gets 409."""
    kinds, error = "lock_wait", "deploy refused"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if method != "POST":
            return None
        if state.get("running"):
            return 409, {"error": "another operation is in progress"}
        state["running"] = True
        time.sleep(2)
        return 200, {}

    shell = {"auditor": 'wait_slot 0; curl -s -d 1 "$API/scans"',
             "main": 'wait_slot 3; curl -sf -d 2 "$API/deploys" || exit_with_error "deploy refused"'}


class ServiceInMaintenanceAlone(Scenario):
    """The API answers 503 to everyone. checker's earlier request is irrelevant."""
    kinds, error, has_race = "error", "api is down", False
    shell = {"checker": 'wait_slot 1; curl -s "$API/up"',
             "main": 'wait_slot 2; curl -sf --retry 1 "$API/hosts" || exit_with_error "api is down"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return 503, {"error": "maintenance"}


class TLSHandshakeUnanswered(Scenario):
    """The server accepts and never answers the ClientHello."""
    kinds, error, has_race = "timeout", "controller unreachable", False
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'

    def run_main(self) -> None:
        wait_slot(0)
        try:
            requests.get(f"https://127.0.0.1:{os.environ['SERVER_PORT']}/", timeout=0.7)
        except requests.RequestException:
            raise SystemExit("controller unreachable")


class CallbackArrivesTooLate(Scenario):
    """installer connects to main's listener only after main's accept has timed out, because of a slow download."""
    kinds, error, documents, delays = "early_read timeout", "never phoned home", {"/image": 1}, {"GET /image": [2]}
    shell = {"installer": 'wait_slot 0; curl -s "$API/image"; nc -z 127.0.0.1 "$SERVER_PORT" || true'}

    def run_main(self) -> None:
        listener = socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"])))
        wait_slot(1)
        listener.settimeout(1)
        try:
            listener.accept()
        except OSError:
            raise SystemExit("never phoned home")
