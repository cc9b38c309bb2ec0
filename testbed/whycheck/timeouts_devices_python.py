"""Timeouts and signals: devices, with Python scripts."""
import asyncio
import multiprocessing
import os
import socket
import telnetlib
import threading
import time
from typing import Any, Optional

import daemons
from fleet import FleetScenario
from operations import NetworkScenario, apply_commands, get_port
from scenario import Device, Scenario, call_api, require_condition, wait_slot
from shared_steps import poll_services, read_inventory


class SshCommandHangs(FleetScenario):
    """main's remote command waits for input that main never sends, so the read from the SSH channel times out."""
    kinds, error, has_race = "timeout", "no output from the device", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        with daemons.connect_ssh("current_key") as client:
            wait_slot(2)
            print(client.exec_command("echo version 4.2")[1].read())
            stdin, stdout, _ = client.exec_command("echo 'Proceed?' >&2; read answer", timeout=1)
            try:
                print(stdout.read())
            except socket.timeout:
                raise SystemExit("no output from the device")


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


class SshBannerTimeout(FleetScenario):
    """The device accepts main's TCP connection and never sends an SSH banner, so paramiko times out."""
    kinds, error, has_race = "timeout", "login failed on 1 device", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0].startswith("SSH-"):
            time.sleep(5)
        return None

    def run_main(self) -> None:
        import paramiko  # type: ignore[import]
        wait_slot(2)
        try:
            paramiko.SSHClient().connect("127.0.0.1", int(os.environ["DEVICE_PORT"]), "backup", banner_timeout=1,
                                         allow_agent=False, look_for_keys=False)
        except paramiko.SSHException:
            call_api("PUT", "/devices/5/reachable", False)
            raise SystemExit("login failed on 1 device")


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


class CommitSlowerThanReadTimeout(NetworkScenario):
    """The device answers main's commit after 3 s, beyond main's 1 s timeout. No other client is involved."""
    kinds, error, has_race, delays = "timeout", "timed out", False, {"commit": [3]}

    def run_main(self) -> None:
        wait_slot(2)
        apply_commands("configure exclusive", "load ospf area 0", "commit", "exit", timeout=1)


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


class OwnParallelRequestsSaturateDevice(Scenario):
    """The device runs one command at a time, and main's own slow command delays its second one past its timeout."""
    kinds, error, has_race, is_serial, delays = "timeout", "poll failed", False, True, {"show route": [2]}

    async def send_command(self, delay: float, command: bytes, timeout: float) -> None:
        await asyncio.sleep(delay)
        reader, writer = await asyncio.open_connection("127.0.0.1", int(os.environ["DEVICE_PORT"]))
        writer.write(command + b"\n")
        await asyncio.wait_for(reader.readline(), timeout)

    async def poll_device(self) -> None:
        await asyncio.gather(self.send_command(0, b"show route", 9), self.send_command(0.2, b"show clock", 0.7))

    def run_main(self) -> None:
        try:
            asyncio.run(self.poll_device())
        except asyncio.TimeoutError:
            raise SystemExit("poll failed")


class SlowLoginBesideOtherSessions(Scenario):
    """The device is slow to answer main's first command. It serves left and right at the same time without trouble."""
    kinds, error, has_race, delays = "timeout", "no inventory", False, {"show inventory": [3]}

    def run_left(self) -> None:
        device = Device()
        for slot in (0, 4, 8):
            wait_slot(slot)
            device.send_command("set poll 1")

    run_right = run_left

    def run_main(self) -> None:
        wait_slot(2)
        try:
            Device(1).send_command("show inventory")
        except OSError:
            raise SystemExit("no inventory")


class WatchdogEndsDeviceWait(Scenario):
    """backup's `copy flash` occupies the device, and main's watchdog thread exits while main waits."""
    kinds, error, is_serial, delays = "timeout", "stuck", True, {"copy": [3]}

    def run_backup(self) -> None:
        wait_slot(0)
        Device().send_command("copy flash tftp")

    def run_main(self) -> None:
        wait_slot(2)
        threading.Timer(1, lambda: (os.write(2, b"stuck\n"), os._exit(3))).start()
        Device().send_command("show vlans")


