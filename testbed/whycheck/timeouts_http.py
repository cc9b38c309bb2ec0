"""Timeouts in which another client takes part, with HTTP services."""
import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from fixtures import WAIT
from fleet import FleetScenario, get_json, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import Scenario, call_api, connect_postgres, require_condition, run_sql, wait_slot


class RubyExportStallsNodeLookup(NetworkScenario):
    """report's export occupies the only worker of the inventory, so main's fetch is aborted by its timeout."""
    kinds, error, is_serial, delays = WAIT, "lookup failed: ", True, {"GET /export": [3.5]}
    documents = {"/racks/4": {"units": 42}}
    shell = {"report": """wait_slot 1; ruby -rnet/http -e 'Net::HTTP.get(URI(ENV["API"] + "/export?limit=0"))'""",
             "main": """wait_slot 4; node -e 'fetch(process.env.API + "/racks/4", {signal: AbortSignal.timeout(1200)})
.then(reply => reply.json()).catch(error => { console.error("lookup failed: " + error.name); process.exit(1) })'"""}


class DhcpLockDirectoryHeldForReload(NetworkScenario):
    """leases holds the lock directory during a slow reload, so main's mkdir retries run out."""
    kinds, error, delays = WAIT, "reservation not added", {"PUT /dhcp": [3]}
    shell = {"leases": "wait_slot 1; mkdir dhcp.lock; call_api PUT /dhcp/reload '{}'; rmdir dhcp.lock",
             "main": """wait_slot 4; attempt=0
until mkdir dhcp.lock 2>/dev/null; do ((++attempt < 5)) || exit_with_error 'reservation not added'; sleep 0.2; done
echo 'host sw9' >>dhcpd.conf; rmdir dhcp.lock"""}


class RestJobSuperseded(FleetScenario):
    """compliance submits a deployment that supersedes main's job, so that job never reaches `success`."""
    kinds, error = "write_conflict timeout", "deployment timed out"
    shell = {"compliance": """wait_slot 3; call_api POST /deployments '{"target": "fw1"}'"""}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        start_times = state.setdefault("start_times", [])
        if path == "/deployments":
            start_times.append(time.monotonic())
            return 202, {"url": f"/deployments/{len(start_times)}"}
        if path.startswith("/deployments/"):
            if int(path.split("/")[2]) < len(start_times):
                return 200, {"status": "superseded"}
            return 200, {"status": "success" if time.monotonic() > start_times[-1] + 1.4 else "running"}
        return None

    def run_main(self) -> None:
        wait_slot(0)
        url = call_api("POST", "/deployments", {"target": "fw1"}).json()["url"]
        poll_until(lambda: get_json(url)["status"] in ("success", "failed"), 2.2, "deployment timed out", 0.3)


class PidFileOverlappingCron(FleetScenario):
    """The previous cron run is slow and still owns the PID file, so main stops waiting for it."""
    kinds, error, other_run, delays = "lock_wait", "missed its schedule", ("previous",), {"GET /zones": [3.2]}
    job = """for attempt in 1 2 3 4; do
  if (set -o noclobber; echo $$ >sync.pid) 2>/dev/null; then
    call_api GET /zones >zones.json; rm sync.pid; exit
  fi; sleep 0.3
done; exit_with_error 'the job missed its schedule'"""
    shell = {"previous": "wait_slot 0\n" + job, "main": "wait_slot 3\n" + job}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (200, ["example.test"]) if path == "/zones" else None


class RubyHoldsLeaseFile(FleetScenario):
    """The Ruby script pruner holds the flock of the reservations file during a slow request; main's flock times out."""
    kinds, error, delays = "lock_wait", "reservation was not added", {"GET /active": [3]}
    files = {"reservations.conf": "02:00:00:00:00:01\n", "prune.rb": """require 'net/http'
File.open('reservations.conf', 'r+') do |file|
  file.flock(File::LOCK_EX)
  file.each_line { |mac| Net::HTTP.get(URI("#{ENV['API']}/active/#{mac.strip}")) }
end
"""}
    shell = {"pruner": "wait_slot 0; ruby prune.rb",
             "main": """wait_slot 5; { flock -w 1 9 || exit_with_error 'reservation was not added'
echo 02:00:00:00:00:02 >&9; } 9>>reservations.conf"""}


