"""Failures in which no second client takes part, with a device's command line."""
import asyncio
import contextlib
import os
import pathlib
import socket
import telnetlib
import time
from typing import Any, Optional

import daemons
from fixtures import ERROR, SoloScenario
from fleet import FleetScenario
from operations import NetworkScenario, apply_commands, get_port, request_json
from scenario import Device, Scenario, require_condition, wait_slot


class FlashWriteOutlastsReadTimeout(SoloScenario):
    """The device takes 2.5 s to write its flash, and main waits for 1 s."""
    kinds, error, delays = "timeout", "configuration not persisted", {"write memory": [2.5]}
    shell = {"main": """open_device; wait_slot 2; run_cli set logging host 10.0.0.7
DEVICE_TIMEOUT=1 run_cli write memory || exit_with_error 'configuration not persisted'"""}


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


class DeviceDropsFleetSession(FleetScenario):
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


class BadCsvRow(Scenario):
    """The input file ports.csv has a speed that is not a number."""
    kinds, error, has_race = "script_error unexpected_value", "ValueError", False
    files = {"ports.csv": "eth1,1000\neth2,auto\n"}

    def run_main(self) -> None:
        device = Device()
        for slot, line in enumerate(pathlib.Path("ports.csv").read_text().split()):
            wait_slot(slot)
            port, speed = line.split(",")
            device.send_command(f"set port {port} speed {int(speed)}")


class HungDevice(Scenario):
    """The device does not answer `save config`. poller's concurrent requests are answered and irrelevant."""
    kinds, error, has_race = "timeout unknown_outcome", "timed out", False
    delays = {"save": [4]}

    def run_poller(self) -> None:
        device = Device()
        for slot in range(6):
            wait_slot(slot)
            device.send_command("show uptime")

    def run_main(self) -> None:
        device = Device(0.9)
        wait_slot(1)
        device.send_command("set hostname leaf7")
        device.send_command("save config")


class DeviceDropsSession(Scenario):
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


class DownloadStalls(FleetScenario):
    """The image server sends the file too slowly, so main's curl reaches its time limit in the middle of the body."""
    kinds, error, has_race = "timeout", "staging failed with status 28", False
    setup, server = "head -c 200000 /dev/zero >nos.bin", daemons.format_nginx_server("", "limit_rate 8k;")
    shell = {"main": """open_device; send_command show system uptime; wait_slot 2
curl -sf -m 1.5 -o staged.bin "http://127.0.0.1:$SERVER_PORT/nos.bin" || exit_with_error "staging failed with status $?"
send_command install staged.bin"""}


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


class DeviceConfirmationPrompt(FleetScenario):
    """The device answers main's `delete` with a confirmation question, while main waits for the command prompt."""
    kinds, error, has_race = "timeout", "cleanup hung", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "Delete flash:/old.bin? [confirm]" if words[0] == "delete" else "edge1#"

    def run_main(self) -> None:
        import pexpect
        wait_slot(1)
        child = pexpect.spawn("nc", ["127.0.0.1", os.environ["DEVICE_PORT"]], timeout=1.5)
        for command in ("terminal length 0", "dir flash:", "delete flash:/old.bin"):
            child.sendline(command)
            if child.expect(["edge1#", pexpect.TIMEOUT]):
                child.close()
                raise SystemExit("cleanup hung")


class UnparsedVersionString(Scenario):
    """The device's version string has a format that main's parser does not expect. No script writes it."""
    kinds, error, has_race = "unexpected_value script_error", "IndexError", False
    documents = {"version": "trunk"}

    def run_labeler(self) -> None:
        wait_slot(1)
        Device().send_command("set location row4")

    def run_main(self) -> None:
        wait_slot(3)
        print(Device().send_command("show version").split(".")[1])


