"""Failures in which no second client takes part, with HTTP services."""
import contextlib
import json
import os
import sys
import time
import urllib.request
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from fixtures import ERROR, SoloScenario
from fleet import FleetScenario, get_json, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import Scenario, call_api, connect_redis, require_condition, wait_slot


class CurlRetryBooksTwoCrossConnects(SoloScenario):
    """main's first POST takes effect but times out, and the retry of curl applies it a second time."""
    kinds, error = "duplicate_retry retry_applied_twice retry", "order reconciliation failed"
    documents, delays = {"/bookings": []}, {"POST /bookings": [1.5]}
    shell = {"main": """wait_slot 2; curl -sf -m 0.7 --retry 2 --json '{"panel": 4}' "$API/bookings"
[[ $(call_api GET /bookings | jq length) == 1 ]] || exit_with_error 'order reconciliation failed'"""}


class IpamUnavailableThroughBackoff(SoloScenario):
    """The IPAM answers 503 to each of main's attempts."""
    kinds, error = ERROR, "no prefix was assigned"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (503, {"error": "upstream unavailable"}) if path.startswith("/ipam") else None

    def run_main(self) -> None:
        wait_slot(2)
        for attempt in range(4):
            with contextlib.suppress(RuntimeError):
                request_json("POST", "/ipam/prefixes", {"length": 31})
                return
            time.sleep(0.1 * 2 ** attempt)
        raise SystemExit("no prefix was assigned")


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


class RestNullField(FleetScenario):
    """One device in the inventory has always had a null platform, which main's Node script dereferences."""
    kinds, error, has_race = "script_error unexpected_value", "Cannot read properties of null", False
    documents = {"/devices": [{"name": "edge1", "platform": {"slug": "eos"}}, {"name": "pdu1", "platform": None}]}
    files = {"groups.js": """require('http').get(process.env.API + '/devices', response => {
  let body = '';
  response.on('data', chunk => body += chunk);
  response.on('end', () => console.log(JSON.parse(body).map(device => device.platform.slug)));
});
"""}
    shell = {"main": "wait_slot 3; node groups.js >groups.txt"}


class RestPaginationIgnored(FleetScenario):
    """main reads only the first page of the reply and ignores `next`, so it misses the VLAN on the second page."""
    kinds, error, has_race = "script_error", "IndexError", False
    documents = {"/vlans": {"count": 60, "next": "/vlans?offset=50",
                            "results": [{"id": vid + 100, "vid": vid} for vid in range(1, 51)]}}

    def run_main(self) -> None:
        wait_slot(1)
        vlans = get_json("/vlans")["results"]
        for slot, vid in ((3, 12), (6, 57)):
            wait_slot(slot)
            call_api("PUT", f"/interfaces/{slot}", {"vlan": [vlan for vlan in vlans if vlan["vid"] == vid][0]["id"]})


