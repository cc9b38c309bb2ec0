"""Failed calls and error replies: peers other than SQL databases."""
import contextlib
import os
import pathlib
import socket
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import redis  # type: ignore[import]
import requests  # type: ignore[import]

import daemons
from fleet import FleetScenario, get_json
from operations import NetworkScenario, apply_commands, get_port, request_json
from scenario import Device, Scenario, call_api, connect_redis, require_condition, wait_slot
from shared_steps import ERROR, SoloScenario


class PlannedDeviceHasNullAddress(SoloScenario):
    """The inventory returns a device whose address is null, and main does not handle that."""
    kinds, error = ERROR, "NoneType"
    documents = {"/devices": [{"ip": "10.0.0.1/24"}, {"ip": None}, {"ip": "10.0.0.3/24"}]}

    def ping_device(self, device: dict[str, Any]) -> str:
        address = device["ip"].split("/")[0]
        return apply_commands("ping " + address)

    def run_main(self) -> None:
        wait_slot(2)
        devices = request_json("GET", "/devices")
        wait_slot(6)
        with ThreadPoolExecutor(2) as executor:
            list(executor.map(self.ping_device, devices))


class TcamFullOnThirdRule(SoloScenario):
    """The device has capacity for two rules and rejects main's third, which leaves the filter half applied."""
    kinds, error = ERROR + " half_applied", "filter is incomplete"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% hardware resources exhausted" if words[:3] == ["set", "rule", "30"] else None

    def run_main(self) -> None:
        wait_slot(2)
        applied = []
        for sequence in (10, 20, 30):
            with contextlib.suppress(RuntimeError):
                applied.append(apply_commands(f"set rule {sequence} permit"))
        wait_slot(6)
        request_json("PUT", "/filters/edge", {"rule_count": len(applied)})
        require_condition(len(applied) == 3, "filter is incomplete")


class RedisMemoryLimitRejectsSnapshot(SoloScenario):
    """main's snapshots exceed maxmemory, so Redis rejects a write with an OOM error."""
    kinds, error, setup = ERROR, "maxmemory", 'redis-cli -p "$REDIS_PORT" config set maxmemory 3mb'

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(11)
        for index in range(60):
            client.set(f"snapshot:{index}", "route 10.0.0.0/8\n" * 4000)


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


class TemplateMissingForNewPlatform(SoloScenario):
    """The inventory names a platform for which no template file exists."""
    kinds, error, documents = ERROR, "nothing to push", {"/devices/3": {"platform": "srl"}}
    files = {"templates/eos.j2": "hostname {{ name }}\n"}

    def run_main(self) -> None:
        wait_slot(2)
        platform = request_json("GET", "/devices/3")["platform"]
        require_condition(os.path.exists(f"templates/{platform}.j2"), "nothing to push")


class AgentCrashesOnRouteDump(SoloScenario):
    """The device agent closes the connection when main requests its routing table."""
    kinds, error = ERROR, "session closed"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["get", "routes"]:
            raise ConnectionError
        return None

    def run_main(self) -> None:
        wait_slot(3)
        apply_commands("terminal length 0", "get version", "get routes all")


class RemoteReloadToolNotInstalled(SoloScenario):
    """The command that main runs over SSH does not exist on the device, so ssh exits with status 127."""
    kinds, error, setup, server = ERROR + " child_failure", "activation failed", daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"main": f"""wait_slot 2; call_api PUT /changes/4 '"started"'
{daemons.SSH_COMMAND} 'frr-reload --reload' >>jobs.log 2>&1 || exit_with_error 'activation failed'"""}


class RedisWrongType(FleetScenario):
    """One key has always been a string in an old format, so main's HGETALL in a pipeline gets WRONGTYPE."""
    kinds, error, has_race = "error_reply", "AttributeError", False
    redis_values, setup = {"neighbor:2": "192.0.2.2"}, 'redis-cli -p "$REDIS_PORT" hset neighbor:1 address 192.0.2.1'

    def run_main(self) -> None:
        pipeline = connect_redis().pipeline(transaction=False)
        wait_slot(3)
        for index in (1, 2):
            pipeline.hgetall(f"neighbor:{index}")
        for neighbor in pipeline.execute(raise_on_error=False):
            Device().send_command("ping " + neighbor.get("address"))


class DeviceDropsSession(FleetScenario):
    """The device closes main's session when main applies the management filter, so the later commands are lost."""
    kinds, error, has_race = "network_error", "stopped after 2 of 4 lines", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["set", "access-class"]:
            raise ConnectionError
        return None

    def run_main(self) -> None:
        device = Device()
        for index, line in enumerate(["set acl 5 remark", "set acl 10 deny", "set access-class vty in", "save"]):
            wait_slot(index)
            try:
                device.send_command(line)
            except (EOFError, OSError):
                raise SystemExit(f"stopped after {index} of 4 lines")


