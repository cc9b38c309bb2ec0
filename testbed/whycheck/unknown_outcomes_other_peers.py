"""Changes that were retried, half applied or answered late: peers other than SQL databases."""
import contextlib
import csv
import json
import os
import socket
import time
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from fleet import FleetScenario, connect_etcd, get_etcd_key, get_json
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_redis, require_condition, wait_slot
from shared_steps import SoloScenario


class CurlRetryBooksTwoCrossConnects(SoloScenario):
    """main's first POST takes effect but times out, and the retry of curl applies it a second time."""
    kinds, error = "duplicate_retry retry_applied_twice retry", "order reconciliation failed"
    documents, delays = {"/bookings": []}, {"POST /bookings": [1.5]}
    shell = {"main": """wait_slot 2; curl -sf -m 0.7 --retry 2 --json '{"panel": 4}' "$API/bookings"
[[ $(call_api GET /bookings | jq length) == 1 ]] || exit_with_error 'order reconciliation failed'"""}


class ImageAndDigestReadMidRelease(NetworkScenario):
    """release updates the image and its digest in two etcd writes, and main reads both between them."""
    kinds, error = "half_applied read_skew early_read observed_write", "integrity check failed"
    etcd_values = {"image": "os-7.1", "digest": "sum-7.1"}
    shell = {"release": """wait_slot 1; etcdctl put "$PREFIX/image" os-7.2
wait_slot 8; etcdctl put "$PREFIX/digest" sum-7.2"""}

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(5)
        image, digest = (client.get(get_etcd_key(name))[0].decode() for name in ("image", "digest"))
        apply_commands("download " + image)
        require_condition(image[-3:] == digest[-3:], "integrity check failed")


class ChangeAbandonedHalfway(FleetScenario):
    """rekey changed the key on one end of a link, timed out on a request and skipped the other end; main sees both."""
    kinds, error = "half_applied", "adjacency would not form"
    documents, delays = {"auth-key pe1": "old", "auth-key pe2": "old"}, {"PUT /progress": [1.5]}
    shell = {"main": """open_device; wait_slot 8; first=$(send_command show auth-key pe1)
second=$(send_command show auth-key pe2); [[ $first == "$second" ]] || exit_with_error 'adjacency would not form'"""}

    def run_rekey(self) -> None:
        device = Device()
        wait_slot(1)
        try:
            for router in ("pe1", "pe2"):
                device.send_command(f"set auth-key {router} new")
                call_api("PUT", "/progress/rekey", router, timeout=0.6)
        except OSError as error:
            print("warning:", error)


class RedisHashWrittenInTwoSteps(FleetScenario):
    """creator writes the fields of a hash with separate commands, and main reads it after only the first."""
    kinds, error = "half_applied early_read", "unsupported operand"
    shell = {"creator": """wait_slot 2; call_redis hset 'BUFFER|pool1' mode dynamic; call_redis sadd pools pool1
open_device; send_command show memory; wait_slot 8; call_redis hset 'BUFFER|pool1' size 4096"""}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(5)
        pools = [client.hgetall(f"BUFFER|{name}") for name in client.smembers("pools")]
        sizes: list[Any] = [int(pool["size"]) if "size" in pool else None for pool in pools]
        call_api("PUT", "/capacity/buffers", sum(sizes))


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


class DeviceLateReply(Scenario):
    """main abandons `show temperature`, reuses the session, and reads its late reply as that of `show firmware`."""
    kinds, error = "misattributed_reply", "unsupported release"
    documents = {"temperature": "41", "firmware": "9.3.1"}
    delays = {"show temperature": [1.2]}

    def run_main(self) -> None:
        device = Device(0.8)
        try:
            device.send_command("show temperature")
        except socket.timeout:
            print("sensor skipped")
        require_condition(device.send_command("show firmware").startswith("9."), "unsupported release")


