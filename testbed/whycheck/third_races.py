"""The third set: races between network management scripts."""
import sqlite3
from typing import Any, Optional

import daemons
from scenario import (Device, Scenario, call_api, connect_mysql, connect_redis, require_condition, run_sql, wait_slot)


class GitPushBehindRemote(Scenario):
    """nightly pushes to the shared repository between main's pull and its push, which is then rejected."""
    kinds, error = "write_conflict", "backup was not published"
    setup = daemons.GIT_SETUP + """git clone -q --bare configs origin.git
for name in main nightly; do git clone -q -c user.name=$name -c user.email=$name@test origin.git $name; done"""
    shell = {"nightly": "cd nightly; echo 'ntp on' >>edge1.cfg; git commit -qam Save; wait_slot 4; git push -q",
             "main": "cd main; git pull -q; echo 'lldp on' >>edge2.cfg; git commit -qam Save; wait_slot 10\n"
                     "git push -q 2>/dev/null || exit_with_error 'backup was not published'"}


class SharedCandidateDiscarded(Scenario):
    """validator's `discard` clears the shared candidate configuration between main's edit and its commit."""
    kinds, error = "overwritten_write", "post-check failed"
    documents = {"candidate": {}, "mtu ae0": "1500"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "set":
            state["candidate"][" ".join(words[1:-1])] = words[-1]
            return "ok"
        if words[0] == "commit":
            state.update(state["candidate"])
        if words[0] in ("commit", "discard"):
            state["candidate"] = {}
        return None

    def run_validator(self) -> None:
        device = Device()
        wait_slot(2)
        for command in ("set description ae9 test", "validate", "discard"):
            device.send_command(command)

    def run_main(self) -> None:
        device = Device()
        device.send_command("set mtu ae0 9100")
        wait_slot(5)
        device.send_command("commit")
        require_condition(device.send_command("show mtu ae0") == "9100", "post-check failed")


class FirewallRuleIndexShifted(Scenario):
    """blocker inserts a rule at index 0 between main's listing and its DELETE by index, which removes another rule."""
    kinds, error = "write_conflict lost_update", "management access would be lost"
    documents = {"/firewall/rules": ["permit ssh", "permit telnet"]}
    shell = {"blocker": """wait_slot 2; curl -sf -d '"deny scanner"' "$API/firewall/rules" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if method == "POST":
            state[path].insert(0, body)
            return 201, {}
        if method == "DELETE":
            del state["/firewall/rules"][int(path.rsplit("/", 1)[1])]
            return 200, {}
        return None

    def run_main(self) -> None:
        index = call_api("GET", "/firewall/rules").json().index("permit telnet")
        wait_slot(5)
        call_api("DELETE", f"/firewall/rules/{index}")
        require_condition("permit ssh" in call_api("GET", "/firewall/rules").json(), "management access would be lost")


class ReservationAppendedToReplacedFile(Scenario):
    """pruner's `sed -i` replaces dhcp.hosts while main has it open, so main appends to the unlinked file."""
    kinds, error = "overwritten_write lost_update", "printer will not boot"
    files = {"dhcp.hosts": "kiosk,192.0.2.4\ncamera,192.0.2.5\n"}
    shell = {"pruner": "wait_slot 2; sed -i /kiosk/d dhcp.hosts",
             "main": "exec 7>>dhcp.hosts; wait_slot 5; echo printer,192.0.2.6 >&7; exec 7>&-\n"
                     "grep -q printer dhcp.hosts || exit_with_error 'printer will not boot'"}


class LookupBeforeRegistration(Scenario):
    """main resolves the new switch before registrar writes its record to dnsmasq's hosts directory."""
    kinds, error = "early_read", "onboarding aborted"
    files = {"hosts/core": "192.0.2.1 core.lab.test\n"}
    server = daemons.DNS_SERVER + '--local=/lab.test/ --hostsdir="$PWD/hosts"'
    shell = {"registrar": "wait_slot 5; echo '192.0.2.8 leaf8.lab.test' >hosts/leaf8; wait_slot 7\n"
                          'dig +short -p "$SERVER_PORT" @127.0.0.1 leaf8.lab.test | grep 192',
             "main": 'wait_slot 1; address=$(dig +short -p "$SERVER_PORT" @127.0.0.1 leaf8.lab.test)\n'
                     "[[ $address ]] || exit_with_error 'onboarding aborted'"}


class PrefixListReadDuringRebuild(Scenario):
    """main reads the set prefixes:as64500 while refresher has deleted it and added back only one of three members."""
    kinds, error = "early_read half_applied read_skew", "filter shrank"
    setup = 'redis-cli -p "$REDIS_PORT" sadd prefixes:as64500 192.0.2.0/24 198.51.100.0/24 203.0.113.0/24'
    documents = {"filter size": "3"}

    def run_refresher(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.delete("prefixes:as64500")
        for slot, prefix in ((1, "192.0.2.0/24"), (6, "198.51.100.0/24"), (7, "203.0.113.0/24")):
            wait_slot(slot)
            client.sadd("prefixes:as64500", prefix)

    def run_main(self) -> None:
        wait_slot(3)
        prefixes = connect_redis().smembers("prefixes:as64500")
        require_condition(len(prefixes) >= int(Device().send_command("show filter size")), "filter shrank too much")


class SecondLoginRevokesSession(Scenario):
    """inventory logs in to the controller with the same account, which revokes main's session, so main gets 401."""
    kinds, error = "overwritten_write write_conflict", "wireless rollout stopped"
    documents = {"session": 0}
    shell = {"inventory": """wait_slot 3; session=$(curl -sf -d '{"user":"automation"}' "$API/login" | jq .session)
curl -sf "$API/access-points?session=$session" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/login":
            state["session"] += 7919
            return 200, {"session": state["session"]}
        if "session=" in path:
            return (200, []) if path.endswith(f"={state['session']}") else (401, {"error": "invalid session"})
        return None

    def run_main(self) -> None:
        session = call_api("POST", "/login", {"user": "automation"}).json()["session"]
        for slot, site in ((0, "oslo"), (7, "lima")):
            wait_slot(slot)
            require_condition(call_api("PUT", f"/ssids/{site}?session={session}", "guest").ok,
                              "wireless rollout stopped")


class MirrorDeletesStagedConfig(Scenario):
    """mirror's `rsync --delete` removes the file that main staged in tftp/, before main computes its checksum."""
    kinds, error = "overwritten_write", "provisioning cannot start"
    files = {"golden/base.cfg": "ntp on\n", "tftp/base.cfg": "ntp on\n"}
    shell = {"mirror": "wait_slot 2; rsync -a --delete golden/ tftp/",
             "main": "cp golden/base.cfg tftp/leaf3.cfg; wait_slot 8\n"
                     "sha256sum tftp/leaf3.cfg 2>/dev/null || exit_with_error 'provisioning cannot start'"}


class SlowPollOverwritesRepair(Scenario):
    """poller stores the link state that it read before repair enabled the link, over repair's newer row."""
    kinds, error = "overwritten_write lost_update", "ticket cannot be closed"
    mysql = ("CREATE TABLE link_state(port char(3) PRIMARY KEY, state text);"
             "INSERT INTO link_state VALUES ('xe2', 'down')")
    documents = {"link xe2": "down"}

    def store_state(self, slot: int) -> None:
        state = Device().send_command("show link xe2")
        wait_slot(slot)
        run_sql(connect_mysql(), "REPLACE INTO link_state VALUES ('xe2', %s)", state)

    def run_poller(self) -> None:
        self.store_state(6)

    def run_repair(self) -> None:
        wait_slot(2)
        Device().send_command("set link xe2 up")
        self.store_state(3)

    def run_main(self) -> None:
        wait_slot(9)
        require_condition(not run_sql(connect_mysql(), "SELECT port FROM link_state WHERE state <> 'up'"),
                          "ticket cannot be closed")


class EtcdPrefixDeleteTooWide(Scenario):
    """teardown, in another run, deletes the prefix pod1, which also removes the key under pod10 that main wrote."""
    kinds, error, other_run = "overwritten_write", "fabric plan is incomplete", ("teardown",)
    etcd_values = {"pod1/asn": "64601"}
    shell = {"teardown": 'wait_slot 4; etcdctl del --prefix "$PREFIX/pod1"',
             "main": 'etcdctl put "$PREFIX/pod10/asn" 64610; wait_slot 9\n'
                     '[[ $(etcdctl get "$PREFIX/pod10/asn") ]] || exit_with_error "fabric plan is incomplete"'}


class SqliteDeviceRenamed(Scenario):
    """renamer changes the hostname in SQLite between main's SELECT and its UPDATE, which then matches no row."""
    kinds, error = "write_conflict overwritten_write", "audit result was dropped"
    setup = """sqlite3 inventory.db "CREATE TABLE nodes(name, audited); INSERT INTO nodes VALUES ('sw1', 0)" """
    shell = {"renamer": """wait_slot 2; sqlite3 inventory.db "UPDATE nodes SET name = 'oslo-sw1'" """}

    def run_main(self) -> None:
        database = sqlite3.connect("inventory.db", isolation_level=None)
        ((name,),) = database.execute("SELECT name FROM nodes WHERE NOT audited").fetchall()
        Device().send_command("show version")
        wait_slot(6)
        require_condition(database.execute("UPDATE nodes SET audited = 1 WHERE name = ?", (name,)).rowcount,
                          "audit result was dropped")