class DeviceRejectsMidBatch(FleetScenario):
    """The device rejects main's third rule for lack of TCAM space, and main ignores replies until it verifies."""
    kinds, error, has_race = "error_reply", "filter is only partly installed", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        rule_count = sum(key.startswith("rule ") for key in state)
        if words[0] == "set" and rule_count >= 2:
            return "% Error: insufficient hardware resources"
        return str(rule_count) if words == ["show", "rule-count"] else None

    def run_main(self) -> None:
        device = Device()
        wait_slot(1)
        for sequence in (10, 20, 30):
            device.send_command(f"set rule {sequence} permit")
        device.send_command("save")
        time.sleep(1)
        require_condition(device.send_command("show rule-count") == "3", "filter is only partly installed")


class RedisOutOfMemory(FleetScenario):
    """The cache was over its memory limit from the start, so it rejects main's SET, which redis-cli does not signal."""
    kinds, error, has_race = "error_reply", "snapshot is not available", False
    server = 'exec redis-server --bind 127.0.0.1 --port "$SERVER_PORT" --maxmemory 100kb --save ""'
    shell = {"main": """open_device; wait_slot 2
redis-cli -p "$SERVER_PORT" set snapshot:edge1 "$(send_command show system uptime)" >/dev/null
send_command set lldp all on; wait_slot 6
[[ $(redis-cli -p "$SERVER_PORT" get snapshot:edge1) ]] || exit_with_error 'snapshot is not available'"""}


class RefusedWebhook(Scenario):
    """Nothing listens on the webhook's port, CLOSED_PORT."""
    kinds, error, has_race = "error", "could not notify", False

    def run_main(self) -> None:
        wait_slot(1)
        try:
            requests.post(f"http://127.0.0.1:{os.environ['CLOSED_PORT']}/hook", json={"done": True})
        except requests.ConnectionError:
            connect_redis().incr("stats:errors")
            raise SystemExit("could not notify the owner")


