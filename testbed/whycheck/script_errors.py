"""Defects of one script."""
import json
import os
import pathlib
import sys
from typing import Any, Optional

import daemons
from fleet import FleetScenario, get_json
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, call_api, connect_mysql, connect_redis, require_condition, run_sql, wait_slot


class RestNullField(FleetScenario):
    """One device in the inventory has always had a null platform, which main's Node script dereferences."""
    kinds, error, has_race = "script_error unexpected_value", "Cannot read properties of null", False
    documents = {"/devices": [{"name": "edge1", "platform": {"slug": "eos"}}, {"name": "pdu1", "platform": None}]}
    files = {"groups.js": """require('http').get(process.env.API + '/devices', response => {
  let body = '';
  response.on('data', chunk => body += chunk);
  response.on('end', () => console.log(JSON.parse(body).map(device => device.platform.slug)));
});
"""}
    shell = {"main": "wait_slot 3; node groups.js >groups.txt"}


class RestPaginationIgnored(FleetScenario):
    """main reads only the first page of the reply and ignores `next`, so it misses the VLAN on the second page."""
    kinds, error, has_race = "script_error", "IndexError", False
    documents = {"/vlans": {"count": 60, "next": "/vlans?offset=50",
                            "results": [{"id": vid + 100, "vid": vid} for vid in range(1, 51)]}}

    def run_main(self) -> None:
        wait_slot(1)
        vlans = get_json("/vlans")["results"]
        for slot, vid in ((3, 12), (6, 57)):
            wait_slot(slot)
            call_api("PUT", f"/interfaces/{slot}", {"vlan": [vlan for vlan in vlans if vlan["vid"] == vid][0]["id"]})


class TypeErrorAfterRace(Scenario):
    """main adds an integer to a string. The value of `visits` that it raced on does not matter."""
    kinds, error, has_race = "script_error", "TypeError", False
    redis_values = {"visits": "3"}
    shell = {"counter": "wait_slot 1; call_redis set visits 4"}

    def run_main(self) -> None:
        client = connect_redis()
        visits = client.get("visits")
        wait_slot(3)
        client.set("visits", int(visits) + 1)
        print(client.get("visits") + 1)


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


class MissingSetting(Scenario):
    """settings.json has no `region`, and the variable REGION is not set."""
    kinds, error, has_race = "script_error unexpected_value", "cannot choose", False
    files = {"settings.json": '{"retries": 2}'}
    shell = {"peer": "wait_slot 1; call_redis set last_runner peer"}

    def run_main(self) -> None:
        client = connect_redis()
        client.set("last_runner", "main")
        wait_slot(3)
        print(client.get("last_runner"))
        settings = json.loads(pathlib.Path("settings.json").read_text())
        require_condition(settings.get("region") or os.environ.get("REGION"), "cannot choose an endpoint")


class ScriptVariableTypo(FleetScenario):
    """main has a misspelled variable in the branch for a port that is down, and `set -u` ends it."""
    kinds, error, has_race = "script_error", "unbound variable", False
    documents = {"oper ge1": "up", "oper ge2": "down"}
    shell = {"main": """open_device; ticket_queue=noc; wait_slot 3
for port in ge1 ge2; do
  state=$(send_command show oper $port); call_redis hset oper $port "$state"
  [[ $state == up ]] || call_api PUT "/tickets/$tiket_queue" '{}'
done"""}


class SshHostKeyChanged(FleetScenario):
    """The replaced device presents a host key that differs from the one in known_hosts, so main's ssh refuses it."""
    kinds, error, has_race = "script_error network_error", "collected an empty configuration", False
    setup = daemons.SSH_SETUP + '; echo "[127.0.0.1]:$SERVER_PORT $(cat retired_key.pub)" >known_hosts'
    server = daemons.SSH_SERVER
    shell = {"main": f"""wait_slot 2; {daemons.SSH_COMMAND} 'echo hostname edge1' >edge1.cfg 2>ssh.log || true
call_redis incr backups:attempted; [[ -s edge1.cfg ]] || exit_with_error 'collected an empty configuration'"""}


