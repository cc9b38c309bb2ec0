"""Waits for a lock or a resource: devices."""
import asyncio
import contextlib
import fcntl
import multiprocessing
import os
import socket
import subprocess
import sys
import telnetlib
import threading
import time
from typing import Any, Optional

import tenacity

import daemons
from fleet import FleetScenario, connect_etcd, get_etcd_key, get_json, poll_until
from operations import NetworkScenario, apply_commands, get_port
from scenario import Device, Scenario, call_api, require_condition, wait_slot
from shared_steps import WAIT, hold_semaphore, poll_services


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


class RemotePackageLockStallsParamiko(NetworkScenario):
    """update's SSH command holds a lock on the device for 5 s, so the read of main's SSH command times out."""
    kinds, error, setup, server = WAIT, "[Tt]imeout", daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"update": f'wait_slot 0; {daemons.SSH_COMMAND} "flock $PWD/packages.lock sleep 5"'}

    def run_main(self) -> None:
        client = daemons.connect_ssh("current_key")
        wait_slot(8)
        client.exec_command(f"flock {os.getcwd()}/packages.lock echo installed", timeout=2)[1].read()


class SlowSensorOidStallsSnmpd(NetworkScenario):
    """sensors queries an OID whose handler blocks the single thread of snmpd, so main's snmpget times out."""
    kinds, error, server = WAIT, "Timeout", daemons.SNMP_SERVER
    files = {"sensor.sh": "sleep 3; echo $2; echo integer; echo 41\n"}
    setup = 'printf "rocommunity public 127.0.0.1\\npass .1.3.6.1.4.1.8072.9 /bin/sh $PWD/sensor.sh\\n" >snmpd.conf'
    shell = {"sensors": f"wait_slot 1; snmpget -t 8 -r 0 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.4.1.8072.9.1",
             "main": f"wait_slot 4; snmpget -t 0.5 -r 1 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0"}


class EtcdLockHeldByRollout(FleetScenario):
    """rollout holds the lock of `etcdctl lock` while its command runs, so timeout(1) ends main's wait for it."""
    kinds, error, etcd_values = "lock_wait", "hotfix was not applied", {"fabric/version": "7"}
    files = {"rollout.sh.inc": 'for n in 1 2 3; do echo "upgrade leaf$n" | nc -N 127.0.0.1 "$DEVICE_PORT"; done'}
    delays = {"upgrade": [1.1] * 3}
    shell = {"rollout": 'wait_slot 0; etcdctl lock "$PREFIX/mutex" sh rollout.sh.inc',
             "main": """wait_slot 4; timeout 1.2 etcdctl lock "$PREFIX/mutex" etcdctl put "$PREFIX/fabric/version" 8 \\
2>/dev/null || exit_with_error 'hotfix was not applied'"""}


class SshStartupLimit(FleetScenario):
    """prober's two unauthenticated connections fill sshd's MaxStartups, so sshd drops each of main's attempts."""
    kinds, error = "lock_wait timeout", "unreachable after 3 attempts"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER + ' -o "MaxStartups 2"'
    shell = {"main": f"""wait_slot 3; for attempt in 1 2 3; do
{daemons.SSH_COMMAND} 'echo version 4.2' 2>/dev/null && exit; sleep 0.3; done
exit_with_error 'unreachable after 3 attempts'"""}

    def run_prober(self) -> None:
        wait_slot(0)
        connections = [socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"]))) for _ in range(2)]
        print([connection.recv(100) for connection in connections])
        wait_slot(13)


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


class EtcdLeaseLock(FleetScenario):
    """rebalancer holds the etcd key with a lease during a slow device command, so main's transactions never win it."""
    kinds, error, etcd_values = "lock_wait", "change window missed", {"pods/1/owner": "noc"}
    delays = {"rebalance": [3]}

    def acquire_lock(self, client: Any, owner: str) -> Any:
        key, lease = get_etcd_key("locks/pod1"), client.lease(30)
        is_acquired, _ = client.transaction([client.transactions.create(key) == 0],
                                            [client.transactions.put(key, owner, lease)], [])
        return lease if is_acquired else lease.revoke()

    def run_rebalancer(self) -> None:
        client = connect_etcd()
        wait_slot(1)
        lease = self.acquire_lock(client, "rebalancer")
        Device().send_command("rebalance ecmp")
        lease.revoke()

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(4)
        poll_until(lambda: self.acquire_lock(client, "main"), 1, "change window missed", 0.3).revoke()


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


class SshCommandWaitsForRemoteLock(NetworkScenario):
    """patcher's SSH command holds the package lock on the remote host, so main's SSH command times out."""
    kinds, error = "lock_wait timeout", "remote command produced no output"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"patcher": f'wait_slot 0; {daemons.SSH_COMMAND} "flock $PWD/packages.lock sleep 4.5"'}

    def run_main(self) -> None:
        wait_slot(-1)
        client = daemons.connect_ssh("current_key")
        wait_slot(8)
        try:
            client.exec_command(f"flock {os.getcwd()}/packages.lock echo installed", timeout=1.5)[1].read()
        except socket.timeout:
            sys.exit("remote command produced no output")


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