class ExpiredToken(Scenario):
    """The API rejects main's GET /tenants with 401."""
    kinds, error, has_race = "error unexpected_value", "nothing to synchronize", False
    shell = {"main": 'wait_slot 1; count=$(curl -s "$API/tenants" | jq ".items | length")\n'
                     '((count > 0)) || exit_with_error "nothing to synchronize"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (401, {"error": "token expired"}) if path == "/tenants" else None


class WrongRedisType(Scenario):
    """main sends LPUSH to `outbox`, which was a string before the run."""
    kinds, error, has_race = "error", "mail not queued", False
    redis_values = {"outbox": "legacy"}

    def run_main(self) -> None:
        wait_slot(1)
        try:
            connect_redis().lpush("outbox", "hello")
        except redis.ResponseError:
            raise SystemExit("mail not queued")


class DeviceClosesConnection(Scenario):
    """The device closes the connection on `show optics`."""
    kinds, error, has_race = "error timeout", "session closed", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words == ["show", "optics"]:
            raise ConnectionError
        return None

    def run_main(self) -> None:
        device = Device()
        device.send_command("show version")
        wait_slot(2)
        device.send_command("show optics")


class MissingCommand(Scenario):
    """main calls a program that is not installed."""
    kinds, error, has_race = "error script_error", "command not found", False
    shell = {"main": 'wait_slot 1; call_redis get release; curl -s "$API/release"; render-manifest --all'}


class AgentRefusesUntilDeadline(FleetScenario):
    """Nothing listens on the agent's port after main's restart command, so every connection is refused."""
    kinds, error, has_race = "network_error timeout", "agent did not come back", False

    def run_main(self) -> None:
        wait_slot(1)
        Device().send_command("restart telemetry-agent")
        deadline = time.time() + 1.5
        while time.time() < deadline:
            with socket.socket() as probe:
                if probe.connect_ex(("127.0.0.1", int(os.environ["CLOSED_PORT"]))) == 0:
                    return
            time.sleep(0.25)
        raise TimeoutError("agent did not come back")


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


class EtcdEndpointDown(Scenario):
    """Nothing listens at the endpoint that main gives to etcdctl."""
    kinds, error, has_race = "error timeout", "control plane", False
    shell = {"main": 'wait_slot 0; export ETCDCTL_ENDPOINTS="127.0.0.1:$CLOSED_PORT"\n'
                     'etcdctl --command-timeout 1s get x 2>/dev/null || exit_with_error "control plane check failed"'}


class DiskFull(Scenario):
    """main's write of the archive fails with ENOSPC."""
    kinds, error, has_race = "error", "archive not stored", False

    def run_main(self) -> None:
        wait_slot(1)
        try:
            pathlib.Path("/dev/full").write_text("records")
        except OSError:
            wait_slot(2)
            raise SystemExit("archive not stored")


class OldFirmwareRejectsThirdLine(NetworkScenario):
    """The device does not support the third command of main's change, so the first two stay applied."""
    kinds, error, has_race = "error_reply", "push incomplete", False
    files = {"change.txt": "set vlan 70 lab\nset access ge7 70\nstorm-control ge7 5\nset admin ge7 up\n"}
    shell = {"main": """open_device; wait_slot 2
while read -r line; do run_cli "$line" || exit_with_error 'push incomplete'; done <change.txt"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% Invalid input detected" if words[0] == "storm-control" else None


class RetiredSshKeyRejected(NetworkScenario):
    """main authenticates with a key that the server no longer authorizes."""
    kinds, error, has_race = "error_reply error script_error network_error", "Authentication failed", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        wait_slot(2)
        daemons.connect_ssh("retired_key").exec_command("uptime")


class MaintenancePageParsedAsJson(NetworkScenario):
    """The inventory answers 503 with an HTML page, and main parses it as JSON."""
    kinds, error, has_race = "error_reply", "parse error", False
    shell = {"main": """wait_slot 2; curl -s "$API/sites" >sites.json; open_device; run_cli show system uptime
jq -r '.[].name' <sites.json"""}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (503, "<html>Service Unavailable</html>") if path == "/sites" else None


class RedisMemoryLimitRejectsWrite(NetworkScenario):
    """Redis is above its memory limit from the start, so it rejects main's write."""
    kinds, error, has_race = "error_reply", "snapshot was not cached", False
    server = ('exec redis-server --bind 127.0.0.1 --port "$SERVER_PORT" --save "" --maxmemory 1 '
              "--maxmemory-policy noeviction")

    def run_main(self) -> None:
        wait_slot(2)
        try:
            redis.Redis("127.0.0.1", get_port("SERVER_PORT")).set("snapshot:pe1", apply_commands("dump routes"))
        except redis.ResponseError:
            sys.exit("snapshot was not cached")


class AgentRestartsMidChange(NetworkScenario):
    """The device agent closes the connection on main's second command."""
    kinds, error, has_race = "network_error", "session closed", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["set", "macsec"]:
            raise ConnectionError
        return None

    def run_main(self) -> None:
        wait_slot(2)
        apply_commands("set keychain k1 on", "set macsec et1 k1", "commit")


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


class CollectorPortRefuses(NetworkScenario):
    """Nothing listens on the port of the flow collector, so main's Perl client is refused."""
    kinds, error, has_race = "network_error error", "registration failed", False
    files = {"register.pl": """use IO::Socket::INET;
IO::Socket::INET->new("127.0.0.1:$ENV{CLOSED_PORT}") or die "registration failed\\n";"""}
    shell = {"main": "open_device; wait_slot 2; run_cli set sflow collector c1; perl register.pl"}


class SSHKeyRetired(Scenario):
    """sshd rejects main's retired key. collector's concurrent login is irrelevant."""
    kinds, error, has_race = "error", "1 host was skipped", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"collector": f"wait_slot 0; {daemons.SSH_COMMAND} sleep 1"}

    def run_main(self) -> None:
        import paramiko  # type: ignore[import]
        wait_slot(2)
        try:
            daemons.connect_ssh("retired_key")
        except paramiko.AuthenticationException:
            raise SystemExit("1 host was skipped")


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


class ReservedVlanRejected(Scenario):
    """The device rejects the reserved VLAN 4095, and main ignores that reply and fails in its later verification."""
    kinds, error, has_race = "error", "port is not compliant", False
    documents = {"vlan ge7": "1"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% Invalid input detected" if words[-1] == "4095" else None

    def run_neighbor(self) -> None:
        wait_slot(2)
        Device().send_command("set vlan ge8 20")

    def run_main(self) -> None:
        device = Device()
        device.send_command("set vlan ge7 4095")
        device.send_command("set description ge7 quarantine")
        wait_slot(5)
        require_condition(device.send_command("show vlan ge7") == "4095", "port is not compliant")


class RefusedWhileServerIsGone(Scenario):
    """The recorded relay has exited, so main's connection attempts are refused."""
    kinds, error = "error timeout", "relay unreachable"
    shell = {"relay": 'wait_slot 0; timeout 0.3 nc -l 127.0.0.1 "$SERVER_PORT" || true',
             "main": 'for slot in 3 4 5; do wait_slot $slot; curl -s "127.0.0.1:$SERVER_PORT" && exit; done\n'
                     "exit_with_error 'relay unreachable'"}


class ServiceInMaintenanceAlone(Scenario):
    """The API answers 503 to everyone. checker's earlier request is irrelevant."""
    kinds, error, has_race = "error", "api is down", False
    shell = {"checker": 'wait_slot 1; curl -s "$API/up"',
             "main": 'wait_slot 2; curl -sf --retry 1 "$API/hosts" || exit_with_error "api is down"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return 503, {"error": "maintenance"}