class RetriedCharge(Scenario):
    """main's POST /charges times out after it took effect, and the retry applies it again."""
    kinds, error = "duplicate_retry", "ledger does not balance"
    documents = {"/charges": []}
    delays = {"POST /charges": [1.5]}

    def run_main(self) -> None:
        for _ in range(3):
            try:
                call_api("POST", "/charges", {"customer": "kim", "cents": 1250}, timeout=0.6)
                break
            except requests.Timeout:
                continue
        total = sum(charge["cents"] for charge in call_api("GET", "/charges").json())
        require_condition(total == 1250, "ledger does not balance")


class BusyAPIFromOtherRun(Scenario):
    """exporter, in another run, occupies the single-threaded API with GET /export, so main's curl times out."""
    kinds, error = "timeout", "inventory unavailable"
    is_serial, other_run = True, ("exporter",)
    documents = {"/export": [1, 2], "/hosts/web1": {"rack": 4}}
    delays = {"GET /export": [2.5]}
    shell = {"exporter": 'wait_slot 0; curl -sf "$API/export"',
             "main": 'wait_slot 2; curl -sf -m 1 "$API/hosts/web1" || exit_with_error "inventory unavailable"'}


class CurlRetriesTicket(Scenario):
    """curl --retry repeats a POST that timed out after it took effect, so two tickets exist."""
    kinds, error = "duplicate_retry", "on-call was paged"
    documents = {"/tickets": []}
    delays = {"POST /tickets": [2]}
    shell = {"main": """wait_slot 0; curl -s -m 0.7 --retry 2 -d '{"title": "fan"}' "$API/tickets"\n"""
                     '[[ $(curl -s "$API/tickets" | jq length) == 1 ]] || exit_with_error "on-call was paged twice"'}


class RetriedCreateConflicts(Scenario):
    """main's POST /networks times out after it took effect, and the retry is rejected with 409."""
    kinds, error = "duplicate_retry", "provisioning stopped"
    documents = {"/networks": []}
    delays = {"POST /networks": [1.5]}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (409, {"error": "exists"}) if method == "POST" and body in state[path] else None

    def run_main(self) -> None:
        try:
            reply = call_api("POST", "/networks", {"name": "dmz"}, timeout=0.6)
        except requests.Timeout:
            reply = call_api("POST", "/networks", {"name": "dmz"})
        require_condition(reply.ok, "provisioning stopped")


class RestSingleWorkerExport(FleetScenario):
    """exporter's slow request occupies the API's only worker, so both attempts of main's lookup time out."""
    kinds, error, is_serial = "timeout lock_wait", "could not look up the device", True
    documents, delays = {"/devices/12": {"name": "edge12"}}, {"GET /export": [3]}
    shell = {"exporter": 'wait_slot 2; curl -s -o export.json "$API/export?limit=0"',
             "main": """wait_slot 4; curl -sf -m 0.4 --retry 1 --retry-delay 1 "$API/devices/12" | jq -e .name ||
exit_with_error 'could not look up the device'"""}