class RemoteLockHeldOverSSH(Scenario):
    """upgrader's ssh command holds apply.lock on the router, so main's paramiko command for that lock times out."""
    kinds, error = "lock_wait", "router did not acknowledge"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"upgrader": f'wait_slot 0; {daemons.SSH_COMMAND} "flock $PWD/apply.lock sleep 4"'}

    def run_main(self) -> None:
        client = daemons.connect_ssh("current_key")
        wait_slot(8)
        try:
            client.exec_command(f"flock {os.getcwd()}/apply.lock echo applied", timeout=1.2)[1].read()
        except OSError:
            raise SystemExit("router did not acknowledge")


class SemaphoreHeldByChild(Scenario):
    """main's child holds the multiprocessing lock while it waits for the device."""
    kinds, error, has_race, delays = "lock_wait timeout", "no turn", False, {"show tech": [2]}

    def run_main(self) -> None:
        semaphore = multiprocessing.Lock()
        multiprocessing.Process(target=hold_semaphore, args=(semaphore,)).start()
        time.sleep(0.4)
        require_condition(semaphore.acquire(timeout=0.7), "no turn")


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


class AllVtyLinesTaken(Scenario):
    """The device has two lines, which the sessions of noc and rancid hold, so it closes main's at once."""
    kinds, error = "lock_wait", "cannot open a session"
    files = {"vty.sh": "for n in 1 2; do exec 9>vty$n; flock -n 9 && { echo 'Username:'; exec cat; }; done\n"}
    server = 'exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" "EXEC:bash vty.sh"'

    def open_session(self) -> Any:
        session = telnetlib.Telnet("127.0.0.1", int(os.environ["SERVER_PORT"]))
        session.read_until(b"Username:", 2)
        return session

    def run_noc(self) -> None:
        wait_slot(0)
        with self.open_session():
            wait_slot(8)

    run_rancid = run_noc

    def run_main(self) -> None:
        wait_slot(3)
        try:
            self.open_session()
        except EOFError:
            raise SystemExit("cannot open a session")


class CommitBlockedByOtherCommit(Scenario):
    """ansible's commit is running, so the device rejects each of main's commits."""
    kinds, error = "lock_wait", "RetryError"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if state.get("committing"):
            return "error: another commit is in progress"
        state["committing"] = True
        time.sleep(2.4)
        return "commit complete"

    def run_ansible(self) -> None:
        wait_slot(0)
        Device().send_command("commit comment nightly")

    def run_main(self) -> None:
        device = Device()
        wait_slot(2)
        tenacity.Retrying(stop=tenacity.stop_after_attempt(4), wait=tenacity.wait_fixed(0.2),
                          retry=tenacity.retry_if_result(lambda reply: "error" in reply))(device.send_command, "commit")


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


class SSHDropsExcessStartups(Scenario):
    """scanner's unauthenticated connection uses sshd's MaxStartups, so sshd drops main's."""
    kinds, error = "lock_wait", "cannot log in"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER + ' -o "MaxStartups 1"'
    shell = {"main": f"wait_slot 3; {daemons.SSH_COMMAND} true 2>/dev/null || exit_with_error 'cannot log in'"}

    def run_scanner(self) -> None:
        wait_slot(0)
        with socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"]))) as connection:
            connection.recv(99)
            wait_slot(8)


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
