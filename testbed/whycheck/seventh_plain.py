"""The seventh set: failures with no race."""
import os
import subprocess
import sys
from typing import Any, Optional

import redis  # type: ignore[import]
import requests  # type: ignore[import]

import daemons
from fleet import get_json
from operations import NetworkScenario, apply_commands, get_port
from scenario import Device, connect_mysql, connect_redis, require_condition, run_sql, wait_slot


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


class OwnLeaseExpiresUnrefreshed(NetworkScenario):
    """main never refreshes its etcd lease, which expires during a slow command, so main's next put fails."""
    kinds, error, has_race = "expired expired_lock error_reply", "lease not found", False
    delays = {"verify": [4]}
    shell = {"main": """wait_slot 0; lease=$(etcdctl lease grant 2 | cut -d' ' -f2)
etcdctl put --lease "$lease" "$PREFIX/progress" verifying; open_device; run_cli verify image
etcdctl put --lease "$lease" "$PREFIX/progress" installing"""}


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


class RetiredSshKeyRejected(NetworkScenario):
    """main authenticates with a key that the server no longer authorizes."""
    kinds, error, has_race = "error_reply error script_error network_error", "Authentication failed", False
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER

    def run_main(self) -> None:
        wait_slot(2)
        daemons.connect_ssh("retired_key").exec_command("uptime")


class MaintenancePageParsedAsJson(NetworkScenario):
    """The inventory answers 503 with an HTML page, and main parses it as JSON."""
    kinds, error, has_race = "error_reply", "parse error", False
    shell = {"main": """wait_slot 2; curl -s "$API/sites" >sites.json; open_device; run_cli show system uptime
jq -r '.[].name' <sites.json"""}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (503, "<html>Service Unavailable</html>") if path == "/sites" else None


class RedisMemoryLimitRejectsWrite(NetworkScenario):
    """Redis is above its memory limit from the start, so it rejects main's write."""
    kinds, error, has_race = "error_reply", "snapshot was not cached", False
    server = ('exec redis-server --bind 127.0.0.1 --port "$SERVER_PORT" --save "" --maxmemory 1 '
              "--maxmemory-policy noeviction")

    def run_main(self) -> None:
        wait_slot(2)
        try:
            redis.Redis("127.0.0.1", get_port("SERVER_PORT")).set("snapshot:pe1", apply_commands("dump routes"))
        except redis.ResponseError:
            sys.exit("snapshot was not cached")


class InventorySlowOnEveryRetry(NetworkScenario):
    """The inventory is slow for each of main's three attempts at an unpaginated query."""
    kinds, error, has_race, delays = "timeout", "sync abandoned", False, {"GET /interfaces": [2, 2, 2]}

    def run_main(self) -> None:
        session = requests.Session()
        session.mount("http://", requests.adapters.HTTPAdapter(max_retries=2))
        wait_slot(2)
        try:
            session.get(os.environ["API"] + "/interfaces?limit=0", timeout=0.5)
        except requests.RequestException:
            sys.exit("sync abandoned")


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


class MisspelledQueueHasNoConsumer(NetworkScenario):
    """main pushes its request to a queue that nobody consumes, so its wait for the result times out."""
    kinds, error, has_race = "timeout", "no response from the worker", False
    shell = {"main": """wait_slot 2; call_redis lpush queue:Default 'traceroute 41'
[[ $(call_redis brpop result:41 1) ]] || exit_with_error 'no response from the worker'"""}


class HelperReacquiresOwnMutex(NetworkScenario):
    """main's helper waits for the Redis lock that main itself holds."""
    kinds, error, has_race = "lock_wait timeout", "Unable to acquire", False

    def save_configuration(self) -> None:
        with connect_redis().lock("switch:12", blocking_timeout=1):
            apply_commands("write memory")

    def run_main(self) -> None:
        wait_slot(2)
        with connect_redis().lock("switch:12", timeout=60):
            apply_commands("set portfast ge1 on")
            self.save_configuration()


class IdleConnectionClosedByMariadb(NetworkScenario):
    """MariaDB closes main's connection after wait_timeout while main waits for a slow device command."""
    kinds, error, has_race = "network_error timeout", "gone away|Lost connection", False
    mysql, delays = "CREATE TABLE upgrades(state text)", {"install": [2.5]}

    def run_main(self) -> None:
        wait_slot(1)
        database = connect_mysql(init_command="SET wait_timeout = 1")
        run_sql(database, "INSERT INTO upgrades VALUES ('started')")
        apply_commands("install image")
        run_sql(database, "UPDATE upgrades SET state = 'done'")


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


class SnmpCommunityIgnored(NetworkScenario):
    """main uses a retired community, so snmpd drops its requests and they time out."""
    kinds, error, has_race, server = "timeout", "Timeout", False, daemons.SNMP_SERVER
    files = {"snmpd.conf": "rocommunity current 127.0.0.1\n", "community": "retired"}
    shell = {"main": f"""wait_slot 2
snmpget -t 0.4 -r 2 -c "$(<community)" {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.5.0"""}