class RestWaitsForDatabaseLock(FleetScenario):
    """fixup locks the row of prefix 5 directly in PostgreSQL, and the API's UPDATE for main's PATCH waits for it."""
    kinds, error = "lock_wait timeout", "Read timed out"
    postgres = "CREATE TABLE prefixes(id int PRIMARY KEY, role text); INSERT INTO prefixes VALUES (5, 'p2p')"
    files = {"api.py": """import flask, os, psycopg2
app = flask.Flask("api")
@app.patch("/prefixes/<int:prefix_id>")
def update_prefix(prefix_id):
    with psycopg2.connect("") as database:
        database.cursor().execute("UPDATE prefixes SET role = %s WHERE id = %s",
                                  (flask.request.json["role"], prefix_id))
    return {"id": prefix_id}
app.run("127.0.0.1", int(os.environ["SERVER_PORT"]))
"""}
    server = "exec /usr/bin/python3 api.py"

    def run_fixup(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(0)
            run_sql(database, "UPDATE prefixes SET role = upper(role) WHERE id = 5")
            wait_slot(12)

    def run_main(self) -> None:
        wait_slot(4)
        requests.patch(f"http://127.0.0.1:{os.environ['SERVER_PORT']}/prefixes/5", json={"role": "loopback"},
                       timeout=1).raise_for_status()


class RestRateLimitShared(FleetScenario):
    """crawler's threads use up the request quota of the shared token, so main gets 429 until its retries end."""
    kinds, error = "lock_wait timeout", "sync did not finish in time"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if not path.startswith("/v1/"):
            return None
        state["request_count"] = state.get("request_count", 0) + 1
        return (429, {"error": "quota exceeded"}) if state["request_count"] > 12 else (200, {"status": "online"})

    def run_crawler(self) -> None:
        wait_slot(2)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda index: call_api("GET", f"/v1/clients/{index}"), range(11)))

    def run_main(self) -> None:
        session = requests.Session()
        retry = requests.adapters.Retry(3, status_forcelist=[429], backoff_factor=0.2)
        session.mount("http://", requests.adapters.HTTPAdapter(max_retries=retry))
        try:
            for slot in (0, 5):
                wait_slot(slot)
                session.get(f"{os.environ['API']}/v1/switches/{slot}", timeout=5)
        except requests.RequestException:
            raise SystemExit("sync did not finish in time")


