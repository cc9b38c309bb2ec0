"""The seventh set: races and half-applied changes."""
import csv
import json
import logging
import sqlite3
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import psycopg2

import daemons
from fleet import define_django_model, get_json
from operations import NetworkScenario, apply_commands, connect_sqlite, request_json
from scenario import connect_mysql, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


class OffsetPageSkipsDevice(NetworkScenario):
    """retire deletes a device between main's two pages, so the offset skips another device."""
    kinds, error = "phantom_read read_skew non_repeatable_read", "inventory is incomplete"
    documents = {"names": ["a1", "a2", "a3", "a4"]}
    shell = {"retire": "wait_slot 4; call_api DELETE /devices/a1"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.startswith("/devices?offset="):
            offset = int(path[-1])
            return 200, {"count": len(state["names"]), "results": state["names"][offset:offset + 2]}
        if method == "DELETE":
            state["names"].remove(path[-2:])
            return 200, {}
        return None

    def run_main(self) -> None:
        pages = []
        for slot, offset in ((1, 0), (7, 2)):
            wait_slot(slot)
            pages.append(get_json(f"/devices?offset={offset}"))
        names = [name for page in pages for name in page["results"]]
        require_condition(len(names) == pages[0]["count"], "inventory is incomplete")


class RollbackRevertsOtherChange(NetworkScenario):
    """canary rolls the device back to a checkpoint that predates main's route, which removes that route."""
    kinds, error, documents = "overwritten_write lost_update", "cutover check failed", {"route default": "isp1"}
    shell = {"canary": """open_device; wait_slot 0; run_cli checkpoint; run_cli set sflow rate 512; wait_slot 6
run_cli rollback""", "main": """open_device; wait_slot 3; run_cli set route default isp2
call_api PUT /cutovers/1 '"applied"'; wait_slot 9
run_cli show route default | grep -q isp2 || exit_with_error 'cutover check failed'"""}


class AclRewrittenFromOldListing(NetworkScenario):
    """blocklist replaces the ACL with an extended copy that predates main's entry, so main's entry is lost."""
    kinds, error, documents = "lost_update", "flow test failed", {"acl edge": "ssh"}

    def run_blocklist(self) -> None:
        wait_slot(0)
        entries = apply_commands("show acl edge")
        wait_slot(6)
        apply_commands(f"set acl edge {entries},bogons")

    def run_main(self) -> None:
        wait_slot(3)
        apply_commands("set acl edge " + apply_commands("show acl edge") + ",https")
        wait_slot(9)
        with ThreadPoolExecutor() as executor:
            results = executor.map(lambda name: name in apply_commands("show acl edge"), ("ssh", "https"))
            require_condition(all(results), "flow test failed")


class DryRunDropsHalfOfCandidate(NetworkScenario):
    """dryrun discards the shared candidate between main's two loads, so main commits half of its change."""
    kinds, error = "half_applied overwritten_write write_conflict", "device rejected"
    shell = {"dryrun": "open_device; wait_slot 4; run_cli load ntp server 10.0.0.1; run_cli compare; run_cli discard"}

    def run_main(self) -> None:
        wait_slot(1)
        apply_commands("load vlan 40 guests")
        wait_slot(7)
        apply_commands("load access ge5 40", "commit")
        apply_commands("show access ge5", "show vlan 40")


class FixedTemporaryPathShared(NetworkScenario):
    """branch2 renders into the same temporary file as main, so main pushes the configuration of another device."""
    kinds, error = "overwritten_write write_conflict", "identity check failed"
    shell = {"branch2": "wait_slot 4; echo 'set system name br2' >candidate.cfg",
             "main": """wait_slot 1; echo 'set system name br1' >candidate.cfg; open_device; run_cli checkpoint
wait_slot 7; run_cli "$(cat candidate.cfg)"
[[ $(run_cli show system name) == br1 ]] || exit_with_error 'identity check failed'"""}


class GitPushBehindOtherBackup(NetworkScenario):
    """nightly pushes to the shared repository after main cloned it, so main's push is not a fast-forward."""
    kinds, error = "write_conflict lost_update check_then_act", "archive was not published"
    setup = daemons.GIT_SETUP + """git clone -q --bare configs origin.git; for name in main nightly; do
git clone -q origin.git $name; git -C $name config user.name backup; git -C $name config user.email backup@test; done"""
    shell = {"nightly": "cd nightly; echo ntp >>edge2.cfg; git commit -qam Backup; wait_slot 4; git push -q",
             "main": """cd main; wait_slot 0; git pull -q; echo lldp >>edge1.cfg; git commit -qam Backup; wait_slot 10
git push -q 2>../push.log || exit_with_error 'archive was not published'"""}


class SshUploadReadBeforeComplete(NetworkScenario):
    """stager is still writing the image over SSH when main computes its checksum over SSH."""
    kinds, error, server = "half_applied early_read intermediate_read", "image is corrupt", daemons.SSH_SERVER
    setup, files = daemons.SSH_SETUP + "; sha256sum image.bin >image.sum", {"image.bin": "head\ntail\n"}
    shell = {"stager": f"""wait_slot 0; {{ echo head; wait_slot 18; echo tail; }} |
{daemons.SSH_COMMAND} "cat >$PWD/image.bin" """,
             "main": f"""wait_slot 7; {daemons.SSH_COMMAND} "cd $PWD; sha256sum --status -c image.sum" ||
exit_with_error 'image is corrupt'"""}


class ReleasePointerBeforePayload(NetworkScenario):
    """publisher sets the current release in etcd before it writes the payload, and main follows the pointer."""
    kinds, error = "half_applied early_read", "empty configuration"
    etcd_values = {"current": "r1", "releases/r1": "vlan10"}
    shell = {"publisher": """wait_slot 1; etcdctl put "$PREFIX/current" r2; wait_slot 11
etcdctl put "$PREFIX/releases/r2" vlan20""",
             "main": """wait_slot 5; release=$(etcdctl get --print-value-only "$PREFIX/current")
etcdctl get --print-value-only "$PREFIX/releases/$release" >rendered.cfg
[[ -s rendered.cfg ]] || exit_with_error 'empty configuration'"""}


class CsvReadDuringExport(NetworkScenario):
    """export rewrites the CSV file in place, and main reads it when the last row is incomplete."""
    kinds, error, files = "half_applied intermediate_read", "TypeError", {"links.csv": "port,cost\nge1,10\nge2,20\n"}

    def run_export(self) -> None:
        wait_slot(1)
        with open("links.csv", "w") as output_file:
            print("port,cost\nge1,10\nge2", end="", file=output_file, flush=True)
            wait_slot(8)
            print(",30", file=output_file)

    def run_main(self) -> None:
        wait_slot(4)
        with open("links.csv") as input_file:
            rows = list(csv.DictReader(input_file))
        for row in rows:
            apply_commands(f"set cost {row['port']} {int(row['cost'])}")


class PasswordStoredBeforeDevice(NetworkScenario):
    """rotate stores the new password before it sets it on the device, and main logs in with it in between."""
    kinds, error = "half_applied early_read", "backup failed"
    mysql = "CREATE TABLE credentials(secret text); INSERT INTO credentials VALUES ('winter')"
    documents = {"password": "winter"}
    shell = {"rotate": """wait_slot 1; query_mysql "UPDATE credentials SET secret = 'spring'"; open_device
wait_slot 9; run_cli set password spring"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% access denied" if words[0] == "login" and words[1] != state["password"] else None

    def run_main(self) -> None:
        wait_slot(4)
        secret = run_sql(connect_mysql(), "SELECT secret FROM credentials")[0][0]
        try:
            apply_commands(f"login {secret}", "archive running-config")
        except RuntimeError as error:
            logging.info("session error: %s", error)
            sys.exit("backup failed")


class VersionCheckMissesAfterTagging(NetworkScenario):
    """tagger increments the row's version after main read it, so main's conditional UPDATE changes no row."""
    kinds, error = "write_conflict check_then_act", "change could not be recorded"
    mysql = "CREATE TABLE trunks(id int PRIMARY KEY, vlans text, version int); INSERT INTO trunks VALUES (1, '10', 4)"
    shell = {"tagger": "wait_slot 4; query_mysql 'UPDATE trunks SET version = version + 1 WHERE id = 1'"}

    def run_main(self) -> None:
        cursor = connect_mysql().cursor()
        wait_slot(1)
        cursor.execute("SELECT vlans, version FROM trunks WHERE id = 1")
        vlans, version = cursor.fetchone()
        apply_commands(f"set trunk ae1 {vlans},20")
        wait_slot(7)
        row_count = cursor.execute("UPDATE trunks SET vlans = %s, version = version + 1 WHERE id = 1 AND version = %s",
                                   (vlans + ",20", version))
        require_condition(row_count, "change could not be recorded")


class PoeBudgetOversubscribed(NetworkScenario):
    """main and cameras both check the sum of allocations and then insert one, so the total exceeds the budget."""
    kinds, error = "write_skew check_then_insert", "post-check failed"
    mysql = "CREATE TABLE allocations(port int PRIMARY KEY, watts int); INSERT INTO allocations VALUES (1, 300)"

    def allocate_power(self, port: int) -> Any:
        database = connect_mysql()
        wait_slot(1)
        if run_sql(database, "SELECT sum(watts) FROM allocations")[0][0] + 60 <= 370:
            wait_slot(port)
            run_sql(database, "INSERT INTO allocations VALUES (%s, 60)", port)
        return database

    def run_cameras(self) -> None:
        self.allocate_power(4)

    def run_main(self) -> None:
        rows = run_sql(self.allocate_power(7), "SELECT port, watts FROM allocations")
        require_condition(sum(watts for _, watts in rows) <= 370, "post-check failed")


class DeviceDecommissionedMidLoop(NetworkScenario):
    """decommission deletes a device after main listed it, so main's later lookup returns no row."""
    kinds, error = "check_then_act non_repeatable_read", "IndexError"
    postgres = "CREATE TABLE switches(id int PRIMARY KEY, ip text); INSERT INTO switches VALUES (1, 'a'), (2, 'b')"
    shell = {"decommission": "wait_slot 4; query_postgres 'DELETE FROM switches WHERE id = 2'"}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        for switch_id, in run_sql(database, "SELECT id FROM switches ORDER BY id"):
            address = run_sql(database, "SELECT ip FROM switches WHERE id = %s", switch_id)[0][0]
            apply_commands(f"backup {address}")
            wait_slot(7)


class CrashedWriterLeavesHalfPeering(NetworkScenario):
    """peering's child exits after it inserts the session and before the policy, so main finds no policy."""
    kinds, error = "half_applied observed_write", "NoneType"
    postgres = "CREATE TABLE peers(asn int PRIMARY KEY); CREATE TABLE policies(asn int, name text)"
    files = {"add.sql": "INSERT INTO peers VALUES (64501);\nINSERT INTO policies VALUES ('AS64501', 'transit');\n"}
    shell = {"peering": "wait_slot 1; psql -v ON_ERROR_STOP=1 -f add.sql 2>>peering.log || echo 'will retry tomorrow'"}

    def run_main(self) -> None:
        wait_slot(5)
        for asn, policy in run_sql(connect_postgres(), "SELECT asn, name FROM peers LEFT JOIN policies USING (asn)"):
            apply_commands(f"set import {asn} {policy.upper()}")


class TunnelEndsReadAcrossRekey(NetworkScenario):
    """rekey changes both tunnel ends in one transaction between main's two reads, so main pushes unequal keys."""
    kinds, error = "read_skew", "negotiation failed"
    postgres = "CREATE TABLE ends(side text PRIMARY KEY, psk text); INSERT INTO ends VALUES ('a', 'k1'), ('z', 'k1')"
    shell = {"rekey": "wait_slot 4; query_postgres \"UPDATE ends SET psk = 'k2'\"",
             "main": """open_device; slot=1; for side in a z; do wait_slot $slot; slot=7
run_cli set psk $side "$(query_postgres "SELECT psk FROM ends WHERE side = '$side'")"; done
run_cli negotiate || exit_with_error 'negotiation failed'"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% no proposal chosen" if words == ["negotiate"] and state["psk a"] != state["psk z"] else None


class NextLoopbackAllocatedTwice(NetworkScenario):
    """main and turnup read the same highest address, and turnup inserts the next one first, so main's INSERT fails."""
    kinds, error = "check_then_insert", "provisioning rolled back"
    postgres = "CREATE TABLE loopbacks(address inet PRIMARY KEY); INSERT INTO loopbacks VALUES ('10.255.0.4')"
    shell = {"turnup": "wait_slot 4; query_postgres 'INSERT INTO loopbacks SELECT max(address) + 1 FROM loopbacks'"}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        address = run_sql(database, "SELECT max(address) + 1 FROM loopbacks")[0][0]
        apply_commands(f"load loopback lo0 {address}")
        wait_slot(7)
        try:
            run_sql(database, "INSERT INTO loopbacks VALUES (%s)", address)
        except psycopg2.Error:
            apply_commands("discard")
            sys.exit("provisioning rolled back")


class FullRowSaveRevertsStatus(NetworkScenario):
    """facts saves all columns of a Django object that it loaded before main activated the device."""
    kinds, error = "lost_update overwritten_write", "nothing to monitor"
    postgres = "CREATE TABLE nodes(id int PRIMARY KEY, status text, os text); INSERT INTO nodes VALUES (1, 'staged')"

    def run_facts(self) -> None:
        model = define_django_model("nodes", ["status", "os"])
        wait_slot(0)
        node = model.objects.get(id=1)
        node.os = apply_commands("get version")
        wait_slot(6)
        node.save()

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(3)
        run_sql(database, "UPDATE nodes SET status = 'active' WHERE id = 1")
        apply_commands("set snmp traps on")
        wait_slot(9)
        require_condition(run_sql(database, "SELECT id FROM nodes WHERE status = 'active'"), "nothing to monitor")


class TaskAnnouncedBeforeCommit(NetworkScenario):
    """producer queues the order in Redis before it commits the row, so main's lookup finds no row."""
    kinds, error, control_slots = "early_read half_applied", "not enough values", {"producer": -7}
    postgres = "CREATE TABLE orders(id int PRIMARY KEY, port text)"

    def run_producer(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            run_sql(database, "INSERT INTO orders VALUES (51, 'ge9')")
            connect_redis().lpush("orders", 51)
            wait_slot(8)

    def run_main(self) -> None:
        wait_slot(4)
        order_id = connect_redis().brpop("orders", 5)[1]
        (port,), = run_sql(connect_postgres(), "SELECT port FROM orders WHERE id = %s", order_id)
        apply_commands(f"set admin {port} up")


class FlushRemovesChangePlan(NetworkScenario):
    """cachereset, in another run, flushes the Redis database that holds main's plan, so main's second phase fails."""
    kinds, error, other_run = "overwritten_write observed_write", "JSON object must be", ("cachereset",)
    shell = {"cachereset": "wait_slot 4; call_redis flushdb"}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(1)
        client.set("plan:204", json.dumps(["set metric ae1 10"]))
        apply_commands("set metric ae1 65535")
        wait_slot(7)
        apply_commands(*json.loads(client.get("plan:204")))


class LastSparePortPopped(NetworkScenario):
    """crossconnect pops the last spare port between main's LLEN and LPOP, so main receives nil."""
    kinds, error = "check_then_act", "TypeError"
    setup = 'redis-cli -p "$REDIS_PORT" rpush spare:ports 47'
    shell = {"crossconnect": "wait_slot 4; call_redis lpop spare:ports"}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(1)
        if client.llen("spare:ports"):
            request_json("PUT", "/orders/5", {"state": "accepted"})
            wait_slot(7)
            apply_commands(f"set admin ge{int(client.lpop('spare:ports'))} up")


class WatchedPoolChangesOnce(NetworkScenario):
    """release modifies the set that main watches, so main's EXEC is aborted and main does not retry."""
    kinds, error = "write_conflict", "WatchError"
    setup = 'redis-cli -p "$REDIS_PORT" sadd vni:free 5001 5002'
    shell = {"release": "wait_slot 4; call_redis sadd vni:free 5009"}

    def run_main(self) -> None:
        with connect_redis().pipeline() as pipeline:
            wait_slot(1)
            pipeline.watch("vni:free")
            vni = min(pipeline.smembers("vni:free"))
            apply_commands(f"load vni blue {vni}")
            wait_slot(7)
            pipeline.multi()
            pipeline.smove("vni:free", "vni:used", vni).execute()


class MaintenanceFlagClearedByPeer(NetworkScenario):
    """optics clears the maintenance flag that main also set, so main's guard refuses to continue."""
    kinds, error = "overwritten_write write_conflict broken_lock", "refusing to reload"
    shell = {"optics": "wait_slot 0; call_redis set maintenance:fra 1; wait_slot 5; call_redis del maintenance:fra",
             "main": """wait_slot 2; call_redis set maintenance:fra 1; open_device; run_cli install image; wait_slot 8
[[ $(call_redis exists maintenance:fra) == 1 ]] || exit_with_error 'refusing to reload'; run_cli reload"""}


class SqliteTableDroppedForRebuild(NetworkScenario):
    """rebuild drops the SQLite table and creates it later, and main queries it in between."""
    kinds, error = "half_applied intermediate_read", "lookup unavailable"
    setup = "sqlite3 state.db 'CREATE TABLE oui(prefix, vendor)'"
    shell = {"rebuild": """wait_slot 1; sqlite3 state.db 'DROP TABLE oui'; wait_slot 9
sqlite3 state.db 'CREATE TABLE oui(prefix, vendor)'"""}

    def run_main(self) -> None:
        wait_slot(5)
        try:
            connect_sqlite().execute("SELECT vendor FROM oui WHERE prefix = ?", (apply_commands("get mac"),))
        except sqlite3.Error:
            sys.exit("lookup unavailable")