class OldFirmwareRejectsThirdLine(NetworkScenario):
    """The device does not support the third command of main's change, so the first two stay applied."""
    kinds, error, has_race = "error_reply", "push incomplete", False
    files = {"change.txt": "set vlan 70 lab\nset access ge7 70\nstorm-control ge7 5\nset admin ge7 up\n"}
    shell = {"main": """open_device; wait_slot 2
while read -r line; do run_cli "$line" || exit_with_error 'push incomplete'; done <change.txt"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% Invalid input detected" if words[0] == "storm-control" else None


class LeadingZeroParsedAsOctal(NetworkScenario):
    """main's shell arithmetic treats the slot number 08 as an invalid octal number."""
    kinds, error, has_race, documents = "script_error", "value too great", False, {"active slot": "08"}
    shell = {"main": """open_device; wait_slot 2; slot=$(run_cli show active slot)
standby=$(echo $((slot + 1))); run_cli switchover "$standby" """}


class MaintenancePageParsedAsJson(NetworkScenario):
    """The inventory answers 503 with an HTML page, and main parses it as JSON."""
    kinds, error, has_race = "error_reply", "parse error", False
    shell = {"main": """wait_slot 2; curl -s "$API/sites" >sites.json; open_device; run_cli show system uptime
jq -r '.[].name' <sites.json"""}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (503, "<html>Service Unavailable</html>") if path == "/sites" else None


class ConfirmationPromptNotExpected(NetworkScenario):
    """The device asks for a confirmation, and main waits for the usual reply until its timeout."""
    kinds, error, has_race = "timeout", "pattern not found", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "Destination filename [startup-config]?" if words[0] == "copy" else None

    def run_main(self) -> None:
        import pexpect.fdpexpect
        device = Device()
        session = pexpect.fdpexpect.fdspawn(device.connection.fileno(), timeout=1)
        wait_slot(2)
        for command in ("set logging host 10.0.0.3", "copy running-config startup-config"):
            session.sendline(command)
            require_condition(session.expect(["ok\n", pexpect.TIMEOUT]) == 0, "pattern not found")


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


class CollectorPortRefuses(NetworkScenario):
    """Nothing listens on the port of the flow collector, so main's Perl client is refused."""
    kinds, error, has_race = "network_error error", "registration failed", False
    files = {"register.pl": """use IO::Socket::INET;
IO::Socket::INET->new("127.0.0.1:$ENV{CLOSED_PORT}") or die "registration failed\\n";"""}
    shell = {"main": "open_device; wait_slot 2; run_cli set sflow collector c1; perl register.pl"}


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


class OneSlowMemberExceedsGather(NetworkScenario):
    """One of three stack members answers slowly, so main's asyncio deadline for all of them passes."""
    kinds, error, has_race, delays = "timeout", "TimeoutError", False, {"inventory member2": [3]}

    def run_main(self) -> None:
        async def query_member(index: int) -> bytes:
            reader, writer = await asyncio.open_connection("127.0.0.1", get_port("DEVICE_PORT"))
            writer.write(f"inventory member{index}\n".encode())
            return await reader.readline()

        async def query_stack() -> None:
            await asyncio.wait_for(asyncio.gather(*map(query_member, (1, 2, 3))), 1)
        wait_slot(2)
        asyncio.run(query_stack())


class PagerHidesPrompt(Scenario):
    """The device stops its reply to `show running-config` at --More--, so main's wait for the prompt times out."""
    kinds, error, has_race = "timeout unexpected_value", "backup is truncated", False
    documents = {"running-config": "hostname edge1\n --More-- ", "clock": "12:00"}

    def run_clock(self) -> None:
        wait_slot(3)
        Device().send_command("show clock")

    def run_main(self) -> None:
        wait_slot(1)
        with telnetlib.Telnet("127.0.0.1", int(os.environ["DEVICE_PORT"])) as session:
            session.write(b"show running-config\n")
            require_condition(session.read_until(b"edge1#", 1.2).endswith(b"#"), "backup is truncated")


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
