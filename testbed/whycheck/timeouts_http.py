"""Timeouts and signals: HTTP."""
import contextlib
import json
import os
import queue
import socket
import sys
import threading
import time
import urllib.request
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from fleet import FleetScenario, get_json, poll_until
from operations import NetworkScenario, request_json
from scenario import Scenario, call_api, wait_slot
from shared_steps import SoloScenario, poll_services


class ComplianceTaskStaysQueued(SoloScenario):
    """The controller never starts main's task, so main polls an unchanged status until its deadline."""
    kinds, error, documents = "timeout", "scan did not finish", {"/tasks": [], "/tasks/1": {"state": "queued"}}

    def run_main(self) -> None:
        wait_slot(2)
        path = f"/tasks/{request_json('POST', '/tasks', {'type': 'scan'})['id']}"
        poll_until(lambda: request_json("GET", path)["state"] == "done", 1.5, "scan did not finish")


class DnsNoAnswer(FleetScenario):
    """The name server forwards the zone to an upstream that does not answer, so main's query times out."""
    kinds, error, has_race = "timeout", "management address is unknown", False
    server = daemons.DNS_SERVER + '--address=/ams.test/192.0.2.1 "--server=/fra.test/127.0.0.1#$CLOSED_PORT"'

    def run_main(self) -> None:
        import dns.exception
        import dns.resolver
        resolver = dns.resolver.Resolver(configure=False)
        resolver.nameservers, resolver.port, resolver.lifetime = ["127.0.0.1"], int(os.environ["SERVER_PORT"]), 1
        wait_slot(2)
        for site in ("ams", "fra"):
            try:
                call_api("PUT", f"/addresses/{site}", resolver.resolve(f"gw.{site}.test")[0].address)
            except dns.exception.Timeout:
                raise SystemExit("management address is unknown")


class RestGatewayTimeout(FleetScenario):
    """The API behind nginx is too slow for main's own large query, so nginx answers 504 to both attempts."""
    kinds, error, has_race = "timeout error_reply", "inventory could not be loaded", False
    server = daemons.format_nginx_server("", "location / { proxy_pass $API; proxy_read_timeout 700ms; }")
    documents, delays = {"/status": "ok"}, {"GET /interfaces": [2, 2]}

    def run_main(self) -> None:
        wait_slot(1)
        urllib.request.urlopen(daemons.get_server_url("/status")).close()
        for _ in range(2):
            with contextlib.suppress(OSError), urllib.request.urlopen(
                    daemons.get_server_url("/interfaces?limit=0")) as response:
                return print(json.load(response))
        raise SystemExit("inventory could not be loaded")


class RestJobStuck(FleetScenario):
    """The controller's task for main's request stays `pending`, so main's polling reaches its deadline."""
    kinds, error, has_race = "timeout", "provisioning did not finish", False
    documents = {"/tasks": [], "/tasks/1": {"state": "pending"}}
    shell = {"main": """wait_slot 1; id=$(call_api POST /tasks '{"template": "branch"}' | jq .id)
for attempt in 1 2 3 4 5 6; do [[ $(call_api GET "/tasks/$id" | jq -r .state) == done ]] && exit; sleep 0.25; done
exit_with_error 'provisioning did not finish'"""}


class SlowEndpointAlone(Scenario):
    """The API is slow to answer GET /search. No other client delays it."""
    kinds, error, has_race = "timeout", "Read timed out", False
    documents = {"/search": [], "/health": "up"}
    delays = {"GET /search": [3], "GET /health": [3]}
    shell = {"prober": 'wait_slot 4; curl -s "$API/health"'}

    def run_main(self) -> None:
        wait_slot(1)
        call_api("GET", "/search", timeout=1.2)


class JobNeverFinishes(Scenario):
    """The service never finishes job 12, so main's polling reaches its deadline."""
    kinds, error, has_race = "timeout unexpected_value", "deadline exceeded", False
    documents = {"/jobs/12": {"state": "running"}}

    def run_main(self) -> None:
        for slot in range(6):
            wait_slot(slot)
            if call_api("GET", "/jobs/12").json()["state"] == "done":
                return
        raise SystemExit("deadline exceeded")