class HTTPCheckoutHeld(Scenario):
    """tester holds the reservation /rigs/3/reservation, so each of main's attempts gets 423."""
    kinds, error = "lock_wait write_conflict", "no hardware"
    shell = {"tester": """wait_slot 0; curl -s -X PUT -d '"tester"' "$API/rigs/3/reservation"\n"""
                       'wait_slot 10; curl -s -X DELETE "$API/rigs/3/reservation"',
             "main": """for slot in 2 4 6; do wait_slot $slot; curl -sf -X PUT -d '"ci"' "$API/rigs/3/reservation" """
                     '&& exit; done; exit_with_error "no hardware became available"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (423, {"error": "reserved"}) if method == "PUT" and path in state else None


class GatewayTimeoutRetried(Scenario):
    """POST /servers takes effect but returns 504, and the adapter's retry creates a second server."""
    kinds, error = "duplicate_retry", "ValueError"
    documents = {"/servers": []}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if method == "POST" and not state[path]:
            state[path].append(body)
            return 504, "upstream timed out"
        return None

    def run_main(self) -> None:
        session = requests.Session()
        retry = requests.adapters.Retry(total=2, status_forcelist=[504], allowed_methods=None)
        session.mount("http://", requests.adapters.HTTPAdapter(max_retries=retry))
        wait_slot(0)
        session.post(os.environ["API"] + "/servers", json={"size": "large"})
        (server,) = session.get(os.environ["API"] + "/servers").json()


class ZoneFlockHeldByTransfer(NetworkScenario):
    """transfer holds the flock of the zone during a slow API call, so main's `flock -w 1` gives up."""
    kinds, error, delays = "lock_wait timeout", "zone was not regenerated", {"PUT /secondary": [3]}
    shell = {"transfer": "wait_slot 1; exec 9>zone.lock; flock 9; call_api PUT /secondary '{}'",
             "main": """wait_slot 4; flock -w 1 zone.lock sh -c 'echo "sw1 A 10.0.0.1" >>zone.db' ||
exit_with_error 'zone was not regenerated'"""}


class JobCancelledByNewerPush(NetworkScenario):
    """hotfix replaces main's job on the controller, so the status for which main polls never appears."""
    kinds, error = "overwritten_write write_conflict", "controller did not finish"
    shell = {"hotfix": "wait_slot 4; call_api PUT /fabric/deployment '{\"revision\": 92}'"}

    def run_main(self) -> None:
        wait_slot(1)
        request_json("PUT", "/fabric/deployment", {"revision": 91})
        apply_commands("show system uptime")
        wait_slot(7)
        poll_until(lambda: get_json("/fabric/deployment")["revision"] == 91, 1, "controller did not finish")


class ExportStarvesInventoryWorker(NetworkScenario):
    """export, in another run, occupies the only worker of the inventory, so main's Node.js request times out."""
    kinds, error, is_serial, other_run = "timeout lock_wait", "inventory is unreachable", True, ("export",)
    delays = {"PUT /reports": [3.8]}
    files = {"lookup.js": """require('http').get(process.env.API + '/alerts', {timeout: 900}, reply => reply.resume())
.on('timeout', () => { console.error('inventory is unreachable'); process.exit(1); });"""}
    shell = {"export": "wait_slot 2; call_api PUT /reports/cables '{\"limit\": 0}'",
             "main": "wait_slot 4; node lookup.js"}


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


class FirmwareMirrorConnectionLimit(Scenario):
    """prefetch's slow download holds nginx's only permitted connection, so main gets 503 until its deadline."""
    kinds, error = "lock_wait timeout", "image was not staged"
    setup = "head -c 50000 /dev/zero >spine.bin; echo image >leaf.bin"
    server = daemons.format_nginx_server(r"limit_conn_zone \$server_port zone=mirror:1m;",
                                         "limit_conn mirror 1; limit_rate 10k;")
    shell = {"prefetch": 'wait_slot 0; wget -q -O /dev/null "http://127.0.0.1:$SERVER_PORT/spine.bin"',
             "main": 'for slot in 3 5 7; do wait_slot $slot\n'
                     'curl -sf "http://127.0.0.1:$SERVER_PORT/leaf.bin" && exit\n'
                     'done; exit_with_error "image was not staged before the deadline"'}


class RateLimiterQueueFilled(Scenario):
    """crawler's burst fills the queue of nginx's rate limiter, so main's request is delayed past its timeout."""
    kinds, error = "timeout lock_wait", "source of truth is unreachable"
    files = {"devices.json": "[]", "circuits.json": "[]"}
    server = daemons.format_nginx_server(r"limit_req_zone \$server_port zone=api:1m rate=2r/s;",
                                         "limit_req zone=api burst=20;")
    shell = {"crawler": 'wait_slot 0; curl -sf -Z --parallel-immediate '
                        '"http://127.0.0.1:$SERVER_PORT/devices.json?page=[1-8]"'}

    def run_main(self) -> None:
        wait_slot(3)
        try:
            requests.get(daemons.get_server_url("/circuits.json"), timeout=1)
        except requests.Timeout:
            raise SystemExit("source of truth is unreachable")


class AbandonedShutdownAppliesLate(Scenario):
    """drainer's PUT times out but is applied later, after main enabled the peer, and so disables it again."""
    kinds, error = "unknown_outcome overwritten_write", "traffic was not restored"
    documents = {"/bgp/peers/7": {"enabled": True}}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if body == {"enabled": False}:
            time.sleep(2)
        return None

    def run_drainer(self) -> None:
        wait_slot(0)
        try:
            call_api("PUT", "/bgp/peers/7", {"enabled": False}, timeout=0.5)
        except requests.Timeout:
            print("drain skipped")

    def run_main(self) -> None:
        wait_slot(5)
        call_api("PUT", "/bgp/peers/7", {"enabled": True})
        wait_slot(12)
        require_condition(call_api("GET", "/bgp/peers/7").json()["enabled"], "traffic was not restored")