class AsyncGatherStuckOnOneHost(Scenario):
    """One of main's concurrent requests, `show bgp`, gets no reply. The others do."""
    kinds, error, has_race, delays = "timeout", "sweep failed", False, {"show bgp": [4]}

    async def send_command(self, command: bytes) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", int(os.environ["DEVICE_PORT"]))
        writer.write(command + b"\n")
        await reader.readline()

    async def sweep_device(self) -> None:
        await asyncio.wait_for(asyncio.gather(*map(self.send_command, (b"set a 1", b"show bgp", b"set b 2"))), 1)

    def run_main(self) -> None:
        wait_slot(0)
        try:
            asyncio.run(self.sweep_device())
        except asyncio.TimeoutError:
            raise SystemExit("sweep failed")


class PoolWorkerWaitsForBusyDevice(Scenario):
    """tracer occupies the device, main's pool worker waits for it, and main's get() times out."""
    kinds, error, is_serial, delays = "timeout", "TimeoutError", True, {"traceroute": [3]}

    def run_tracer(self) -> None:
        wait_slot(0)
        Device().send_command("traceroute 192.0.2.1")

    def run_main(self) -> None:
        with multiprocessing.Pool(2) as pool:
            wait_slot(2)
            pool.apply_async(read_inventory, (1,)).get(1)


class FirstDeviceCommandIsSlow(Scenario):
    """`show optics` is slow by itself, on a new connection."""
    kinds, error, has_race, run_poller, delays = "timeout", "timed out", False, poll_services, {"show optics": [3]}

    def run_main(self) -> None:
        wait_slot(2)
        Device(1).send_command("show optics")


class ShortTimeoutBetweenPolls(Scenario):
    """`show arp` is slow by itself, and main's wait falls between two requests of poller."""
    kinds, error, has_race, run_poller, delays = "timeout", "timed out", False, poll_services, {"show arp": [3]}

    def run_main(self) -> None:
        wait_slot(3.4)
        Device(0.3).send_command("show arp")


class PromptNeverComesOverTelnet(Scenario):
    """The device asks for an enable password, and main waits for the privileged prompt."""
    kinds, error, has_race, run_poller = "timeout", "not privileged", False, poll_services

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "Password:" if words == ["enable"] else None

    def run_main(self) -> None:
        wait_slot(2)
        connection, output = socket.create_connection(("127.0.0.1", int(os.environ["DEVICE_PORT"])), 0.8), b""
        connection.sendall(b"enable\n")
        try:
            while b"#" not in output:
                output += connection.recv(99)
        except OSError:
            raise SystemExit("not privileged")


class NetmikoStylePollingForPrompt(Scenario):
    """The remote command stops at a question, and main polls its paramiko channel for the prompt until its deadline."""
    kinds, error, has_race = "timeout", "pattern not detected", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        client = daemons.connect_ssh("current_key")
        channel = client.get_transport().open_session()
        channel.exec_command("printf 'Erase startup-config? [y/n] '; sleep 3")
        output = b""
        for _ in range(20):
            time.sleep(0.05)
            output += channel.recv(99) if channel.recv_ready() else b""
        require_condition(b"#" in output, "pattern not detected")


class PexpectMeetsHostKeyQuestion(Scenario):
    """ssh asks whether to trust the host key, and main's pexpect waits for a password prompt."""
    kinds, error, has_race = "timeout deadlock", "login hung", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        import pexpect  # type: ignore[import]
        wait_slot(0)
        options = f"-F /dev/null -o UserKnownHostsFile=/dev/null -p {os.environ['SERVER_PORT']}"
        child = pexpect.spawn(f"ssh {options} 127.0.0.1")
        require_condition(child.expect([pexpect.TIMEOUT, "password:"], 1.5), "login hung")
