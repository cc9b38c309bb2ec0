"""The sixth set: races and half-applied changes."""
import json
import os
import pathlib
import shutil
import subprocess
import sys
from typing import Any, Optional

import requests  # type: ignore[import]

import daemons
from fleet import connect_etcd, get_etcd_key, get_json, open_orm_session, run_command
from operations import NetworkScenario, apply_commands, connect_sqlite, request_json
from scenario import call_api, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


class CommitActivatesForeignCandidate(NetworkScenario):
    """labels commits the shared candidate while it holds only main's first line, so main's pre-check fails."""
    kinds, error, documents = "half_applied write_conflict", "management path lost", {"filter mgmt": "permit"}
    shell = {"labels": "open_device; wait_slot 4; run_cli load description ge1 uplink; run_cli commit"}

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("load filter mgmt deny")
        wait_slot(7)
        require_condition(apply_commands("show filter mgmt") == "permit", "management path lost")
        apply_commands("load exception noc permit", "commit")


class PreconditionFailsAfterComment(NetworkScenario):
    """annotate changes the pool after main read its ETag, so main's PUT fails after the device was changed."""
    kinds, error, documents = "write_conflict", "left partially applied", {"/pools/web": {"members": ["w1"]}}
    shell = {"annotate": "wait_slot 4; call_api PATCH /pools/web '{\"owner\": \"noc\"}'"}

    def run_main(self) -> None:
        wait_slot(1)
        response = call_api("GET", "/pools/web")
        apply_commands("set admin w2 up")
        wait_slot(7)
        result = call_api("PUT", "/pools/web", {"members": ["w1", "w2"]},
                          headers={"If-Match": response.headers["ETag"]})
        call_api("PUT", "/tickets/31", {"note": "attempted"})
        require_condition(result.ok, "change left partially applied")


class AvailableAddressTakenFirst(NetworkScenario):
    """vmdeploy reserves the address that the inventory offered to main too, so main's POST is rejected."""
    kinds, error = "check_then_insert check_then_act", "status 400"
    shell = {"vmdeploy": "wait_slot 4; call_api POST /ip-addresses \"$(call_api GET /prefixes/2/available-ips)\""}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        used = state.setdefault("used", [])
        if path.endswith("available-ips"):
            return 200, {"address": f"10.2.0.{len(used) + 1}"}
        if path == "/ip-addresses":
            if body in used:
                return 400, {"error": "duplicate"}
            used.append(body)
            return 201, body
        return None

    def run_main(self) -> None:
        wait_slot(1)
        address = get_json("/prefixes/2/available-ips")
        apply_commands("ping " + address["address"])
        wait_slot(7)
        request_json("POST", "/ip-addresses", address)


class ReconcilerRestoresOldIntent(NetworkScenario):
    """reconciler applies the old intent between main's change of the device and main's update of the inventory."""
    kinds, error = "overwritten_write half_applied stale_write", "smoke test failed"
    documents = {"/ports/6": {"vlan": 10}}
    shell = {"reconciler": "open_device; wait_slot 4; run_cli set vlan ge6 \"$(call_api GET /ports/6 | jq .vlan)\""}

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("set vlan ge6 55")
        wait_slot(7)
        request_json("PATCH", "/ports/6", {"vlan": 55})
        require_condition(apply_commands("show vlan ge6") == "55", "smoke test failed")


