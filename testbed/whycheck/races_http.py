"""Races and half-applied changes, with HTTP services."""
import os
import pathlib
import subprocess
import threading
from typing import Any, Optional

import requests  # type: ignore[import]

from fixtures import STALE
from fleet import FleetScenario, get_json
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_redis, require_condition, wait_slot


class JqRewriteDropsTrunkVlan(NetworkScenario):
    """describe puts back a port document that it read before main added VLAN 30, so main pushes a trunk without it."""
    kinds, error, documents = "lost_update", "customer is unreachable", {"/ports/7": {"vlans": [10], "label": ""}}
    shell = {"describe": """wait_slot 1; port=$(call_api GET /ports/7 | jq -c '.label = "uplink"')
wait_slot 6; call_api PUT /ports/7 "$port" """}

    def run_main(self) -> None:
        wait_slot(3)
        port = request_json("GET", "/ports/7")
        request_json("PUT", "/ports/7", {**port, "vlans": port["vlans"] + [30]})
        apply_commands("set name vlan30 customer")
        wait_slot(9)
        apply_commands("set trunk et7 " + ",".join(map(str, request_json("GET", "/ports/7")["vlans"])))
        require_condition("30" in apply_commands("show trunk et7"), "customer is unreachable")


class AccessPointRetiredDuringBatch(NetworkScenario):
    """retire deletes an access point that main has already listed, so main's batch stops halfway with a 404."""
    kinds, error = STALE + " half_applied", "status 404"
    documents = {"/aps": [1, 2, 3], "/aps/1": {}, "/aps/2": {}, "/aps/3": {}}
    shell = {"retire": "wait_slot 3; call_api DELETE /aps/3; call_api PUT /aps '[1, 2]'"}

    def run_main(self) -> None:
        wait_slot(1)
        for index in request_json("GET", "/aps"):
            wait_slot(index * 2)
            apply_commands(f"set channel ap{index} 36")
            request_json("PATCH", f"/aps/{index}", {"channel": 36})


class BillingTagInvalidatesCircuitEtag(NetworkScenario):
    """billing patches the circuit after main read it, so main's conditional PUT fails after the device changed."""
    kinds, error, documents = STALE + " write_conflict half_applied", "status 412", {"/circuits/9": {"rate": 100}}
    shell = {"billing": """wait_slot 3; call_api PATCH /circuits/9 '{"invoiced": true}'"""}

    def run_main(self) -> None:
        wait_slot(1)
        response = call_api("GET", "/circuits/9")
        apply_commands("set shaper et9 500")
        wait_slot(6)
        headers = {"If-Match": response.headers["ETag"]}
        request_json("PUT", "/circuits/9", {**response.json(), "rate": 500}, headers=headers)