class CurlRetriesTicket(Scenario):
    """curl --retry repeats a POST that timed out after it took effect, so two tickets exist."""
    kinds, error = "duplicate_retry", "on-call was paged"
    documents = {"/tickets": []}
    delays = {"POST /tickets": [2]}
    shell = {"main": """wait_slot 0; curl -s -m 0.7 --retry 2 -d '{"title": "fan"}' "$API/tickets"\n"""
                     '[[ $(curl -s "$API/tickets" | jq length) == 1 ]] || exit_with_error "on-call was paged twice"'}


class RedisRetryOnTimeout(Scenario):
    """snapshot blocks Redis, main's INCRBY times out, and redis-py's retry applies it a second time."""
    kinds, error = "duplicate_retry", "over budget"

    def run_snapshot(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.execute_command("DEBUG", "SLEEP", 1.6)

    def run_main(self) -> None:
        client = connect_redis(0.9, retry_on_timeout=True)
        client.ping()
        wait_slot(1)
        client.incrby("spend", 60)
        wait_slot(9)
        require_condition(int(client.get("spend")) <= 100, "over budget")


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


class HalfAppliedAcl(Scenario):
    """pusher's second of three ACL changes times out and it stops, so main finds only some ports changed."""
    kinds, error = "half_applied unknown_outcome", "policy differs"
    documents = {"port p1 acl": "old", "port p2 acl": "old", "port p3 acl": "old"}
    delays = {"set port p2": [2]}

    def run_pusher(self) -> None:
        device = Device(0.5)
        wait_slot(0)
        try:
            for port in ("p1", "p2", "p3"):
                device.send_command(f"set port {port} acl strict")
        except OSError:
            print("will continue tomorrow")

    def run_main(self) -> None:
        wait_slot(6)
        device = Device()
        policies = {device.send_command(f"show port {port} acl") for port in ("p1", "p2", "p3")}
        require_condition(len(policies) == 1, "policy differs between ports")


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


class FileReadWhileRewritten(FleetScenario):
    """generator truncates devices.json and fills it after a slow query; main reads the empty file in between."""
    kinds, error = "half_applied early_read", "JSONDecodeError"
    files, documents = {"devices.json": '["edge1"]'}, {"/devices": {"results": ["edge1", "edge2"]}}
    shell = {"generator": "wait_slot 2; { wait_slot 8; call_api GET /devices; } | jq .results >devices.json"}

    def run_main(self) -> None:
        device = Device()
        wait_slot(5)
        with open("devices.json") as devices_file:
            for name in json.load(devices_file):
                device.send_command(f"ping {name}")


class DeviceCommitTakesOtherCandidate(FleetScenario):
    """peering left an incomplete neighbor in the shared candidate configuration, so main's commit is rejected."""
    kinds, error = "half_applied write_conflict", "commit was refused"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "commit" and "neighbor 192.0.2.7 group" in state and "neighbor 192.0.2.7 peer-as" not in state:
            return "error: configuration check-out failed"
        return None

    def run_peering(self) -> None:
        device = Device()
        wait_slot(1)
        device.send_command("set neighbor 192.0.2.7 group ix")
        wait_slot(9)
        device.send_command("set neighbor 192.0.2.7 peer-as 64501")
        device.send_command("commit")

    def run_main(self) -> None:
        device = Device()
        wait_slot(4)
        replies = [device.send_command(line) for line in ("set snmp contact noc", "set snmp location ams", "commit")]
        if any(reply.startswith("error") for reply in replies):
            raise RuntimeError("commit was refused")


class EtcdPairReadMidUpdate(FleetScenario):
    """renumber puts the subnet and the gateway separately, and main reads the new subnet with the old gateway."""
    kinds, error = "half_applied read_skew", "refusing an unreachable next hop"
    etcd_values = {"lan/subnet": "10.1.0.0/24", "lan/gateway": "10.1.0.1"}
    shell = {"renumber": 'wait_slot 1; etcdctl put "$PREFIX/lan/subnet" 10.2.0.0/24\n'
                         'wait_slot 8; etcdctl put "$PREFIX/lan/gateway" 10.2.0.1'}

    def run_main(self) -> None:
        import ipaddress
        client = connect_etcd()
        wait_slot(5)
        gateway, subnet = (value.decode() for value, _ in client.get_prefix(get_etcd_key("lan/")))
        if ipaddress.ip_address(gateway) not in ipaddress.ip_network(subnet):
            raise ValueError("refusing an unreachable next hop")


class RedisConfigReload(FleetScenario):
    """reload flushes the configuration database and refills it later; main reads its metadata in between."""
    kinds, error = "half_applied early_read", "KeyError"
    setup = 'redis-cli -p "$REDIS_PORT" -n 4 hset "DEVICE_METADATA|localhost" hwsku s6000'
    shell = {"reload": """wait_slot 2; call_redis -n 4 flushdb; call_redis -n 4 hset 'PORT|Ethernet0' mtu 9100
wait_slot 8; call_redis -n 4 hset 'DEVICE_METADATA|localhost' hwsku s6000; call_redis -n 4 set INITIALIZED 1"""}

    def run_main(self) -> None:
        client = connect_redis(db=4)
        wait_slot(5)
        metadata = client.hgetall("DEVICE_METADATA|localhost")
        ports = [client.hgetall(key) for key in client.keys("PORT|*")]
        call_api("PUT", "/facts", {"ports": ports, "model": {"s6000": "Force10"}[metadata.get("hwsku", "")]})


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


class DeviceRuleAddedTwice(Scenario):
    """main's `add rule` times out after it took effect, and main reconnects and adds the rule again."""
    kinds, error = "duplicate_retry", "table size"
    delays = {"add rule": [1.5]}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "add":
            state["rule count"] = state.get("rule count", 0) + 1
        return None

    def run_main(self) -> None:
        wait_slot(0)
        try:
            Device(0.5).send_command("add rule deny 23")
        except OSError:
            Device().send_command("add rule deny 23")
        require_condition(Device().send_command("show rule count") == "1", "unexpected table size")


class TimedOutDeleteTookEffect(Scenario):
    """pruner's DELETE times out and pruner keeps the snapshot in its index, but the deletion took effect."""
    kinds, error = "unknown_outcome half_applied", "restore point is unusable"
    documents = {"/snapshots/mon": {"gigabytes": 3}}
    delays = {"DELETE": [1.5]}
    redis_values = {"restore_point": "mon"}

    def run_pruner(self) -> None:
        wait_slot(0)
        try:
            call_api("DELETE", "/snapshots/mon", timeout=0.5)
            connect_redis().delete("restore_point")
        except requests.Timeout:
            print("kept")

    def run_main(self) -> None:
        wait_slot(8)
        if name := connect_redis().get("restore_point"):
            require_condition(call_api("GET", f"/snapshots/{name}").ok, "restore point is unusable")


class DryRunDropsHalfOfCandidate(NetworkScenario):
    """dryrun discards the shared candidate between main's two loads, so main commits half of its change."""
    kinds, error = "half_applied overwritten_write write_conflict", "device rejected"
    shell = {"dryrun": "open_device; wait_slot 4; run_cli load ntp server 10.0.0.1; run_cli compare; run_cli discard"}

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("load vlan 40 guests")
        wait_slot(7)
        apply_commands("load access ge5 40", "commit")
        apply_commands("show access ge5", "show vlan 40")


class SshUploadReadBeforeComplete(NetworkScenario):
    """stager is still writing the image over SSH when main computes its checksum over SSH."""
    kinds, error, server = "half_applied early_read intermediate_read", "image is corrupt", daemons.SSH_SERVER
    setup, files = daemons.SSH_SETUP + "; sha256sum image.bin >image.sum", {"image.bin": "head\ntail\n"}
    shell = {"stager": f"""wait_slot 0; {{ echo head; wait_slot 18; echo tail; }} |
{daemons.SSH_COMMAND} "cat >$PWD/image.bin" """,
             "main": f"""wait_slot 7; {daemons.SSH_COMMAND} "cd $PWD; sha256sum --status -c image.sum" ||
exit_with_error 'image is corrupt'"""}


class ReleasePointerBeforePayload(NetworkScenario):
    """publisher sets the current release in etcd before it writes the payload, and main follows the pointer."""
    kinds, error = "half_applied early_read", "empty configuration"
    etcd_values = {"current": "r1", "releases/r1": "vlan10"}
    shell = {"publisher": """wait_slot 1; etcdctl put "$PREFIX/current" r2; wait_slot 11
etcdctl put "$PREFIX/releases/r2" vlan20""",
             "main": """wait_slot 5; release=$(etcdctl get --print-value-only "$PREFIX/current")
etcdctl get --print-value-only "$PREFIX/releases/$release" >rendered.cfg
[[ -s rendered.cfg ]] || exit_with_error 'empty configuration'"""}


class CsvReadDuringExport(NetworkScenario):
    """export rewrites the CSV file in place, and main reads it when the last row is incomplete."""
    kinds, error, files = "half_applied intermediate_read", "TypeError", {"links.csv": "port,cost\nge1,10\nge2,20\n"}

    def run_export(self) -> None:
        wait_slot(1)
        with open("links.csv", "w") as output_file:
            print("port,cost\nge1,10\nge2", end="", file=output_file, flush=True)
            wait_slot(8)
            print(",30", file=output_file)

    def run_main(self) -> None:
        wait_slot(4)
        with open("links.csv") as input_file:
            rows = list(csv.DictReader(input_file))
        for row in rows:
            apply_commands(f"set cost {row['port']} {int(row['cost'])}")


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


class LateReplyShiftsAnswers(NetworkScenario):
    """main ignores a timeout and then takes the late reply as the answer to its next command."""
    kinds, error, has_race = "misattributed_reply timeout", "ValueError", False
    documents, delays = {"temperature": "41"}, {"ping": [1.5]}

    def run_main(self) -> None:
        device = Device(1)
        wait_slot(2)
        with contextlib.suppress(socket.timeout):
            device.send_command("ping gateway")
        request_json("PUT", "/sensors/1", int(device.send_command("show temperature")))


class CommitActivatesForeignCandidate(NetworkScenario):
    """labels commits the shared candidate while it holds only main's first line, so main's pre-check fails."""
    kinds, error, documents = "half_applied write_conflict", "management path lost", {"filter mgmt": "permit"}
    shell = {"labels": "open_device; wait_slot 4; run_cli load description ge1 uplink; run_cli commit"}

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("load filter mgmt deny")
        wait_slot(7)
        require_condition(apply_commands("show filter mgmt") == "permit", "management path lost")
        apply_commands("load exception noc permit", "commit")


class PortHashReadBetweenFields(NetworkScenario):
    """breakout writes the speed and the lanes of a port with separate commands, and main reads between them."""
    kinds, error = "half_applied intermediate_read", "invalid hardware profile"
    setup = 'redis-cli -p "$REDIS_PORT" hset PORT:Ethernet0 speed 100 lanes 4'
    shell = {"breakout": """wait_slot 1; call_redis hset PORT:Ethernet0 speed 25; open_device; run_cli reset serdes
wait_slot 8; call_redis hset PORT:Ethernet0 lanes 1"""}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(4)
        ports = [client.hgetall(key) for key in client.scan_iter("PORT:*")]
        request_json("PUT", "/profiles/leaf1", ports)
        assert all(int(port["speed"]) == 25 * int(port["lanes"]) for port in ports), "invalid hardware profile"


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
