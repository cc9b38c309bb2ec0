"""Timeouts in which another client takes part, with a device's command line."""
import asyncio
import contextlib
import os
import socket
import telnetlib
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

from fixtures import WAIT
from fleet import FleetScenario, get_json, poll_until
from operations import NetworkScenario, apply_commands, get_port, request_json
from scenario import Device, Scenario, require_condition, wait_slot


class ExclusiveModeHeldThroughReview(NetworkScenario):
    """acl stays in exclusive configuration mode during a slow review call, and main's retries reach its deadline."""
    kinds, error, delays = WAIT, "could not start editing", {"PUT /review": [3]}
    shell = {"acl": """open_device; wait_slot 1; run_cli configure exclusive; run_cli load acl mgmt ssh
call_api PUT /review '{}'; run_cli commit; run_cli exit"""}

    def try_edit(self) -> bool:
        try:
            return bool(apply_commands("configure exclusive", "load ntp server 10.0.0.5", "commit", "exit"))
        except RuntimeError:
            return False

    def run_main(self) -> None:
        wait_slot(4)
        poll_until(self.try_edit, 1, "could not start editing", 0.3)


class PerlSupportBundleStallsAsyncPoll(NetworkScenario):
    """bundle's slow command occupies the serial device agent, so main's asyncio read times out."""
    kinds, error, is_serial, delays = WAIT, "TimeoutError", True, {"request support": [3]}
    shell = {"bundle": r"""wait_slot 2; perl -MIO::Socket::INET -e '
$s = IO::Socket::INET->new("127.0.0.1:$ENV{DEVICE_PORT}"); print $s "request support information\n"; print scalar <$s>
' >bundle.txt"""}

    async def read_optics(self) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", get_port("DEVICE_PORT"))
        writer.write(b"get optics et1\n")
        await asyncio.wait_for(reader.readline(), 1)

    def run_main(self) -> None:
        wait_slot(4)
        asyncio.run(self.read_optics())