class RestOffsetPagination(FleetScenario):
    """retire deletes a device between main's requests for two pages, so the second page skips another device."""
    kinds, error = "read_skew write_conflict", "topology has a dangling link"
    documents = {"names": ["leaf1", "leaf2", "spine1", "spine2"]}
    shell = {"retire": "wait_slot 3; call_api DELETE /devices/leaf1"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.startswith("/devices?"):
            offset = int(path.rsplit("=", 1)[1])
            return 200, {"count": len(state["names"]), "results": state["names"][offset:offset + 2]}
        if method == "DELETE":
            state["names"].remove(path.split("/")[2])
            return 200, {}
        return None

    def run_main(self) -> None:
        names = []
        for offset in (0, 2):
            wait_slot(offset * 3)
            names += get_json(f"/devices?limit=2&offset={offset}")["results"]
        require_condition({"leaf2", "spine1"} <= set(names), "topology has a dangling link")


class FileSharedTemporaryName(FleetScenario):
    """east writes and renames the same temporary file as main, so main's own rename finds no file."""
    kinds, error = "write_conflict overwritten_write", "zone was not published"
    job = """wait_slot {}; call_api GET /records | jq -r '.[]' >zone.tmp; wait_slot {}
mv zone.tmp {}.zone 2>/dev/null || exit_with_error 'zone was not published'"""
    documents = {"/records": ["edge1 A 192.0.2.1"]}
    shell = {"main": job.format(0, 7, "west"), "east": job.format(2, 4, "east")}


class RestDeletedBetweenListAndGet(FleetScenario):
    """reaper, in another run, deletes a tunnel after main listed it, so main's GET returns an error body."""
    kinds, error, other_run = "write_conflict", "KeyError: 'peer'", ("reaper",)
    documents = {f"/tunnels/{index}": {"peer": f"192.0.2.{index}"} for index in (1, 2, 3)}
    shell = {"reaper": "wait_slot 3; call_api DELETE /tunnels/3"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (200, [key for key in state if key.startswith("/tunnels/")]) if path == "/tunnels" else None

    def run_main(self) -> None:
        device = Device()
        for index, url in enumerate(get_json("/tunnels")):
            wait_slot(index * 3)
            device.send_command("ping " + call_api("GET", url).json()["peer"])


class RestEtagConflictHalfApplied(FleetScenario):
    """autoscaler changes the pool after main read its ETag, so main's second PUT gets 412 after its first succeeded."""
    kinds, error = "write_conflict", "manual cleanup is required"
    documents = {"/pools/web": {"members": ["a"], "port": 80}, "/listeners/web": {"port": 80}}
    shell = {"autoscaler": """wait_slot 3; call_api PATCH /pools/web '{"members": ["a", "b"]}'"""}

    def run_main(self) -> None:
        responses = {path: call_api("GET", path) for path in ("/listeners/web", "/pools/web")}
        wait_slot(6)
        for path, response in responses.items():
            if not call_api("PUT", path, {**response.json(), "port": 443},
                            headers={"If-Match": response.headers["ETag"]}).ok:
                raise RuntimeError("manual cleanup is required")


class RestPutOverwritesTags(FleetScenario):
    """The PHP script serials PUTs a device that it read before main's PATCH, which removes main's tag."""
    kinds, error = "lost_update", "refusing to reboot a device in service"
    documents = {"/devices/9": {"serial": "", "tags": []}}
    files = {"serials.php": """<?php
$url = getenv('API') . '/devices/9';
$device = json_decode(file_get_contents($url), true);
usleep(1500000);
$device['serial'] = 'FX42';
file_get_contents($url, false, stream_context_create(['http' => ['method' => 'PUT',
    'header' => 'Content-Type: application/json', 'content' => json_encode($device)]]));
"""}
    shell = {"serials": "wait_slot 0; php serials.php"}

    def run_main(self) -> None:
        wait_slot(3)
        call_api("PATCH", "/devices/9", {"tags": ["maintenance"]})
        Device().send_command("set isis overload on")
        wait_slot(11)
        require_condition("maintenance" in get_json("/devices/9")["tags"], "refusing to reboot a device in service")


class UplinkWriteSkew(Scenario):
    """left and right each see the other uplink enabled and drain their own, over HTTP."""
    kinds, error = "write_skew", "site is isolated"
    documents = {"/uplinks/a": {"enabled": True}, "/uplinks/b": {"enabled": True}}

    def drain_uplink(self, own: str, other: str, slot: int) -> None:
        wait_slot(0)
        if call_api("GET", f"/uplinks/{other}").json()["enabled"]:
            wait_slot(slot)
            call_api("PUT", f"/uplinks/{own}", {"enabled": False})

    def run_left(self) -> None:
        self.drain_uplink("a", "b", 2)

    def run_right(self) -> None:
        self.drain_uplink("b", "a", 3)

    def run_main(self) -> None:
        wait_slot(5)
        require_condition(any(call_api("GET", f"/uplinks/{name}").json()["enabled"] for name in "ab"),
                          "site is isolated")


class EtagConflict(Scenario):
    """tagger patches /zones/lab between main's GET and its conditional PUT, which gets 412."""
    kinds, error = "write_conflict check_then_act", "record not saved"
    documents = {"/zones/lab": {"ttl": 60}}
    shell = {"tagger": """wait_slot 2; curl -s -X PATCH -d '{"owner": "net"}' "$API/zones/lab" """}

    def run_main(self) -> None:
        reply = call_api("GET", "/zones/lab")
        wait_slot(4)
        reply = call_api("PUT", "/zones/lab", {**reply.json(), "ttl": 5}, headers={"If-Match": reply.headers["ETag"]})
        require_condition(reply.ok, "record not saved")


class ThreadReadsBeforeUpload(Scenario):
    """main's first thread requests /artifacts/app before its second thread uploads it."""
    kinds, error = "early_read", "KeyError"

    def run_main(self) -> None:
        def upload_artifact() -> None:
            wait_slot(3)
            call_api("PUT", "/artifacts/app", {"digest": "ab12"})

        thread = threading.Thread(target=upload_artifact)
        thread.start()
        wait_slot(1)
        artifact = call_api("GET", "/artifacts/app").json()
        thread.join()
        print(artifact["digest"])


class FileYamlLostUpdate(FleetScenario):
    """retire rewrites hosts.yml from a copy that it read before main added a host, so main's child cannot find it."""
    kinds, error = "lost_update", "bootstrap step returned 1"
    files = {"hosts.yml": "edge1: {site: ams}\nedge2: {site: fra}\n", "bootstrap.sh": 'grep -q "^$1:" hosts.yml'}

    def run_retire(self) -> None:
        import yaml  # type: ignore[import]
        wait_slot(0)
        hosts = yaml.safe_load(pathlib.Path("hosts.yml").read_text())
        call_api("DELETE", "/monitoring/edge1")
        wait_slot(5)
        del hosts["edge1"]
        pathlib.Path("hosts.yml.new").write_text(yaml.safe_dump(hosts))
        os.replace("hosts.yml.new", "hosts.yml")

    def run_main(self) -> None:
        import yaml
        wait_slot(2)
        with open("hosts.yml") as hosts_file:
            hosts = yaml.safe_load(hosts_file)
        with open("hosts.yml", "w") as hosts_file:
            yaml.safe_dump({**hosts, "edge3": {"site": "lon"}}, hosts_file)
        call_api("PUT", "/monitoring/edge3", {})
        wait_slot(8)
        status = subprocess.call(["sh", "bootstrap.sh", "edge3"])
        require_condition(status == 0, f"bootstrap step returned {status}")


class RestNextFreeAddress(FleetScenario):
    """ztp takes the first free address after main listed it and before main's POST, which is rejected."""
    kinds, error = "check_then_insert write_conflict", "KeyError: 'id'"
    documents = {"/ipam/addresses": []}
    shell = {"ztp": """wait_slot 3; address=$(call_api GET /ipam/prefixes/3/available | jq -c '.[0]')
call_api POST /ipam/addresses "$address" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.endswith("/available"):
            pool = [{"address": f"192.0.2.{host}/24"} for host in range(10, 14)]
            return 200, [item for item in pool if item not in state["/ipam/addresses"]]
        if method == "POST" and body in state["/ipam/addresses"]:
            return 400, {"detail": "validation failed"}
        return None

    def run_main(self) -> None:
        wait_slot(0)
        address = get_json("/ipam/prefixes/3/available")[0]
        Device().send_command("ping " + address["address"])
        wait_slot(6)
        created = call_api("POST", "/ipam/addresses", address).json()
        call_api("PUT", "/devices/8/primary", created["id"])


class RestGetOrCreateDuplicates(FleetScenario):
    """main and discovery each find no site and create it, so main's later lookup returns two results."""
    kinds, error, documents = "check_then_insert", "too many values to unpack", {"/sites": []}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.startswith("/sites?slug="):
            return 200, [site for site in state["/sites"] if site["slug"] == path.split("=")[1]]
        return None

    def ensure_site(self, read_slot: int, write_slot: int) -> None:
        wait_slot(read_slot)
        if not get_json("/sites?slug=osl"):
            wait_slot(write_slot)
            call_api("POST", "/sites", {"slug": "osl"})

    def run_discovery(self) -> None:
        self.ensure_site(1, 5)

    def run_main(self) -> None:
        self.ensure_site(0, 3)
        call_api("PUT", "/racks/1", {"height": 42})
        wait_slot(8)
        site, = get_json("/sites?slug=osl")
        call_api("PATCH", "/racks/1", {"site": site["slug"]})


class RestTokenRotated(FleetScenario):
    """rotator replaces the API token after main read it from Redis, so main's second change is rejected with 403."""
    kinds, error = "stale_read write_conflict", "applied 1 of 2 changes"
    redis_values, documents = {"secrets:controller": "k1"}, {"key": "k1"}
    shell = {"rotator": """wait_slot 4; key=$(call_api POST /keys/rotate | jq -r .key)
call_redis set secrets:controller "$key" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/keys/rotate":
            state["key"] = "k2"
            return 200, {"key": "k2"}
        return (403, {"error": "forbidden"}) if method == "PUT" and body["key"] != state["key"] else None

    def run_main(self) -> None:
        key = connect_redis().get("secrets:controller")
        applied_count = 0
        for slot, name in ((1, "guest"), (7, "staff")):
            wait_slot(slot)
            applied_count += call_api("PUT", f"/ssids/{name}", {"key": key, "band": 5}).ok
        require_condition(applied_count == 2, f"applied {applied_count} of 2 changes")


class CurlJqLostTag(Scenario):
    """security and finance both fetch /vms/8 and add a tag with jq, and finance overwrites security's."""
    kinds, error = "lost_update", "compliance scan"
    documents = {"/vms/8": {"tags": ["base"]}}
    update = ('wait_slot 0; vm=$(curl -s "$API/vms/8"); wait_slot {}\n'
              """jq -c '.tags += ["{}"]' <<<"$vm" | curl -s -X PUT -d @- "$API/vms/8" """)
    shell = {"security": update.format(3, "patched"), "finance": update.format(5, "billed"),
             "main": """wait_slot 8; curl -s "$API/vms/8" | jq -e '.tags | index("patched")' ||\n"""
                     'exit_with_error "compliance scan failed"'}


class OffsetPageSkipsDevice(NetworkScenario):
    """retire deletes a device between main's two pages, so the offset skips another device."""
    kinds, error = "phantom_read read_skew non_repeatable_read", "inventory is incomplete"
    documents = {"names": ["a1", "a2", "a3", "a4"]}
    shell = {"retire": "wait_slot 4; call_api DELETE /devices/a1"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.startswith("/devices?offset="):
            offset = int(path[-1])
            return 200, {"count": len(state["names"]), "results": state["names"][offset:offset + 2]}
        if method == "DELETE":
            state["names"].remove(path[-2:])
            return 200, {}
        return None

    def run_main(self) -> None:
        pages = []
        for slot, offset in ((1, 0), (7, 2)):
            wait_slot(slot)
            pages.append(get_json(f"/devices?offset={offset}"))
        names = [name for page in pages for name in page["results"]]
        require_condition(len(names) == pages[0]["count"], "inventory is incomplete")


class PreconditionFailsAfterComment(NetworkScenario):
    """annotate changes the pool after main read its ETag, so main's PUT fails after the device was changed."""
    kinds, error, documents = "write_conflict", "left partially applied", {"/pools/web": {"members": ["w1"]}}
    shell = {"annotate": "wait_slot 4; call_api PATCH /pools/web '{\"owner\": \"noc\"}'"}

    def run_main(self) -> None:
        wait_slot(1)
        response = call_api("GET", "/pools/web")
        apply_commands("set admin w2 up")
        wait_slot(7)
        result = call_api("PUT", "/pools/web", {"members": ["w1", "w2"]},
                          headers={"If-Match": response.headers["ETag"]})
        call_api("PUT", "/tickets/31", {"note": "attempted"})
        require_condition(result.ok, "change left partially applied")


class AvailableAddressTakenFirst(NetworkScenario):
    """vmdeploy reserves the address that the inventory offered to main too, so main's POST is rejected."""
    kinds, error = "check_then_insert check_then_act", "status 400"
    shell = {"vmdeploy": "wait_slot 4; call_api POST /ip-addresses \"$(call_api GET /prefixes/2/available-ips)\""}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        used = state.setdefault("used", [])
        if path.endswith("available-ips"):
            return 200, {"address": f"10.2.0.{len(used) + 1}"}
        if path == "/ip-addresses":
            if body in used:
                return 400, {"error": "duplicate"}
            used.append(body)
            return 201, body
        return None

    def run_main(self) -> None:
        wait_slot(1)
        address = get_json("/prefixes/2/available-ips")
        apply_commands("ping " + address["address"])
        wait_slot(7)
        request_json("POST", "/ip-addresses", address)


class SecondLoginRevokesToken(NetworkScenario):
    """metrics logs in with the same account, which revokes main's token between main's two changes."""
    kinds, error = "overwritten_write write_conflict observed_write", "401"
    shell = {"metrics": "wait_slot 4; call_api POST /login '{\"user\": \"automation\"}'",
             "main": """wait_slot 1; token=$(call_api POST /login '{"user": "automation"}' | jq .token)
call_api PUT /firewall/objects "{\\"token\\": $token}"; wait_slot 7
call_api PUT /firewall/rules "{\\"token\\": $token}" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/login":
            state["token"] = state.get("token", 73100) + 1
            return 200, {"token": state["token"]}
        return (401, {}) if path.startswith("/firewall") and body["token"] != state["token"] else None


class TagListPatchedFromOldCopy(NetworkScenario):
    """audit patches the whole tag list from a copy that predates main's tag, so main's tag disappears."""
    kinds, error, documents = "lost_update", "no devices selected", {"/dcim/devices/3": {"tags": ["core"]}}
    shell = {"audit": """wait_slot 0; body=$(call_api GET /dcim/devices/3 | jq -c '.tags += ["audited"]'); wait_slot 6
call_api PATCH /dcim/devices/3 "$body" """}

    def run_main(self) -> None:
        url = os.environ["API"] + "/dcim/devices/3"
        with requests.Session() as session:
            wait_slot(3)
            session.patch(url, json={"tags": session.get(url).json()["tags"] + ["upgrade"]})
            apply_commands("copy image")
            wait_slot(9)
            require_condition("upgrade" in session.get(url).json()["tags"], "no devices selected")


class FirewallRuleIndexShifted(Scenario):
    """blocker inserts a rule at index 0 between main's listing and its DELETE by index, which removes another rule."""
    kinds, error = "write_conflict lost_update", "management access would be lost"
    documents = {"/firewall/rules": ["permit ssh", "permit telnet"]}
    shell = {"blocker": """wait_slot 2; curl -sf -d '"deny scanner"' "$API/firewall/rules" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if method == "POST":
            state[path].insert(0, body)
            return 201, {}
        if method == "DELETE":
            del state["/firewall/rules"][int(path.rsplit("/", 1)[1])]
            return 200, {}
        return None

    def run_main(self) -> None:
        index = call_api("GET", "/firewall/rules").json().index("permit telnet")
        wait_slot(5)
        call_api("DELETE", f"/firewall/rules/{index}")
        require_condition("permit ssh" in call_api("GET", "/firewall/rules").json(), "management access would be lost")


class SecondLoginRevokesSession(Scenario):
    """inventory logs in to the controller with the same account, which revokes main's session, so main gets 401."""
    kinds, error = "overwritten_write write_conflict", "wireless rollout stopped"
    documents = {"session": 0}
    shell = {"inventory": """wait_slot 3; session=$(curl -sf -d '{"user":"automation"}' "$API/login" | jq .session)
curl -sf "$API/access-points?session=$session" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/login":
            state["session"] += 7919
            return 200, {"session": state["session"]}
        if "session=" in path:
            return (200, []) if path.endswith(f"={state['session']}") else (401, {"error": "invalid session"})
        return None

    def run_main(self) -> None:
        session = call_api("POST", "/login", {"user": "automation"}).json()["session"]
        for slot, site in ((0, "oslo"), (7, "lima")):
            wait_slot(slot)
            require_condition(call_api("PUT", f"/ssids/{site}?session={session}", "guest").ok,
                              "wireless rollout stopped")