class EtcdMissingKey(FleetScenario):
    """The site has no key for its ASN, and nobody writes it, so main sends a command with an empty value."""
    kinds, error, has_race = "script_error unexpected_value", "push was rejected", False
    etcd_values = {"sites/ams/asn": "64512", "sites/lon/name": "London"}
    shell = {"main": """open_device; wait_slot 2; for site in ams lon; do
  asn=$(etcdctl get --print-value-only "$PREFIX/sites/$site/asn")
  [[ $(send_command router bgp "$asn") == ok ]] || exit_with_error 'push was rejected'
done"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% Incomplete command" if words == ["router", "bgp"] else None


class YamlBadInput(FleetScenario):
    """YAML parses the unquoted version 17.10 in main's input file as a number, on which main calls split."""
    kinds, error, has_race = "script_error", "has no attribute 'split'", False
    files = {"targets.yml": "edge1: 17.9.4\nedge2: 17.10\n"}

    def run_main(self) -> None:
        import yaml  # type: ignore[import]
        with open("targets.yml") as targets_file:
            targets = yaml.safe_load(targets_file)
        for slot, (name, version) in enumerate(targets.items()):
            wait_slot(slot * 4)
            call_api("PUT", f"/upgrades/{name}", {"train": version.split(".")[:2]})


class UnboundShellVariable(Scenario):
    """main expands a variable that it never set."""
    kinds, error, has_race = "script_error", "unbound variable", False
    shell = {"twin": "wait_slot 1; echo twin >last_user",
             "main": 'echo main >last_user; wait_slot 3; cat last_user; echo "$target_host"'}


class EtcdFlagConflict(Scenario):
    """etcdctl rejects --endpoints because ETCDCTL_ENDPOINTS is set, and main discards its message."""
    kinds, error, has_race = "script_error error", "control plane", False
    shell = {"main": 'wait_slot 0; etcdctl --endpoints "127.0.0.1:$CLOSED_PORT" --command-timeout 1s get x 2>/dev/null '
                     '|| exit_with_error "control plane check failed"'}


class TemplateMissingForPlatform(NetworkScenario):
    """No template file exists for the platform that the inventory has always listed for the device."""
    kinds, error, has_race = "script_error error", "render step failed", False
    documents, files = {"/devices/9": {"platform": "eos"}}, {"templates/ios.j2": "set domain name example"}

    def run_main(self) -> None:
        import jinja2
        environment = jinja2.Environment(loader=jinja2.FileSystemLoader("templates"))
        wait_slot(2)
        try:
            apply_commands(environment.get_template(get_json("/devices/9")["platform"] + ".j2").render())
        except jinja2.TemplateNotFound:
            sys.exit("render step failed")


class LeadingZeroParsedAsOctal(NetworkScenario):
    """main's shell arithmetic treats the slot number 08 as an invalid octal number."""
    kinds, error, has_race, documents = "script_error", "value too great", False, {"active slot": "08"}
    shell = {"main": """open_device; wait_slot 2; slot=$(run_cli show active slot)
standby=$(echo $((slot + 1))); run_cli switchover "$standby" """}


class ForgottenCommitLosesOwnRow(NetworkScenario):
    """main closes its connection without a commit, so its later check does not find its own row."""
    kinds, error, has_race = "script_error unexpected_value", "reservation vanished", False
    mysql = "CREATE TABLE reservations(mac text)"

    def run_main(self) -> None:
        wait_slot(2)
        with connect_mysql(False) as database:
            run_sql(database, "INSERT INTO reservations VALUES ('aa:07')")
        apply_commands("restart dhcp")
        require_condition(run_sql(connect_mysql(), "SELECT mac FROM reservations"), "reservation vanished")


class NullPrimaryAddressInInventory(NetworkScenario):
    """A device has had no primary address from the start, and main subscripts the null value."""
    kinds, error, has_race = "script_error unexpected_value", "not subscriptable", False
    documents = {"/devices": [{"primary_ip": {"address": "10.0.0.1"}}, {"primary_ip": None}]}

    def run_main(self) -> None:
        wait_slot(2)
        for device in get_json("/devices"):
            apply_commands("ping " + device["primary_ip"]["address"])


class CounterDeltaDividesByZero(NetworkScenario):
    """An idle port has a packet count of 0, and main divides by it."""
    kinds, error, has_race = "script_error unexpected_value", "ZeroDivisionError", False
    documents, redis_values = {"packets ge8": "0", "errors ge8": "0"}, {"threshold": "0.01"}

    def run_main(self) -> None:
        wait_slot(2)
        threshold = float(connect_redis().get("threshold"))
        print(int(apply_commands("show errors ge8")) / int(apply_commands("show packets ge8")) > threshold)
