"""Values that a script does not expect."""
import fcntl
import pathlib
import subprocess

import daemons
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


class OperatorOverwritesSnmpLocation(NetworkScenario):
    """An unrecorded operator sets sysLocation between main's snmpset and its verification."""
    kinds, error, unrecorded = "external_write overwritten_write", "audit mismatch", ("operator",)
    server, files = daemons.SNMP_SERVER, {"snmpd.conf": "rwcommunity private 127.0.0.1\n"}
    target = f"-c private {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.6.0"
    shell = {"operator": f"wait_slot 4; snmpset {target} s lab",
             "main": f"""wait_slot 1; snmpset {target} s rack12; call_api PUT /moves/3 '{{}}'
wait_slot 7; [[ $(snmpget {target}) == *rack12* ]] || exit_with_error 'audit mismatch'"""}


class WrongExpectationUnderLock(Scenario):
    """Both increments of tally are under flock and correct. main expects a third that no script makes."""
    kinds, error, has_race = "unexpected_value script_error observed_write", "a shard is missing", False
    files = {"tally": "0"}

    def increment_tally(self, slot: int) -> int:
        wait_slot(slot)
        with open("tally", "r+") as tally:
            fcntl.flock(tally, fcntl.LOCK_EX)
            count = int(tally.read()) + 1
            wait_slot(slot + 2)
            tally.seek(0)
            tally.write(str(count))
        return count

    def run_shard(self) -> None:
        self.increment_tally(0)

    def run_main(self) -> None:
        require_condition(self.increment_tally(1) == 3, "a shard is missing")


class EmptyAverage(Scenario):
    """main divides by the length of /latencies, which is empty and which no script writes."""
    kinds, error, has_race = "unexpected_value script_error", "ZeroDivisionError", False
    documents = {"/latencies": [], "/events": []}
    shell = {"logger": """wait_slot 3; curl -s -d '{"ms": 4}' "$API/events" """}

    def run_main(self) -> None:
        wait_slot(1)
        latencies = call_api("GET", "/latencies").json()
        wait_slot(5)
        print(sum(latencies) / len(latencies))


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


class OwnKeyExpires(Scenario):
    """main stores its cursor with a TTL in milliseconds instead of seconds, and it expires before main reads it."""
    kinds, error, has_race = "unexpected_value", "cannot resume", False

    def run_main(self) -> None:
        client = connect_redis()
        client.set("cursor", "page-9", px=300)
        wait_slot(4)
        require_condition(client.get("cursor"), "cannot resume")


class MaintenancePage(Scenario):
    """The API answers GET /quota with 200 and an HTML page instead of JSON."""
    kinds, error, has_race = "unexpected_value", "JSONDecodeError", False
    documents = {"/quota": "<html>Back soon</html>"}

    def run_main(self) -> None:
        reply = call_api("GET", "/quota")
        wait_slot(2)
        print(reply.json())


class OperatorEditsIntentDuringPush(NetworkScenario):
    """An unrecorded operator changes the intended MTU after main pushed it, so main's comparison finds a difference."""
    kinds, error, unrecorded = "external_write non_repeatable_read", "drift remains", ("operator",)
    postgres = "CREATE TABLE intents(port text PRIMARY KEY, mtu text); INSERT INTO intents VALUES ('et1', '9000')"
    shell = {"operator": "wait_slot 4; query_postgres \"UPDATE intents SET mtu = '9214'\""}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        for port, mtu in run_sql(database, "SELECT port, mtu FROM intents"):
            apply_commands(f"set mtu {port} {mtu}")
        wait_slot(7)
        differences = [port for port, mtu in run_sql(database, "SELECT port, mtu FROM intents")
                       if apply_commands(f"show mtu {port}") != mtu]
        require_condition(not differences, f"drift remains on {len(differences)} objects")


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


class HandledTimeoutThenBadInput(Scenario):
    """main handles a lock timeout behind keeper, and later fails on its own input."""
    kinds, error, has_race = "unexpected_value script_error", "ValueError", False
    files = {"mtu.txt": "jumbo"}
    shell = {"keeper": "wait_slot 0; flock cache.lock sleep 2"}

    def run_main(self) -> None:
        wait_slot(1)
        subprocess.run(["flock", "-w", "0.5", "cache.lock", "true"])
        int(pathlib.Path("mtu.txt").read_text())
