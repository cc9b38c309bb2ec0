"""Timeouts and signals: devices, with shell scripts."""
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from fleet import FleetScenario
from operations import NetworkScenario, apply_commands, get_port, request_json
from scenario import Device, Scenario, require_condition, wait_slot
from shared_steps import SoloScenario, poll_services


class FlashWriteOutlastsReadTimeout(SoloScenario):
    """The device takes 2.5 s to write its flash, and main waits for 1 s."""
    kinds, error, delays = "timeout", "configuration not persisted", {"write memory": [2.5]}
    shell = {"main": """open_device; wait_slot 2; run_cli set logging host 10.0.0.7
DEVICE_TIMEOUT=1 run_cli write memory || exit_with_error 'configuration not persisted'"""}


class SnmpAgentStoppedOnPdu(SoloScenario):
    """No SNMP agent listens on the port, so all of main's requests time out."""
    kinds, error = "timeout network_error", "power reading unavailable"
    shell = {"main": f"""wait_slot 2; call_api PUT /polls/pdu1 '{{}}'
snmpget -t 0.4 -r 2 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0 2>>jobs.log ||
exit_with_error 'power reading unavailable'"""}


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


class DownloadStalls(FleetScenario):
    """The image server sends the file too slowly, so main's curl reaches its time limit in the middle of the body."""
    kinds, error, has_race = "timeout", "staging failed with status 28", False
    setup, server = "head -c 200000 /dev/zero >nos.bin", daemons.format_nginx_server("", "limit_rate 8k;")
    shell = {"main": """open_device; send_command show system uptime; wait_slot 2
curl -sf -m 1.5 -o staged.bin "http://127.0.0.1:$SERVER_PORT/nos.bin" || exit_with_error "staging failed with status $?"
send_command install staged.bin"""}


class SnmpWrongCommunity(FleetScenario):
    """The inventory has an outdated community string, so the agent drops main's SNMP requests and they time out."""
    kinds, error, has_race = "timeout", "device did not respond to polling", False
    files, server = {"snmpd.conf": "rocommunity current 127.0.0.1\n"}, daemons.SNMP_SERVER
    documents = {"/devices/2": {"community": "retired"}}
    shell = {"main": f"""community=$(call_api GET /devices/2 | jq -r .community); wait_slot 2
snmpwalk -t 0.5 -r 2 -c "$community" {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1 2>/dev/null ||
exit_with_error 'device did not respond to polling'"""}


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


class RestSingleWorkerExport(FleetScenario):
    """exporter's slow request occupies the API's only worker, so both attempts of main's lookup time out."""
    kinds, error, is_serial = "timeout lock_wait", "could not look up the device", True
    documents, delays = {"/devices/12": {"name": "edge12"}}, {"GET /export": [3]}
    shell = {"exporter": 'wait_slot 2; curl -s -o export.json "$API/export?limit=0"',
             "main": """wait_slot 4; curl -sf -m 0.4 --retry 1 --retry-delay 1 "$API/devices/12" | jq -e .name ||
exit_with_error 'could not look up the device'"""}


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


class OwnLeaseExpiresUnrefreshed(NetworkScenario):
    """main never refreshes its etcd lease, which expires during a slow command, so main's next put fails."""
    kinds, error, has_race = "expired expired_lock error_reply", "lease not found", False
    delays = {"verify": [4]}
    shell = {"main": """wait_slot 0; lease=$(etcdctl lease grant 2 | cut -d' ' -f2)
etcdctl put --lease "$lease" "$PREFIX/progress" verifying; open_device; run_cli verify image
etcdctl put --lease "$lease" "$PREFIX/progress" installing"""}


class SshCommandAwaitsInput(NetworkScenario):
    """main's remote command waits for input that main never sends, so the child exceeds its timeout."""
    kinds, error, has_race = "timeout", "cleanup hung", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        wait_slot(1)
        child = subprocess.Popen(f"exec {daemons.SSH_COMMAND} 'echo Proceed?; read answer'", shell=True,
                                 stdin=subprocess.PIPE)
        try:
            child.wait(2.5)
        except subprocess.TimeoutExpired:
            child.terminate()
            sys.exit("cleanup hung")


class SnmpCommunityIgnored(NetworkScenario):
    """main uses a retired community, so snmpd drops its requests and they time out."""
    kinds, error, has_race, server = "timeout", "Timeout", False, daemons.SNMP_SERVER
    files = {"snmpd.conf": "rocommunity current 127.0.0.1\n", "community": "retired"}
    shell = {"main": f"""wait_slot 2
snmpget -t 0.4 -r 2 -c "$(<community)" {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.5.0"""}


class ParallelWalksQueueAhead(NetworkScenario):
    """sweep's six threads queue 0.6 s commands on the serial agent, and main's command waits behind them."""
    kinds, error, is_serial, delays = "timeout lock_wait", "health check failed", True, {"walk": [0.6] * 6}
    shell = {"main": """open_device; wait_slot 4
DEVICE_TIMEOUT=0.9 run_cli show system uptime || exit_with_error 'health check failed'"""}

    def run_sweep(self) -> None:
        wait_slot(2)
        with ThreadPoolExecutor(6) as executor:
            list(executor.map(apply_commands, [f"walk linecard{index}" for index in range(6)]))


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