class BusyAPIFromOtherRun(Scenario):
    """exporter, in another run, occupies the single-threaded API with GET /export, so main's curl times out."""
    kinds, error = "timeout", "inventory unavailable"
    is_serial, other_run = True, ("exporter",)
    documents = {"/export": [1, 2], "/hosts/web1": {"rack": 4}}
    delays = {"GET /export": [2.5]}
    shell = {"exporter": 'wait_slot 0; curl -sf "$API/export"',
             "main": 'wait_slot 2; curl -sf -m 1 "$API/hosts/web1" || exit_with_error "inventory unavailable"'}


class InventorySlowOnEveryRetry(NetworkScenario):
    """The inventory is slow for each of main's three attempts at an unpaginated query."""
    kinds, error, has_race, delays = "timeout", "sync abandoned", False, {"GET /interfaces": [2, 2, 2]}

    def run_main(self) -> None:
        session = requests.Session()
        session.mount("http://", requests.adapters.HTTPAdapter(max_retries=2))
        wait_slot(2)
        try:
            session.get(os.environ["API"] + "/interfaces?limit=0", timeout=0.5)
        except requests.RequestException:
            sys.exit("sync abandoned")


class ExportStarvesInventoryWorker(NetworkScenario):
    """export, in another run, occupies the only worker of the inventory, so main's Node.js request times out."""
    kinds, error, is_serial, other_run = "timeout lock_wait", "inventory is unreachable", True, ("export",)
    delays = {"PUT /reports": [3.8]}
    files = {"lookup.js": """require('http').get(process.env.API + '/alerts', {timeout: 900}, reply => reply.resume())
.on('timeout', () => { console.error('inventory is unreachable'); process.exit(1); });"""}
    shell = {"export": "wait_slot 2; call_api PUT /reports/cables '{\"limit\": 0}'",
             "main": "wait_slot 4; node lookup.js"}


class TaskRemainsQueuedOnController(NetworkScenario):
    """The controller never starts main's task, so main's polling reaches its deadline."""
    kinds, error, has_race = "timeout", "discovery did not complete", False

    def run_main(self) -> None:
        wait_slot(1)
        request_json("PUT", "/tasks/88", {"state": "queued"})
        poll_until(lambda: get_json("/tasks/88")["state"] == "done", 1.5, "discovery did not complete")


class ProxyGivesUpOnUpstream(NetworkScenario):
    """nginx answers 504 because the inventory behind it is slower than proxy_read_timeout."""
    kinds, error, has_race, delays = "timeout error_reply", "504", False, {"GET /topology": [3]}
    server = daemons.format_nginx_server("", "location / { proxy_pass $API; proxy_read_timeout 1s; }")

    def run_main(self) -> None:
        wait_slot(2)
        urllib.request.urlopen(daemons.get_server_url("/topology"), timeout=10)


class RateLimitSpentByCrawler(NetworkScenario):
    """crawler spends the shared request quota, so main receives 429 until its retry deadline passes."""
    kinds, error = "timeout observed_write", "deadline exceeded"
    shell = {"crawler": 'wait_slot 0; for page in 1 2 3 4 5; do call_api GET "/v1/clients?page=$page"; done'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if not path.startswith("/v1/"):
            return None
        state["request_count"] = state.get("request_count", 0) + 1
        return (429, {"error": "too many requests"}) if state["request_count"] > 5 else (200, [])

    def run_main(self) -> None:
        wait_slot(6)
        poll_until(lambda: call_api("PUT", "/v1/ssids/2", {"enabled": True}).ok, 1, "deadline exceeded", 0.3)


class GatewayTimeoutBehindExport(Scenario):
    """export occupies the single-threaded API, so nginx answers main with 504."""
    kinds, error, is_serial = "timeout lock_wait", "search failed", True
    documents, delays = {"/export": 1, "/search": 2}, {"GET /export": [2.5]}
    server = daemons.format_nginx_server("", "location / { proxy_pass $API; proxy_read_timeout 700ms; } "
                                             "location /export { proxy_pass $API; }")
    shell = {"export": 'wait_slot 0; curl -s "http://127.0.0.1:$SERVER_PORT/export"',
             "main": 'wait_slot 3; curl -sf "http://127.0.0.1:$SERVER_PORT/search" || exit_with_error "search failed"'}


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
