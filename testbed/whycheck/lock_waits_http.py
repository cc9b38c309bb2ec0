"""Waits for a lock or a resource: HTTP."""
import os
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from fleet import FleetScenario, connect_etcd, get_etcd_key, poll_until
from operations import NetworkScenario
from scenario import Scenario, call_api, require_condition, wait_slot
from shared_steps import WAIT, poll_services


class EtcdctlMutexHeldByRebalance(NetworkScenario):
    """rebalance holds the etcd mutex of the fabric for 3.5 s, so `timeout` ends main's `etcdctl lock`."""
    kinds, error = WAIT, "drain did not start"
    shell = {"rebalance": 'wait_slot 0; etcdctl lock "$PREFIX/fabric" sleep 3.5',
             "main": """wait_slot 4; timeout 1.5 etcdctl lock "$PREFIX/fabric" true 2>>jobs.log ||
exit_with_error 'drain did not start'"""}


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


class EtcdLockHeld(Scenario):
    """rollout holds the etcd lock `deploy`, so main's `etcdctl lock` is ended by timeout(1)."""
    kinds, error = "lock_wait", "deployment window missed"
    shell = {"rollout": 'wait_slot 0; etcdctl lock "$PREFIX/deploy" sleep 3.5',
             "main": 'wait_slot 4; timeout 1.2 etcdctl lock "$PREFIX/deploy" true ||\n'
                     'exit_with_error "deployment window missed"'}


class RestChangeLockHeld(FleetScenario):
    """migration holds the controller's workspace lock, so main's POSTs get 423 until its retries are exhausted."""
    kinds, error = "lock_wait", "RetryError"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/workspace/lock":
            if state.get("owner"):
                return 423, {"error": "try again later"}
            state["owner"] = body["user"]
            return 200, {}
        if path == "/workspace/unlock":
            state["owner"] = None
            return 200, {}
        return None

    def run_migration(self) -> None:
        wait_slot(0)
        call_api("POST", "/workspace/lock", {"user": "migration"})
        for index in range(1, 5):
            call_api("PUT", f"/policies/{index}", {"action": "permit"})
            wait_slot(index * 3)
        call_api("POST", "/workspace/unlock")

    def run_main(self) -> None:
        import tenacity
        wait_slot(3)
        for attempt in tenacity.Retrying(stop=tenacity.stop_after_delay(1), wait=tenacity.wait_exponential(0.1)):
            with attempt:
                call_api("POST", "/workspace/lock", {"user": "main"}).raise_for_status()
        call_api("POST", "/workspace/unlock")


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


class ZoneFlockHeldByTransfer(NetworkScenario):
    """transfer holds the flock of the zone during a slow API call, so main's `flock -w 1` gives up."""
    kinds, error, delays = "lock_wait timeout", "zone was not regenerated", {"PUT /secondary": [3]}
    shell = {"transfer": "wait_slot 1; exec 9>zone.lock; flock 9; call_api PUT /secondary '{}'",
             "main": """wait_slot 4; flock -w 1 zone.lock sh -c 'echo "sw1 A 10.0.0.1" >>zone.db' ||
exit_with_error 'zone was not regenerated'"""}


class EtcdctlLockHeldByDrain(NetworkScenario):
    """drain runs a long command under `etcdctl lock`, so main's `etcdctl lock` is killed by timeout."""
    kinds, error = "lock_wait timeout", "maintenance step timed out"
    shell = {"drain": 'wait_slot 0; etcdctl lock "$PREFIX/spine" sleep 4',
             "main": """wait_slot 5; timeout 1.5 etcdctl lock "$PREFIX/spine" true 2>/dev/null ||
exit_with_error 'maintenance step timed out'"""}


class LeaderLeaseOutlivesProcess(NetworkScenario):
    """previous exited without revoking its 60 s leader lease, so main's election transaction never succeeds."""
    kinds, error = "lock_wait timeout", "still on standby"

    def run_previous(self) -> None:
        client = connect_etcd()
        wait_slot(1)
        client.put(get_etcd_key("leader"), "controller-a", client.lease(60))

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(5)
        poll_until(lambda: client.put_if_not_exists(get_etcd_key("leader"), "controller-b"), 1, "still on standby")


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


class NoclobberLockHeldDuringRsync(Scenario):
    """mirror created sync.lck with noclobber and waits for the API, so main's attempts fail."""
    kinds, error, documents, delays = "lock_wait", "mirror is locked", {"/list": 1}, {"GET /list": [2.3]}
    shell = {"mirror": 'wait_slot 0; (set -C; : >sync.lck); curl -s "$API/list"; rm sync.lck',
             "main": "for slot in 2 3 4 5; do wait_slot $slot; (set -C; : >sync.lck) 2>/dev/null && exit; done\n"
                     "exit_with_error 'mirror is locked'"}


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