class SnmpExtensionBlocksAgent(NetworkScenario):
    """optics reads a slow `extend` entry that occupies snmpd, so main's GET of the uptime gets no response."""
    kinds, error, server = "timeout lock_wait", "device marked down", daemons.SNMP_SERVER
    files = {"snmpd.conf": "rocommunity public 127.0.0.1\nextend o /bin/sleep 3\n"}
    shell = {"optics": f"wait_slot 1; snmpget -t 8 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.4.1.8072.1.3.2.3.1.1.1.111",
             "main": f"""wait_slot 4; snmpget -t 0.5 -r 1 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0 ||
exit_with_error 'device marked down'"""}


class SNMPCommunityRetired(Scenario):
    """snmpd ignores main's retired community, so snmpget times out. grapher's requests are answered and irrelevant."""
    kinds, error, has_race = "timeout", "no counters", False
    files = {"snmpd.conf": "rocommunity current 127.0.0.1\n"}
    server = daemons.SNMP_SERVER
    shell = {"grapher": f"for slot in 1 3 5; do wait_slot $slot; snmpget -c current {daemons.SNMP_OPTIONS} "
                        ".1.3.6.1.2.1.1.3.0; done",
             "main": f"wait_slot 2; snmpget -c retired -t 0.5 -r 1 {daemons.SNMP_OPTIONS} .1.3.6.1.2.1.1.3.0 "
                     "2>/dev/null || exit_with_error 'no counters were collected'"}


class RateLimiterQueueFilled(Scenario):
    """crawler's burst fills the queue of nginx's rate limiter, so main's request is delayed past its timeout."""
    kinds, error = "timeout lock_wait", "source of truth is unreachable"
    files = {"devices.json": "[]", "circuits.json": "[]"}
    server = daemons.format_nginx_server(r"limit_req_zone \$server_port zone=api:1m rate=2r/s;",
                                         "limit_req zone=api burst=20;")
    shell = {"crawler": 'wait_slot 0; curl -sf -Z --parallel-immediate '
                        '"http://127.0.0.1:$SERVER_PORT/devices.json?page=[1-8]"'}

    def run_main(self) -> None:
        wait_slot(3)
        try:
            requests.get(daemons.get_server_url("/circuits.json"), timeout=1)
        except requests.Timeout:
            raise SystemExit("source of truth is unreachable")


class SNMPAgentBusyWithOptics(Scenario):
    """optics requests an OID whose handler blocks the single-threaded snmpd, so main's snmpget times out."""
    kinds, error = "timeout lock_wait", "node marked down"
    files = {"snmpd.conf": "rocommunity lab 127.0.0.1\npass .1.3.6.1.4.1.8072.9999 /bin/sh optics_handler\n",
             "optics_handler": 'sleep 3.5; echo "$2"; echo integer; echo 7\n'}
    setup = 'sed -i "s|optics_handler|$PWD/&|" snmpd.conf'
    server = daemons.SNMP_SERVER
    shell = {"optics": f"wait_slot 0; snmpget -c lab -t 9 -r 0 {daemons.SNMP_OPTIONS} .1.3.6.1.4.1.8072.9999.1",
             "main": f"wait_slot 4; snmpget -c lab -t 0.5 -r 1 {daemons.SNMP_OPTIONS} .1.3.6.1.2.1.1.3.0 2>/dev/null "
                     "|| exit_with_error 'node marked down'"}


class SSHCommandNeverEnds(Scenario):
    """The remote command prints a line and hangs, so timeout(1) ends main's ssh."""
    kinds, error, has_race = "timeout", "upgrade hung", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"main": f"wait_slot 0; timeout 1.5 {daemons.SSH_COMMAND} 'echo Verifying image; sleep 3' "
                     "|| exit_with_error 'upgrade hung'"}


class SSHBannerNeverComes(Scenario):
    """The server accepts and sends no banner, so ssh's ConnectTimeout expires."""
    kinds, error, has_race = "timeout", "login failed", False
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'
    shell = {"main": 'wait_slot 0; ssh -F /dev/null -o ConnectTimeout=1 -p "$SERVER_PORT" 127.0.0.1 true 2>/dev/null '
                     '|| exit_with_error "login failed"'}


class ReloadAsksForConfirmation(Scenario):
    """The device asks a question that main's expect script does not answer."""
    kinds, error, has_race = "timeout", "no prompt", False
    files = {"reload.exp": 'set timeout 1\nspawn nc 127.0.0.1 $env(DEVICE_PORT)\nsend "reload\\n"\n'
                           'expect "edge#" {exit 0} timeout {exit 1}\n'}
    shell = {"main": "wait_slot 0; expect reload.exp || exit_with_error 'no prompt'"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "Proceed with reload? [confirm]"


class BashReadTimesOutOnDevice(Scenario):
    """The device never answers `test cable`, and bash's read -t expires."""
    kinds, error, has_race, delays = "timeout", "no result", False, {"test": [3]}
    shell = {"main": 'wait_slot 0; exec 7<>"/dev/tcp/127.0.0.1/$DEVICE_PORT"; echo "test cable ge1" >&7\n'
                     'read -rt 1 reply <&7 || exit_with_error "no result"',
             "other": 'wait_slot 2; echo "set a 1" | nc -N 127.0.0.1 "$DEVICE_PORT"'}


class SerialDeviceBusyWithPing(Scenario):
    """tester's ping occupies the device. poller and main wait behind it."""
    kinds, error, run_poller, is_serial, delays = "timeout", "timed out", poll_services, True, {"ping": [2]}
    shell = {"tester": 'wait_slot 2; echo "ping 192.0.2.9 count 9" | nc -N 127.0.0.1 "$DEVICE_PORT"'}

    def run_main(self) -> None:
        device = Device(0.8)
        device.send_command("set terminal 0")
        wait_slot(4)
        device.send_command("set vlan 7 users")
