"""Waits for locks, capacity and other waiters, with a device's command line."""
import asyncio
import fcntl
import multiprocessing
import os
import socket
import subprocess
import threading
from typing import Any, Optional

from fixtures import poll_services, read_inventory
from scenario import Device, Scenario, call_api, require_condition, wait_slot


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


class ReloadAsksForConfirmation(Scenario):
    """The device asks a question that main's expect script does not answer."""
    kinds, error, has_race = "timeout", "no prompt", False
    files = {"reload.exp": 'set timeout 1\nspawn nc 127.0.0.1 $env(DEVICE_PORT)\nsend "reload\\n"\n'
                           'expect "edge#" {exit 0} timeout {exit 1}\n'}
    shell = {"main": "wait_slot 0; expect reload.exp || exit_with_error 'no prompt'"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "Proceed with reload? [confirm]"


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


class ExclusiveConfigurationMode(Scenario):
    """engineer is in `configure exclusive`, so main's `set` is rejected. viewer only reads."""
    kinds, error = "lock_wait", "push failed"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] in ("configure", "exit"):
            state["owned"] = words[0] == "configure"
        is_refused = words[0] == "set" and state.get("owned")
        return "error: configuration database locked by another user" if is_refused else None

    def run_engineer(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("configure exclusive")
        wait_slot(7)
        device.send_command("exit")

    def run_viewer(self) -> None:
        device = Device()
        wait_slot(1)
        device.send_command("show version")
        wait_slot(7)

    def run_main(self) -> None:
        wait_slot(3)
        require_condition(Device().send_command("set ntp 192.0.2.1") == "ok", "push failed")


class BashReadTimesOutOnDevice(Scenario):
    """The device never answers `test cable`, and bash's read -t expires."""
    kinds, error, has_race, delays = "timeout", "no result", False, {"test": [3]}
    shell = {"main": 'wait_slot 0; exec 7<>"/dev/tcp/127.0.0.1/$DEVICE_PORT"; echo "test cable ge1" >&7\n'
                     'read -rt 1 reply <&7 || exit_with_error "no result"',
             "other": 'wait_slot 2; echo "set a 1" | nc -N 127.0.0.1 "$DEVICE_PORT"'}


class StatusStaysUpgrading(Scenario):
    """upgrader sets the status to upgrading and waits for the device, so main's polling for idle gives up."""
    kinds, error, documents, delays = "lock_wait early_read", "never idle", {"/status": ["idle"]}, {"install": [3]}

    def run_upgrader(self) -> None:
        wait_slot(0)
        call_api("PUT", "/status", ["upgrading"])
        Device().send_command("install image 9.4")
        call_api("PUT", "/status", ["idle"])

    def run_main(self) -> None:
        for slot in range(2, 8):
            wait_slot(slot)
            if call_api("GET", "/status").json() == ["idle"]:
                return
        raise SystemExit("never idle")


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


class SerialDeviceBusyWithPing(Scenario):
    """tester's ping occupies the device. poller and main wait behind it."""
    kinds, error, run_poller, is_serial, delays = "timeout", "timed out", poll_services, True, {"ping": [2]}
    shell = {"tester": 'wait_slot 2; echo "ping 192.0.2.9 count 9" | nc -N 127.0.0.1 "$DEVICE_PORT"'}

    def run_main(self) -> None:
        device = Device(0.8)
        device.send_command("set terminal 0")
        wait_slot(4)
        device.send_command("set vlan 7 users")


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


class DeviceLockWithOwnerName(Scenario):
    """nightly has locked the running configuration, and main's edits are refused."""
    kinds, error, run_poller = "lock_wait", "edit refused", poll_services

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] in ("lock", "unlock"):
            state["is_locked"] = words[0] == "lock"
        return "% Datastore is in use by session 12" if words[0] == "edit" and state.get("is_locked") else None

    def run_nightly(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("lock running")
        wait_slot(9)
        device.send_command("unlock running")

    def run_main(self) -> None:
        device = Device()
        for slot in (3, 4, 5):
            wait_slot(slot)
            if device.send_command("edit interfaces") == "ok":
                return
        raise SystemExit("edit refused")


class HolderThreadWaitsForDevice(Scenario):
    """A thread of pusher holds the lockf while it waits for the device."""
    kinds, error, run_poller, delays = "lock_wait", "TimeoutExpired", poll_services, {"commit": [2.5]}

    def push_change(self) -> None:
        with open("edge1.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            Device().send_command("commit")

    def run_pusher(self) -> None:
        wait_slot(0)
        threading.Thread(target=self.push_change).start()

    def run_main(self) -> None:
        wait_slot(2)
        subprocess.run(["flock", "edge1.lock", "true"], timeout=1)


class TaskFinishesAfterPollingEnds(Scenario):
    """runner marks the task done only after a slow device command."""
    kinds, error, run_poller = "early_read", "task overdue", poll_services
    documents, delays = {"/tasks/3": {"state": "new"}}, {"install": [2.6]}

    def run_runner(self) -> None:
        wait_slot(0)
        call_api("PATCH", "/tasks/3", {"state": "running"})
        Device().send_command("install 9.1")
        call_api("PATCH", "/tasks/3", {"state": "done"})

    shell = {"main": """for slot in 2 3 4 5 6; do wait_slot $slot; curl -s "$API/tasks/3" | grep -q done && exit\n"""
                     "done; exit_with_error 'task overdue'"}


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


class ThreadLockHeldAcrossSlowCall(Scenario):
    """A thread of main holds a threading.Lock while it waits for the device, which backup occupies."""
    kinds, error, is_serial, delays = "lock_wait timeout", "session is taken", True, {"copy": [2.5]}

    def run_backup(self) -> None:
        wait_slot(0)
        Device().send_command("copy running-config tftp")

    def run_main(self) -> None:
        lock = threading.Lock()
        wait_slot(1)
        lock.acquire()

        def read_table() -> None:
            Device().send_command("show arp")
            lock.release()

        threading.Thread(target=read_table).start()
        require_condition(lock.acquire(timeout=0.8), "session is taken")
