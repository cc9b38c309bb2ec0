"""The fourth set: failures with no race."""
import os
import socket
import time
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from fleet import FleetScenario, get_json
from scenario import Device, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


class PgSelfBlocked(FleetScenario):
    """main's audit helper opens a second connection, which waits for the row that main's own transaction updated."""
    kinds, error, has_race = "lock_wait", "lock timeout", False
    postgres = "CREATE TABLE changes(id int PRIMARY KEY, state text, auditor text); INSERT INTO changes VALUES (31)"

    def record_audit(self, change_id: int) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = '1s'")
        run_sql(database, "UPDATE changes SET auditor = 'automation' WHERE id = %s", change_id)

    def run_main(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(2)
            run_sql(database, "UPDATE changes SET state = 'running' WHERE id = 31")
            Device().send_command("set lldp all on")
            self.record_audit(31)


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


class PgSlowQuery(FleetScenario):
    """main's own join is too slow for its statement timeout. No lock is involved."""
    kinds, error, has_race = "timeout", "overlap report failed", False
    postgres = ("CREATE TABLE routes(prefix cidr); INSERT INTO routes "
                "SELECT ('10.0.0.0'::inet + n * 4)::cidr FROM generate_series(1, 30000) n")
    files = {"overlaps.pl": """use strict; use DBI;
my $database = DBI->connect('dbi:Pg:', '', '', {PrintError => 0});
$database->do('SET statement_timeout = 700');
my $rows = $database->selectall_arrayref('SELECT count(*) FROM routes a JOIN routes b ON a.prefix >> b.prefix')
    or die "overlap report failed";
"""}
    shell = {"main": "wait_slot 2; perl overlaps.pl"}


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


class ScriptVariableTypo(FleetScenario):
    """main has a misspelled variable in the branch for a port that is down, and `set -u` ends it."""
    kinds, error, has_race = "script_error", "unbound variable", False
    documents = {"oper ge1": "up", "oper ge2": "down"}
    shell = {"main": """open_device; ticket_queue=noc; wait_slot 3
for port in ge1 ge2; do
  state=$(send_command show oper $port); call_redis hset oper $port "$state"
  [[ $state == up ]] || call_api PUT "/tickets/$tiket_queue" '{}'
done"""}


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


class SshHostKeyChanged(FleetScenario):
    """The replaced device presents a host key that differs from the one in known_hosts, so main's ssh refuses it."""
    kinds, error, has_race = "script_error network_error", "collected an empty configuration", False
    setup = daemons.SSH_SETUP + '; echo "[127.0.0.1]:$SERVER_PORT $(cat retired_key.pub)" >known_hosts'
    server = daemons.SSH_SERVER
    shell = {"main": f"""wait_slot 2; {daemons.SSH_COMMAND} 'echo hostname edge1' >edge1.cfg 2>ssh.log || true
call_redis incr backups:attempted; [[ -s edge1.cfg ]] || exit_with_error 'collected an empty configuration'"""}


class PgValueTooLong(FleetScenario):
    """The device reports a description longer than the column, so PostgreSQL rejects main's second INSERT."""
    kinds, error, has_race = "error_reply", "current transaction is aborted", False
    postgres = "CREATE TABLE interfaces(name text, description varchar(20))"
    documents = {"description ge1": "uplink", "description ge2": "customer 4411 backup circuit, do not touch",
                 "description ge3": "spare"}

    def run_main(self) -> None:
        import psycopg
        device = Device()
        with psycopg.connect("") as database:
            wait_slot(3)
            for name in ("ge1", "ge2", "ge3"):
                try:
                    database.execute("INSERT INTO interfaces VALUES (%s, %s)",
                                     (name, device.send_command(f"show description {name}")))
                except psycopg.DataError:
                    continue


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


class RedisOwnKeyExpired(FleetScenario):
    """The checkpoint that main stored with a 1 s expiry is gone after the slow device command. Nobody deleted it."""
    kinds, error, has_race = "expired unexpected_value", "nothing to compare with", False
    documents, delays = {"route count": "812"}, {"clear": [1.6]}

    def run_main(self) -> None:
        client, device = connect_redis(), Device()
        wait_slot(1)
        client.set("precheck:pe1", device.send_command("show route count"), ex=1)
        device.send_command("clear bgp all")
        before = client.get("precheck:pe1")
        after = device.send_command("show route count")
        require_condition(before, "nothing to compare with")
        require_condition(before == after, "routes are missing")