class SecondLoginRevokesToken(NetworkScenario):
    """metrics logs in with the same account, which revokes main's token between main's two changes."""
    kinds, error = "overwritten_write write_conflict observed_write", "401"
    shell = {"metrics": "wait_slot 4; call_api POST /login '{\"user\": \"automation\"}'",
             "main": """wait_slot 1; token=$(call_api POST /login '{"user": "automation"}' | jq .token)
call_api PUT /firewall/objects "{\\"token\\": $token}"; wait_slot 7
call_api PUT /firewall/rules "{\\"token\\": $token}" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/login":
            state["token"] = state.get("token", 73100) + 1
            return 200, {"token": state["token"]}
        return (401, {}) if path.startswith("/firewall") and body["token"] != state["token"] else None


class TagListPatchedFromOldCopy(NetworkScenario):
    """audit patches the whole tag list from a copy that predates main's tag, so main's tag disappears."""
    kinds, error, documents = "lost_update", "no devices selected", {"/dcim/devices/3": {"tags": ["core"]}}
    shell = {"audit": """wait_slot 0; body=$(call_api GET /dcim/devices/3 | jq -c '.tags += ["audited"]'); wait_slot 6
call_api PATCH /dcim/devices/3 "$body" """}

    def run_main(self) -> None:
        url = os.environ["API"] + "/dcim/devices/3"
        with requests.Session() as session:
            wait_slot(3)
            session.patch(url, json={"tags": session.get(url).json()["tags"] + ["upgrade"]})
            apply_commands("copy image")
            wait_slot(9)
            require_condition("upgrade" in session.get(url).json()["tags"], "no devices selected")


class SnmpRowIndexCreatedFirst(NetworkScenario):
    """traps creates the table row whose index main found free, so the agent rejects main's creation of that row."""
    kinds, error, server = "check_then_insert check_then_act", "target was refused", daemons.SNMP_SERVER
    files = {"snmpd.conf": "rwcommunity private 127.0.0.1\n"}
    shell = {name: f"""column=1.3.6.1.6.3.12.1.3.1.7; index=97; wait_slot 1
while [[ $(snmpget -c private {daemons.SNMP_OPTIONS} $column.$index) == [0-9] ]]; do index=$((index + 1)); done
wait_slot {slot}; snmpset -c private {daemons.SNMP_OPTIONS} $column.$index i 5 2>{name}.log ||
exit_with_error 'target was refused'""" for name, slot in (("traps", 4), ("main", 7))}


class SubnetSwapLosesComparison(NetworkScenario):
    """allocator advances the next subnet in etcd after main read it, so main's compare-and-swap fails."""
    kinds, error, etcd_values = "write_conflict check_then_act", "allocation failed", {"subnets/next": "8"}

    def allocate_subnet(self, read_slot: int, write_slot: int) -> None:
        client, key = connect_etcd(), get_etcd_key("subnets/next")
        wait_slot(read_slot)
        value = client.get(key)[0]
        wait_slot(write_slot)
        require_condition(client.replace(key, value, str(int(value) + 1)), "allocation failed")

    def run_allocator(self) -> None:
        self.allocate_subnet(3, 4)

    def run_main(self) -> None:
        self.allocate_subnet(1, 8)


class EtcdMemberListOverwritten(NetworkScenario):
    """join_b writes the member list that it read before main joined, so main's entry is lost."""
    kinds, error, etcd_values = "lost_update", "node was not admitted", {"anycast/members": "dns1"}
    shell = {"join_b": """wait_slot 0; members=$(etcdctl get --print-value-only "$PREFIX/anycast/members")
wait_slot 6; etcdctl put "$PREFIX/anycast/members" "$members,dns2" """}

    def run_main(self) -> None:
        client, key = connect_etcd(), get_etcd_key("anycast/members")
        wait_slot(3)
        client.put(key, client.get(key)[0] + b",dns3")
        apply_commands("set announce anycast on")
        wait_slot(9)
        require_condition(b"dns3" in client.get(key)[0], "node was not admitted")


class RetentionRemovesListedBackup(NetworkScenario):
    """retention deletes a backup between main's listing and its copy."""
    kinds, error = "check_then_act", "offsite copy failed with errno 2"
    files = {"backups/a.cfg": "a", "backups/b.cfg": "b", "offsite/index": ""}
    shell = {"retention": "wait_slot 4; find backups -name 'b.*' -delete"}

    def run_main(self) -> None:
        wait_slot(1)
        try:
            for path in sorted(pathlib.Path("backups").iterdir()):
                shutil.copy(path, "offsite")
                wait_slot(7)
        except OSError as error:
            sys.exit(f"offsite copy failed with errno {error.errno}")


class StagingTableEmptiedByPeer(NetworkScenario):
    """west empties the shared staging table between main's load and merge, so main merges none of its rows."""
    kinds, error = "overwritten_write write_conflict", "imported 0 of 2"
    mysql = "CREATE TABLE staging(region text); CREATE TABLE neighbors(region text)"
    shell = {"west": "wait_slot 4; query_mysql \"TRUNCATE staging; INSERT INTO staging VALUES ('west')\"",
             "main": """wait_slot 1; query_mysql "TRUNCATE staging; INSERT INTO staging VALUES ('east'), ('east')"
wait_slot 7; count=$(query_mysql "INSERT INTO neighbors SELECT * FROM staging WHERE region = 'east';
SELECT row_count()"); ((count == 2)) || exit_with_error "imported $count of 2" """}


class PendingJobClaimedTwice(NetworkScenario):
    """main and worker both select the same pending job before either claims it, so main repeats the creation."""
    kinds, error = "lost_update check_then_act", "device rejected"
    mysql = "CREATE TABLE jobs(id int PRIMARY KEY, owner text); INSERT INTO jobs VALUES (9, NULL)"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "create" and state.setdefault(words[1], words[2]) != words[2]:
            return "% object exists"
        return None

    def process_jobs(self, owner: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(1)
        for job_id, in run_sql(database, "SELECT id FROM jobs WHERE owner IS NULL LIMIT 1"):
            wait_slot(slot)
            run_sql(database, "UPDATE jobs SET owner = %s WHERE id = %s", owner, job_id)
            apply_commands(f"create tunnel{job_id} {owner}")

    def run_worker(self) -> None:
        self.process_jobs("w1", 4)

    def run_main(self) -> None:
        self.process_jobs("w2", 7)


class GetOrCreateMakesTwoVendors(NetworkScenario):
    """main and importer both find no vendor and insert one, so main's scalar subquery returns two rows."""
    kinds, error = "check_then_insert write_skew", "more than 1 row"
    mysql = "CREATE TABLE vendors(id serial, name text); CREATE TABLE models(name text, vendor_id int)"
    shell = {name: f"""wait_slot 1; found=$(query_mysql "SELECT id FROM vendors WHERE name = 'acme'"); wait_slot {slot}
[[ $found ]] || query_mysql "INSERT INTO vendors(name) VALUES ('acme')"
query_mysql "INSERT INTO models VALUES ('{name}', (SELECT id FROM vendors WHERE name = 'acme'))" 2>{name}.log ||
exit_with_error "$(tail -1 {name}.log)" """
             for name, slot in (("importer", 4), ("main", 7))}


class PrefixListReadDuringRefill(NetworkScenario):
    """irrsync deletes and reinserts the prefixes without a transaction, and main pushes the partial list."""
    kinds, error = "half_applied intermediate_read", "received routes dropped by more than half"
    postgres = "CREATE TABLE filters(prefix text); INSERT INTO filters VALUES ('p1'), ('p2'), ('p3')"
    shell = {"irrsync": """wait_slot 1; query_postgres 'DELETE FROM filters'
query_postgres "INSERT INTO filters VALUES ('p1')"; wait_slot 9
query_postgres "INSERT INTO filters VALUES ('p2'), ('p3')" """}

    def run_main(self) -> None:
        import jinja2
        wait_slot(5)
        rows = run_sql(connect_postgres(), "SELECT prefix FROM filters")
        apply_commands(jinja2.Template("set filter in {{ rows | join(',', 0) }}").render(rows=rows))
        request_json("PUT", "/changes/77", {"state": "pushed"})
        require_condition("," in apply_commands("show filter in"), "received routes dropped by more than half")


class BothRouteReflectorsDrained(NetworkScenario):
    """main and patcher each see two active reflectors and drain a different one, so none remains active."""
    kinds, error = "write_skew", "traffic loss detected"
    postgres = "CREATE TABLE reflectors(id int PRIMARY KEY, up bool); INSERT INTO reflectors VALUES (1, 't'), (2, 't')"

    def drain_reflector(self, reflector_id: int, slot: int) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            if run_sql(database, "SELECT count(*) FROM reflectors WHERE up")[0][0] > 1:
                wait_slot(slot)
                run_sql(database, "UPDATE reflectors SET up = false WHERE id = %s", reflector_id)

    def run_patcher(self) -> None:
        self.drain_reflector(2, 4)

    def run_main(self) -> None:
        self.drain_reflector(1, 5)
        wait_slot(8)
        require_condition(run_sql(connect_postgres(), "SELECT 1 FROM reflectors WHERE up"), "traffic loss detected")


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


class SerializationFailureAfterPush(NetworkScenario):
    """meter updates the row after main's REPEATABLE READ snapshot, so main's update fails after the device changed."""
    kinds, error = "write_conflict", "could not serialize"
    postgres = "CREATE TABLE policers(id int PRIMARY KEY, rate int, drops int); INSERT INTO policers VALUES (1, 5, 0)"
    shell = {"meter": "wait_slot 4; query_postgres 'UPDATE policers SET drops = drops + 9 WHERE id = 1'"}

    def run_main(self) -> None:
        session, model = open_orm_session("policers", isolation_level="REPEATABLE READ")
        wait_slot(1)
        policer = session.get(model, 1)
        apply_commands(f"set policer gold {policer.rate * 2}")
        wait_slot(7)
        policer.rate *= 2
        try:
            session.commit()
        except Exception as error:
            sys.exit(f"rate change failed: {error.__cause__}")


class JsonContextKeyDropped(NetworkScenario):
    """syslog writes back the JSON context that it read before main added a key, so main's render lacks the key."""
    kinds, error = "lost_update", "template rendering failed"
    postgres = "CREATE TABLE contexts(site text PRIMARY KEY, data jsonb); INSERT INTO contexts VALUES ('ams', '{}')"

    def add_setting(self, name: str, read_slot: int, write_slot: int) -> None:
        database = connect_postgres()
        wait_slot(read_slot)
        data = run_sql(database, "SELECT data FROM contexts WHERE site = 'ams'")[0][0]
        wait_slot(write_slot)
        run_sql(database, "UPDATE contexts SET data = %s WHERE site = 'ams'", json.dumps({**data, name: "10.0.0.7"}))

    def run_syslog(self) -> None:
        self.add_setting("syslog", 0, 6)

    def run_main(self) -> None:
        self.add_setting("tacacs", 2, 3)
        wait_slot(9)
        text = run_command("psql", "-Atc", "SELECT data FROM contexts")
        status = subprocess.run(["jq", "-e", ".tacacs"], input=text, text=True).returncode
        require_condition(status == 0, "template rendering failed")


class UnusedVrfCollectedBeforeUse(NetworkScenario):
    """collector deletes the VRF that main created and has not referenced yet, so main's foreign key is violated."""
    kinds, error = "check_then_act overwritten_write write_conflict", "IntegrityError"
    postgres = "CREATE TABLE vrfs(id int PRIMARY KEY); CREATE TABLE bindings(vrf_id int REFERENCES vrfs)"
    shell = {"collector": "wait_slot 4; query_postgres 'DELETE FROM vrfs WHERE id NOT IN (TABLE bindings)'"}

    def run_main(self) -> None:
        import peewee
        database = peewee.PostgresqlDatabase(os.environ["PGDATABASE"])
        wait_slot(1)
        database.execute_sql("INSERT INTO vrfs VALUES (%s)", (12,))
        apply_commands("set vrf blue 12")
        wait_slot(7)
        try:
            database.execute_sql("INSERT INTO bindings VALUES (%s)", (12,))
        except peewee.DatabaseError as error:
            sys.exit(f"service activation: {type(error).__name__}")


class MutexExpiresDuringSlowCommit(NetworkScenario):
    """main's Redis lock expires during a slow commit; qos acquires it and changes the queue that main verifies."""
    kinds, error, delays = "expired_lock broken_lock overwritten_write", "verification mismatch", {"commit": [2]}

    def run_qos(self) -> None:
        wait_slot(3)
        with connect_redis().lock("lock:pe1", timeout=10, blocking_timeout=5):
            apply_commands("set queue ge1 bulk")

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(1)
        client.set("lock:pe1", "main", nx=True, px=900)
        apply_commands("load queue ge1 voice", "commit")
        require_condition(apply_commands("show queue ge1") == "voice", "verification mismatch")
        client.delete("lock:pe1")


class CacheRefilledWithOldAddress(NetworkScenario):
    """portal caches the address that it read before main's update and invalidation, so main uses the old address."""
    kinds, error = "stale_write lost_update overwritten_write", "device rejected"
    documents = {"/hosts/7": {"ip": "old"}, "route new": "reachable"}

    def get_address(self, slot: int) -> str:
        client = connect_redis()
        if not (address := client.get("cache:host:7")):
            address = get_json("/hosts/7")["ip"]
            wait_slot(slot)
            client.setex("cache:host:7", 300, address)
        return address

    def run_portal(self) -> None:
        wait_slot(0)
        self.get_address(6)

    def run_main(self) -> None:
        wait_slot(3)
        request_json("PATCH", "/hosts/7", {"ip": "new"})
        connect_redis().delete("cache:host:7")
        wait_slot(9)
        apply_commands("show route " + self.get_address(9))


class PortHashReadBetweenFields(NetworkScenario):
    """breakout writes the speed and the lanes of a port with separate commands, and main reads between them."""
    kinds, error = "half_applied intermediate_read", "invalid hardware profile"
    setup = 'redis-cli -p "$REDIS_PORT" hset PORT:Ethernet0 speed 100 lanes 4'
    shell = {"breakout": """wait_slot 1; call_redis hset PORT:Ethernet0 speed 25; open_device; run_cli reset serdes
wait_slot 8; call_redis hset PORT:Ethernet0 lanes 1"""}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(4)
        ports = [client.hgetall(key) for key in client.scan_iter("PORT:*")]
        request_json("PUT", "/profiles/leaf1", ports)
        assert all(int(port["speed"]) == 25 * int(port["lanes"]) for port in ports), "invalid hardware profile"


class SqliteSerialReused(NetworkScenario):
    """main and ddns read the same zone serial from SQLite, so the server refuses main's equal serial."""
    kinds, error = "lost_update", "status 409"
    setup = "sqlite3 state.db 'CREATE TABLE zones(serial); INSERT INTO zones VALUES (70)'"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (409, {"error": "not newer"}) if path == "/zone" and state.get(path) == body else None

    def publish_zone(self, slot: int) -> None:
        database = connect_sqlite()
        wait_slot(1)
        serial = database.execute("SELECT serial FROM zones").fetchall()[0][0] + 1
        wait_slot(slot)
        database.execute("UPDATE zones SET serial = ?", (serial,))
        request_json("PUT", "/zone", {"serial": serial})

    def run_ddns(self) -> None:
        self.publish_zone(4)

    def run_main(self) -> None:
        self.publish_zone(7)