class RebootInterruptsPortRollout(NetworkScenario):
    """patch reboots the device between two of main's commands, so the second has no reply before its timeout."""
    kinds, error = "timeout half_applied observed_write", "timed out"
    shell = {"patch": "open_device; wait_slot 3; run_cli request reboot"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        time.sleep(max(0, state.get("boot_deadline", 0) - time.monotonic()))
        if words == ["request", "reboot"]:
            state["boot_deadline"] = time.monotonic() + 3
        return None

    def run_main(self) -> None:
        for slot in (1, 6):
            wait_slot(slot)
            apply_commands(f"set vlan et{slot} 40", timeout=1)
            request_json("PUT", f"/ports/et{slot}", {"vlan": 40})


class BgpNeverEstablished(FleetScenario):
    """hardening shuts down the port that main had just enabled, so the BGP session that main polls stays Active."""
    kinds, error = "overwritten_write timeout", "session did not establish"
    shell = {"hardening": "open_device; wait_slot 3; for port in xe6 xe7; do send_command set admin $port down; done"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["show", "bgp"]:
            return "Established" if state.get("admin xe7") == "up" else "Active"
        return None

    def run_main(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("set admin xe7 up")
        wait_slot(6)
        device.send_command("set neighbor 198.51.100.1 interface xe7")
        poll_until(lambda: device.send_command("show bgp 198.51.100.1") == "Established", 1.2,
                   "session did not establish")


class DeviceVtyExhausted(FleetScenario):
    """crawler logs in once for each command and logs out only at its end, so no line is free for main's logins."""
    kinds, error = "lock_wait timeout", "login timed out"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "login" and state.get("line_count", 0) >= 4:
            raise ConnectionError
        state["line_count"] = state.get("line_count", 0) + {"login": 1, "logout": -1}.get(words[0], 0)
        return None

    def run_crawler(self) -> None:
        wait_slot(0)
        sessions = [Device() for _ in range(4)]
        for session, table in zip(sessions, ("arp", "mac", "lldp", "route")):
            session.send_command("login crawler")
            session.send_command(f"show {table}")
        wait_slot(13)
        for session in sessions:
            session.send_command("logout")

    def open_session(self) -> Optional[Device]:
        with contextlib.suppress(EOFError):
            device = Device()
            device.send_command("login deploy")
            return device
        return None

    def run_main(self) -> None:
        wait_slot(4)
        poll_until(self.open_session, 1, "login timed out", 0.4).send_command("set ntp server 192.0.2.1")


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


class DeviceConfigurationLock(Scenario):
    """operator holds the device's configuration lock during all of main's attempts."""
    kinds, error = "lock_wait", "change not pushed"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "lock":
            if state.get("locked"):
                return "% database is in use"
            state["locked"] = True
        elif words[0] == "unlock":
            state["locked"] = False
        return None

    def run_operator(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("lock candidate")
        wait_slot(8)
        device.send_command("unlock candidate")

    def run_main(self) -> None:
        device = Device()
        for slot in range(2, 6):
            wait_slot(slot)
            if device.send_command("lock candidate") == "ok":
                return
        raise SystemExit("change not pushed")


class DeviceBusyWithDiagnostics(Scenario):
    """support's `show tech-support` occupies the device, so main's `show version` times out."""
    kinds, error, is_serial = "timeout", "device is unreachable", True
    documents = {"tech-support": "done", "version": "4.1"}
    delays = {"show tech": [2.5]}

    def run_support(self) -> None:
        wait_slot(0)
        Device().send_command("show tech-support")

    def run_poller(self) -> None:
        wait_slot(1)
        Device().send_command("show version")

    def run_main(self) -> None:
        wait_slot(3)
        try:
            Device(0.7).send_command("show version")
        except OSError:
            raise SystemExit("device is unreachable")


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


class DeviceRebootedByOther(FleetScenario):
    """patcher reloads the device in the middle of main's change, and the device does not answer main's next command."""
    kinds, error = "timeout", "timed out"
    shell = {"patcher": "open_device; send_command show system uptime; wait_slot 3; send_command reload"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "reload":
            state["boot_time"] = time.monotonic() + 3
        elif (remaining := state.get("boot_time", 0) - time.monotonic()) > 0:
            time.sleep(remaining)
            raise ConnectionError
        return None

    def run_main(self) -> None:
        device = Device(1)
        for slot, command in ((0, "set vrf blue 65000:7"), (1, "set vrf-member xe1 blue"), (6, "set address xe1 v4")):
            wait_slot(slot)
            device.send_command(command)


class DeviceExclusiveConfigure(FleetScenario):
    """qos stays in `configure exclusive` while it waits for approval, so main cannot enter it before its deadline."""
    kinds, error, documents = "lock_wait", "failed to enter configuration mode", {"/approvals/9": {"ok": 1}}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "configure":
            if state.setdefault("session", threading.get_ident()) != threading.get_ident():
                return "error: configuration database locked"
            return "[edit]"
        if words[0] == "exit":
            state.pop("session", None)
        return None

    def run_qos(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("configure exclusive")
        device.send_command("set scheduler voice 20")
        wait_slot(12)
        get_json("/approvals/9")
        device.send_command("commit")
        device.send_command("exit")

    def run_main(self) -> None:
        device = Device()
        wait_slot(3)
        poll_until(lambda: "[edit]" in device.send_command("configure exclusive"), 1,
                   "failed to enter configuration mode", 0.3)
        device.send_command("exit")


class DeviceBusyWithTechSupport(FleetScenario):
    """support's `show tech-support` occupies the device's command processor, so main's Ruby client times out."""
    kinds, error, is_serial = "timeout lock_wait", "Net::ReadTimeout", True
    documents, delays = {"bgp summary": "4 established"}, {"show tech-support": [2.8]}
    files = {"health.rb": """require 'net/telnet'
session = Net::Telnet.new('Host' => '127.0.0.1', 'Port' => ENV['DEVICE_PORT'].to_i, 'Timeout' => 0.8,
                          'Prompt' => /\\n/, 'Telnetmode' => false)
puts session.cmd('show bgp summary')
"""}
    shell = {"support": 'wait_slot 2; echo "show tech-support" | nc -N 127.0.0.1 "$DEVICE_PORT" >bundle.txt',
             "main": "wait_slot 4; ruby health.rb"}


class DeviceHostnameChangesPrompt(FleetScenario):
    """renamer changes the device's hostname, so the prompt that main's expect script waits for no longer appears."""
    kinds, error, documents = "timeout write_conflict", "pattern not detected", {"hostname": "sw-old"}
    files = {"push.exp": """set timeout 1
spawn nc 127.0.0.1 $env(DEVICE_PORT)
send "terminal length 0\\n"
expect -re {(sw-\\w+#)}
set prompt $expect_out(1,string)
foreach command {"set logging level info" "write memory"} {
    send "$command\\n"
    expect -exact $prompt {} timeout { puts stderr "pattern not detected"; exit 1 }
    after 1500
}
"""}
    shell = {"renamer": "open_device; wait_slot 4; send_command set hostname sw-new",
             "main": "wait_slot 0; expect push.exp"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["set", "hostname"]:
            state["hostname"] = words[2]
        return state["hostname"] + "#"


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


class ParallelWalksQueueAhead(NetworkScenario):
    """sweep's six threads queue 0.6 s commands on the serial agent, and main's command waits behind them."""
    kinds, error, is_serial, delays = "timeout lock_wait", "health check failed", True, {"walk": [0.6] * 6}
    shell = {"main": """open_device; wait_slot 4
DEVICE_TIMEOUT=0.9 run_cli show system uptime || exit_with_error 'health check failed'"""}

    def run_sweep(self) -> None:
        wait_slot(2)
        with ThreadPoolExecutor(6) as executor:
            list(executor.map(apply_commands, [f"walk linecard{index}" for index in range(6)]))


class PortShutDuringConvergence(NetworkScenario):
    """powersave disables the uplink that main enabled, so the BGP session for which main waits stays idle."""
    kinds, error = "overwritten_write observed_write write_conflict", "peer did not converge"
    shell = {"powersave": "open_device; wait_slot 4; run_cli set admin xe1 down"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["show", "bgp"]:
            return "Established" if state.get("admin xe1") == "up" else "Idle"
        return None

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("set admin xe1 up", "set neighbor xe1 10.0.0.2")
        wait_slot(7)
        poll_until(lambda: apply_commands("show bgp 10.0.0.2") == "Established", 1, "peer did not converge")


class ExclusiveSessionOutlastsRetries(NetworkScenario):
    """compliance holds the device's exclusive configuration session while main's retries reach their deadline."""
    kinds, error = "lock_wait timeout", "could not start the change"
    shell = {"compliance": """open_device; wait_slot 1; run_cli configure exclusive; run_cli set banner motd v2
wait_slot 13; run_cli commit; run_cli exit"""}

    def run_main(self) -> None:
        device = Device()
        wait_slot(4)
        poll_until(lambda: device.send_command("configure exclusive") == "ok", 1.2, "could not start the change")
        apply_commands("load ntp server 10.0.0.5", "commit", "exit")


class TerminalLinesOccupied(NetworkScenario):
    """collector keeps both terminal lines of the device, so main's login retries until its deadline."""
    kinds, error = "lock_wait timeout", "login timed out"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        line_count = state.get("line_count", 0)
        if words[0] == "login" and line_count == 2:
            return "% all lines are busy"
        state["line_count"] = line_count + {"login": 1, "logout": -1}.get(words[0], 0)
        return None

    def run_collector(self) -> None:
        sessions = [Device(), Device()]
        for slot, command in ((1, "login collector"), (13, "logout")):
            wait_slot(slot)
            for session in sessions:
                session.send_command(command)

    def run_main(self) -> None:
        wait_slot(4)
        poll_until(lambda: Device().send_command("login deploy") == "ok", 1, "login timed out")


class SupportBundleStallsAgent(NetworkScenario):
    """bundle's `request support` occupies the single-threaded device agent, so main's telnet read returns nothing."""
    kinds, error, is_serial, delays = "timeout lock_wait", "prompt not detected", True, {"request support": [3]}
    shell = {"bundle": "open_device; wait_slot 2; run_cli request support information"}

    def run_main(self) -> None:
        import telnetlib
        session = telnetlib.Telnet("127.0.0.1", get_port("DEVICE_PORT"))
        for slot, command in ((0, b"set vlan ge3 30\n"), (5, b"set voice ge3 31\n")):
            wait_slot(slot)
            session.write(command)
            require_condition(session.read_until(b"ok\n", 1), "prompt not detected")


class ConsoleLineOccupied(Scenario):
    """logger's idle session occupies the console server's only line, so main's command gets no reply."""
    kinds, error = "timeout lock_wait", "switch looks dead"
    documents = {"uptime": "41d", "logging": "empty"}
    server = ('exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork,max-children=1" '
              'TCP:127.0.0.1:$DEVICE_PORT')

    def run_logger(self) -> None:
        wait_slot(0)
        with telnetlib.Telnet("127.0.0.1", int(os.environ["SERVER_PORT"])) as console:
            console.write(b"show logging\n")
            console.read_until(b"\n")
            wait_slot(12)

    def run_main(self) -> None:
        wait_slot(3)
        with telnetlib.Telnet("127.0.0.1", int(os.environ["SERVER_PORT"])) as console:
            console.write(b"show uptime\n")
            require_condition(console.read_until(b"\n", 1), "switch looks dead")
