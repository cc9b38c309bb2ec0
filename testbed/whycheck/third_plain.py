"""The third set: failures of network management scripts with no race."""
import os
import subprocess
import telnetlib
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from scenario import Device, Scenario, call_api, require_condition, wait_slot


class SNMPCommunityRetired(Scenario):
    """snmpd ignores main's retired community, so snmpget times out. grapher's requests are answered and irrelevant."""
    kinds, error, has_race = "timeout", "no counters", False
    files = {"snmpd.conf": "rocommunity current 127.0.0.1\n"}
    server = daemons.SNMP_SERVER
    shell = {"grapher": f"for slot in 1 3 5; do wait_slot $slot; snmpget -c current {daemons.SNMP_OPTIONS} "
                        ".1.3.6.1.2.1.1.3.0; done",
             "main": f"wait_slot 2; snmpget -c retired -t 0.5 -r 1 {daemons.SNMP_OPTIONS} .1.3.6.1.2.1.1.3.0 "
                     "2>/dev/null || exit_with_error 'no counters were collected'"}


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


class DNSForwarderDown(Scenario):
    """dnsmasq forwards branch.test to a server that is down, so main's second query times out."""
    kinds, error, has_race = "timeout", "target list is incomplete", False
    server = daemons.DNS_SERVER + '--address=/lab.test/192.0.2.1 --server="/branch.test/127.0.0.1#$CLOSED_PORT"'
    shell = {"prober": 'wait_slot 3; dig -p "$SERVER_PORT" @127.0.0.1 core.lab.test'}

    def run_main(self) -> None:
        import dns.resolver  # type: ignore[import]
        resolver = dns.resolver.Resolver(configure=False)
        resolver.nameservers, resolver.port, resolver.lifetime = ["127.0.0.1"], int(os.environ["SERVER_PORT"]), 1.2
        wait_slot(1)
        try:
            for name in ("core.lab.test", "gateway.branch.test"):
                resolver.resolve(name)
        except dns.resolver.LifetimeTimeout:
            raise SystemExit("target list is incomplete")


class ChildBlockedOnFullPipe(Scenario):
    """main waits for its child without reading the pipe that the child has filled, so the wait times out."""
    kinds, error, has_race = "timeout deadlock", "route export hung", False
    setup = "seq -f 'route %g via 192.0.2.1' 9000 >routes.txt"

    def run_main(self) -> None:
        wait_slot(0)
        child = subprocess.Popen(["grep", "via", "routes.txt"], stdout=subprocess.PIPE)
        try:
            child.wait(1.2)
        except subprocess.TimeoutExpired:
            child.kill()
            raise SystemExit("route export hung")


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