class ExpiredToken(Scenario):
    """The API rejects main's GET /tenants with 401."""
    kinds, error, has_race = "error unexpected_value", "nothing to synchronize", False
    shell = {"main": 'wait_slot 1; count=$(curl -s "$API/tenants" | jq ".items | length")\n'
                     '((count > 0)) || exit_with_error "nothing to synchronize"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (401, {"error": "token expired"}) if path == "/tenants" else None


class SlowEndpointAlone(Scenario):
    """The API is slow to answer GET /search. No other client delays it."""
    kinds, error, has_race = "timeout", "Read timed out", False
    documents = {"/search": [], "/health": "up"}
    delays = {"GET /search": [3], "GET /health": [3]}
    shell = {"prober": 'wait_slot 4; curl -s "$API/health"'}

    def run_main(self) -> None:
        wait_slot(1)
        call_api("GET", "/search", timeout=1.2)


class EmptyAverage(Scenario):
    """main divides by the length of /latencies, which is empty and which no script writes."""
    kinds, error, has_race = "unexpected_value script_error", "ZeroDivisionError", False
    documents = {"/latencies": [], "/events": []}
    shell = {"logger": """wait_slot 3; curl -s -d '{"ms": 4}' "$API/events" """}

    def run_main(self) -> None:
        wait_slot(1)
        latencies = call_api("GET", "/latencies").json()
        wait_slot(5)
        print(sum(latencies) / len(latencies))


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


class RestRetryAppliedTwice(FleetScenario):
    """main's first POST takes effect but times out, and the library's retry creates a second cable."""
    kinds, error, has_race = "duplicate_retry timeout", "cabling plan does not match", False
    documents, delays = {"/cables": []}, {"POST /cables": [1.5]}

    def run_main(self) -> None:
        session = requests.Session()
        session.mount("http://", requests.adapters.HTTPAdapter(max_retries=requests.adapters.Retry(
            3, allowed_methods=None)))
        plan = [{"a": "leaf1:49", "z": "spine1:1"}, {"a": "leaf1:50", "z": "spine2:1"}]
        wait_slot(1)
        for cable in plan:
            session.post(os.environ["API"] + "/cables", json=cable, timeout=0.7).raise_for_status()
        wait_slot(7)
        require_condition(get_json("/cables") == plan, "cabling plan does not match")


class RestErrorMidBatch(FleetScenario):
    """The controller answers the third of main's four PUTs with 500, which main ignores until its final count."""
    kinds, error, has_race = "error_reply", "policy is incomplete", False

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/rules":
            return 200, [key for key in state if key.startswith("/rules/")]
        return (500, {"error": "internal error"}) if path == "/rules/30" else None

    def run_main(self) -> None:
        for sequence in (10, 20, 30, 40):
            wait_slot(sequence // 10)
            call_api("PUT", f"/rules/{sequence}", {"action": "permit"})
        connect_redis().set("policy:last_push", "edge")
        require_condition(len(get_json("/rules")) == 4, "policy is incomplete")


class YamlBadInput(FleetScenario):
    """YAML parses the unquoted version 17.10 in main's input file as a number, on which main calls split."""
    kinds, error, has_race = "script_error", "has no attribute 'split'", False
    files = {"targets.yml": "edge1: 17.9.4\nedge2: 17.10\n"}

    def run_main(self) -> None:
        import yaml  # type: ignore[import]
        with open("targets.yml") as targets_file:
            targets = yaml.safe_load(targets_file)
        for slot, (name, version) in enumerate(targets.items()):
            wait_slot(slot * 4)
            call_api("PUT", f"/upgrades/{name}", {"train": version.split(".")[:2]})


class ServerErrorAfterHandledTimeout(Scenario):
    """POST /renders returns 500. main handles the earlier timeout of /hints, which is irrelevant."""
    kinds, error, has_race = "error", "pipeline stopped", False
    delays = {"GET /hints": [1]}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (500, {"error": "template missing"}) if path == "/renders" else None

    def run_main(self) -> None:
        try:
            call_api("GET", "/hints", timeout=0.3)
        except requests.Timeout:
            print("using defaults")
        wait_slot(5)
        require_condition(call_api("POST", "/renders", {"page": 1}).ok, "pipeline stopped")


class MaintenancePage(Scenario):
    """The API answers GET /quota with 200 and an HTML page instead of JSON."""
    kinds, error, has_race = "unexpected_value", "JSONDecodeError", False
    documents = {"/quota": "<html>Back soon</html>"}

    def run_main(self) -> None:
        reply = call_api("GET", "/quota")
        wait_slot(2)
        print(reply.json())


class TemplateMissingForPlatform(NetworkScenario):
    """No template file exists for the platform that the inventory has always listed for the device."""
    kinds, error, has_race = "script_error error", "render step failed", False
    documents, files = {"/devices/9": {"platform": "eos"}}, {"templates/ios.j2": "set domain name example"}

    def run_main(self) -> None:
        import jinja2
        environment = jinja2.Environment(loader=jinja2.FileSystemLoader("templates"))
        wait_slot(2)
        try:
            apply_commands(environment.get_template(get_json("/devices/9")["platform"] + ".j2").render())
        except jinja2.TemplateNotFound:
            sys.exit("render step failed")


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


class NullPrimaryAddressInInventory(NetworkScenario):
    """A device has had no primary address from the start, and main subscripts the null value."""
    kinds, error, has_race = "script_error unexpected_value", "not subscriptable", False
    documents = {"/devices": [{"primary_ip": {"address": "10.0.0.1"}}, {"primary_ip": None}]}

    def run_main(self) -> None:
        wait_slot(2)
        for device in get_json("/devices"):
            apply_commands("ping " + device["primary_ip"]["address"])


class ReadOnlyTokenForbidden(NetworkScenario):
    """main's token permits only reads, so the inventory refuses the PATCH that follows the change of the device."""
    kinds, error, has_race, documents = "error_reply", "status 403", False, {"/interfaces/4": {"mtu": 1500}}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (403, {"detail": "permission denied"}) if method == "PATCH" else None

    def run_main(self) -> None:
        wait_slot(2)
        if get_json("/interfaces/4")["mtu"] != 9000:
            apply_commands("set mtu ge4 9000")
            request_json("PATCH", "/interfaces/4", {"mtu": 9000})


class TaskRemainsQueuedOnController(NetworkScenario):
    """The controller never starts main's task, so main's polling reaches its deadline."""
    kinds, error, has_race = "timeout", "discovery did not complete", False

    def run_main(self) -> None:
        wait_slot(1)
        request_json("PUT", "/tasks/88", {"state": "queued"})
        poll_until(lambda: get_json("/tasks/88")["state"] == "done", 1.5, "discovery did not complete")


class RetriedPostCreatesTwoCircuits(NetworkScenario):
    """main's POST takes effect but its reply is late, so main's retry creates a second circuit."""
    kinds, error, has_race = "duplicate_retry timeout", "too many values", False
    documents, delays = {"/circuits": []}, {"POST /circuits": [2]}

    def run_main(self) -> None:
        wait_slot(2)
        for _ in range(3):
            with contextlib.suppress(requests.Timeout):
                request_json("POST", "/circuits", {"cid": "LN-4"}, timeout=0.7)
                break
        apply_commands("set admin xe2 up")
        circuit, = get_json("/circuits")
        print(circuit)


class ProxyGivesUpOnUpstream(NetworkScenario):
    """nginx answers 504 because the inventory behind it is slower than proxy_read_timeout."""
    kinds, error, has_race, delays = "timeout error_reply", "504", False, {"GET /topology": [3]}
    server = daemons.format_nginx_server("", "location / { proxy_pass $API; proxy_read_timeout 1s; }")

    def run_main(self) -> None:
        wait_slot(2)
        urllib.request.urlopen(daemons.get_server_url("/topology"), timeout=10)


class ConfigUploadTooLarge(Scenario):
    """nginx rejects main's upload with 413. The smaller upload of access to the same path is irrelevant."""
    kinds, error, has_race = "error", "archive is out of date", False
    server = daemons.format_nginx_server("", "dav_methods PUT; client_max_body_size 1k;")
    shell = {"access": 'wait_slot 1; curl -sf -X PUT -d "vlan 10" "http://127.0.0.1:$SERVER_PORT/latest.cfg"'}

    def run_main(self) -> None:
        requests.head(daemons.get_server_url("/latest.cfg"))
        wait_slot(4)
        reply = requests.put(daemons.get_server_url("/latest.cfg"), "permit ip any any\n" * 100)
        wait_slot(6)
        require_condition(reply.ok, "archive is out of date")


class TemplateNeedsPrimaryAddress(Scenario):
    """The device's primary_ip was null before the run, so main's template fails. annotator's PATCH is irrelevant."""
    kinds, error, has_race = "unexpected_value script_error", "UndefinedError", False
    documents = {"/dcim/devices/12": {"name": "leaf12", "primary_ip": None, "comments": ""}}

    def run_annotator(self) -> None:
        wait_slot(1)
        call_api("PATCH", "/dcim/devices/12", {"comments": "racked"})

    def run_main(self) -> None:
        import jinja2
        wait_slot(4)
        device = call_api("GET", "/dcim/devices/12").json()
        jinja2.Template("router-id {{ primary_ip.address.split('/')[0] }}").render(device)
