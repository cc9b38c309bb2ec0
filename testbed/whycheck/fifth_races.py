"""The fifth set: races and half-applied changes."""
import hashlib
import os
import pathlib
import sqlite3
from typing import Any, Optional

import psycopg2

import daemons
from fleet import FleetScenario, define_django_model, get_json, open_orm_session
from scenario import (Device, call_api, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql,
                      wait_slot)


class SshSharedRemoteStaging(FleetScenario):
    """acl uploads to the same staging file on the device between main's upload and its apply command."""
    kinds, error = "overwritten_write", "change is missing from the running configuration"
    setup, server = daemons.SSH_SETUP + "; mkdir device", daemons.SSH_SERVER
    shell = {"acl": f"""wait_slot 4; echo 'acl 10 deny' | {daemons.SSH_COMMAND} "cat >$PWD/device/candidate.cfg" """}

    def run_main(self) -> None:
        client, directory = daemons.connect_ssh("current_key"), os.path.abspath("device")
        wait_slot(0)
        client.exec_command(f"echo 'ntp on' >{directory}/candidate.cfg")[1].channel.recv_exit_status()
        wait_slot(10)
        running = client.exec_command(f"cd {directory}; cat candidate.cfg >>running.cfg; cat running.cfg")[1].read()
        client.close()
        require_condition(b"ntp on" in running, "change is missing from the running configuration")


class DeviceAndDatabaseOppositeOrder(FleetScenario):
    """main and helpdesk write the database in one order and the device in the other, so the two stores disagree."""
    kinds, error = "overwritten_write write_conflict", "intent and device differ"
    postgres = "CREATE TABLE access(port text PRIMARY KEY, vlan int); INSERT INTO access VALUES ('ge5', 1)"
    shell = {"helpdesk": """open_device; wait_slot 2; query_postgres "UPDATE access SET vlan = 30 WHERE port = 'ge5'"
send_command set vlan ge5 30"""}

    def run_main(self) -> None:
        database, device = connect_postgres(), Device()
        wait_slot(0)
        run_sql(database, "UPDATE access SET vlan = %s WHERE port = %s", 20, "ge5")
        wait_slot(5)
        device.send_command("set vlan ge5 20")
        wait_slot(7)
        differences = [port for port, vlan in run_sql(database, "SELECT port, vlan FROM access")
                       if device.send_command(f"show vlan {port}") != str(vlan)]
        assert not differences, "intent and device differ"


class RestOffsetPagination(FleetScenario):
    """retire deletes a device between main's requests for two pages, so the second page skips another device."""
    kinds, error = "read_skew write_conflict", "topology has a dangling link"
    documents = {"names": ["leaf1", "leaf2", "spine1", "spine2"]}
    shell = {"retire": "wait_slot 3; call_api DELETE /devices/leaf1"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.startswith("/devices?"):
            offset = int(path.rsplit("=", 1)[1])
            return 200, {"count": len(state["names"]), "results": state["names"][offset:offset + 2]}
        if method == "DELETE":
            state["names"].remove(path.split("/")[2])
            return 200, {}
        return None

    def run_main(self) -> None:
        names = []
        for offset in (0, 2):
            wait_slot(offset * 3)
            names += get_json(f"/devices?limit=2&offset={offset}")["results"]
        require_condition({"leaf2", "spine1"} <= set(names), "topology has a dangling link")


class FileSharedTemporaryName(FleetScenario):
    """east writes and renames the same temporary file as main, so main's own rename finds no file."""
    kinds, error = "write_conflict overwritten_write", "zone was not published"
    job = """wait_slot {}; call_api GET /records | jq -r '.[]' >zone.tmp; wait_slot {}
mv zone.tmp {}.zone 2>/dev/null || exit_with_error 'zone was not published'"""
    documents = {"/records": ["edge1 A 192.0.2.1"]}
    shell = {"main": job.format(0, 7, "west"), "east": job.format(2, 4, "east")}


class ReconcilerRemovesVlan(FleetScenario):
    """reconciler deletes main's new VLAN from the device, because main has not yet added it to the inventory."""
    kinds, error = "overwritten_write write_conflict", "port assignment was rejected"
    documents = {"/vlans": [10], "vlan 10": "users"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words == ["show", "vlans"]:
            return " ".join(key.split()[1] for key in state if key.startswith("vlan "))
        if words[:2] == ["set", "access"] and f"vlan {words[3]}" not in state:
            return "% Invalid value"
        return None

    def run_reconciler(self) -> None:
        device = Device()
        wait_slot(3)
        for vid in set(map(int, device.send_command("show vlans").split())) - set(get_json("/vlans")):
            device.send_command(f"delete vlan {vid}")

    def run_main(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("set vlan 44 cameras")
        wait_slot(6)
        call_api("POST", "/vlans", 44)
        require_condition(device.send_command("set access ge9 44") == "ok", "port assignment was rejected")


class RestDeletedBetweenListAndGet(FleetScenario):
    """reaper, in another run, deletes a tunnel after main listed it, so main's GET returns an error body."""
    kinds, error, other_run = "write_conflict", "KeyError: 'peer'", ("reaper",)
    documents = {f"/tunnels/{index}": {"peer": f"192.0.2.{index}"} for index in (1, 2, 3)}
    shell = {"reaper": "wait_slot 3; call_api DELETE /tunnels/3"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (200, [key for key in state if key.startswith("/tunnels/")]) if path == "/tunnels" else None

    def run_main(self) -> None:
        device = Device()
        for index, url in enumerate(get_json("/tunnels")):
            wait_slot(index * 3)
            device.send_command("ping " + call_api("GET", url).json()["peer"])


class DeviceRollbackRevertsOther(FleetScenario):
    """canary rolls the device back to a checkpoint that it took before main's change, which removes that change."""
    kinds, error = "lost_update overwritten_write", "post-check: 1 test failed"
    documents = {"route 10.9.0.0/16": "none"}
    shell = {"canary": """open_device; wait_slot 0; send_command checkpoint before; send_command set ospf cost 50
wait_slot 5; send_command rollback before"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "checkpoint":
            state["checkpoint"] = dict(state)
        if words[0] == "rollback":
            state.update(state.pop("checkpoint"))
        return None

    def run_main(self) -> None:
        device = Device()
        wait_slot(2)
        device.send_command("set route 10.9.0.0/16 192.0.2.9")
        device.send_command("commit")
        wait_slot(8)
        expected = {"route 10.9.0.0/16": "192.0.2.9", "system uptime": "41d"}
        failure_count = sum(device.send_command(f"show {key}") != value for key, value in expected.items())
        require_condition(not failure_count, f"post-check: {failure_count} test failed")


class ChangeAbandonedHalfway(FleetScenario):
    """rekey changed the key on one end of a link, timed out on a request and skipped the other end; main sees both."""
    kinds, error = "half_applied", "adjacency would not form"
    documents, delays = {"auth-key pe1": "old", "auth-key pe2": "old"}, {"PUT /progress": [1.5]}
    shell = {"main": """open_device; wait_slot 8; first=$(send_command show auth-key pe1)
second=$(send_command show auth-key pe2); [[ $first == "$second" ]] || exit_with_error 'adjacency would not form'"""}

    def run_rekey(self) -> None:
        device = Device()
        wait_slot(1)
        try:
            for router in ("pe1", "pe2"):
                device.send_command(f"set auth-key {router} new")
                call_api("PUT", "/progress/rekey", router, timeout=0.6)
        except OSError as error:
            print("warning:", error)


class RestEtagConflictHalfApplied(FleetScenario):
    """autoscaler changes the pool after main read its ETag, so main's second PUT gets 412 after its first succeeded."""
    kinds, error = "write_conflict", "manual cleanup is required"
    documents = {"/pools/web": {"members": ["a"], "port": 80}, "/listeners/web": {"port": 80}}
    shell = {"autoscaler": """wait_slot 3; call_api PATCH /pools/web '{"members": ["a", "b"]}'"""}

    def run_main(self) -> None:
        responses = {path: call_api("GET", path) for path in ("/listeners/web", "/pools/web")}
        wait_slot(6)
        for path, response in responses.items():
            if not call_api("PUT", path, {**response.json(), "port": 443},
                            headers={"If-Match": response.headers["ETag"]}).ok:
                raise RuntimeError("manual cleanup is required")


class RestPutOverwritesTags(FleetScenario):
    """The PHP script serials PUTs a device that it read before main's PATCH, which removes main's tag."""
    kinds, error = "lost_update", "refusing to reboot a device in service"
    documents = {"/devices/9": {"serial": "", "tags": []}}
    files = {"serials.php": """<?php
$url = getenv('API') . '/devices/9';
$device = json_decode(file_get_contents($url), true);
usleep(1500000);
$device['serial'] = 'FX42';
file_get_contents($url, false, stream_context_create(['http' => ['method' => 'PUT',
    'header' => 'Content-Type: application/json', 'content' => json_encode($device)]]));
"""}
    shell = {"serials": "wait_slot 0; php serials.php"}

    def run_main(self) -> None:
        wait_slot(3)
        call_api("PATCH", "/devices/9", {"tags": ["maintenance"]})
        Device().send_command("set isis overload on")
        wait_slot(11)
        require_condition("maintenance" in get_json("/devices/9")["tags"], "refusing to reboot a device in service")


class PgDeleteReinsertRead(FleetScenario):
    """sync deletes and reinserts the prefix list without a transaction, and main reads the empty table in between."""
    kinds, error = "half_applied", "generated filter is too small"
    postgres = "CREATE TABLE irr(asn int, prefix cidr); INSERT INTO irr VALUES (64500, '192.0.2.0/24')"
    shell = {"sync": """wait_slot 1; query_postgres 'DELETE FROM irr WHERE asn = 64500'; wait_slot 8
query_postgres "INSERT INTO irr VALUES (64500, '192.0.2.0/24'), (64500, '198.51.100.0/24')" """}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(4)
        with open("filter.cfg", "w") as filter_file:
            for prefix, in run_sql(database, "SELECT prefix FROM irr WHERE asn = %s", 64500):
                print("permit", prefix, file=filter_file)
            print("deny any", file=filter_file)
        require_condition(len(pathlib.Path("filter.cfg").read_text().splitlines()) > 1, "generated filter is too small")


class PgTwoReadsSkew(FleetScenario):
    """builder commits a VRF and its interface between main's two SELECTs, so main has an interface with no VRF."""
    kinds, error = "read_skew", "StopIteration"
    postgres = ("CREATE TABLE vrfs(id int, name text); INSERT INTO vrfs VALUES (1, 'red');"
                "CREATE TABLE units(name text, vrf_id int); INSERT INTO units VALUES ('xe0.1', 1)")
    shell = {"builder": """wait_slot 3
query_postgres "INSERT INTO vrfs VALUES (2, 'blue'); INSERT INTO units VALUES ('xe0.2', 2)" """}

    def run_main(self) -> None:
        database, device = connect_postgres(False), Device()
        vrfs = run_sql(database, "SELECT id, name FROM vrfs")
        wait_slot(6)
        for unit, vrf_id in run_sql(database, "SELECT name, vrf_id FROM units"):
            device.send_command(f"set vrf {unit} {next(name for key, name in vrfs if key == vrf_id)}")


class RedisScanThenGet(FleetScenario):
    """acknowledger deletes an alarm between main's SCAN and its GET, so main passes None to json.loads."""
    kinds, error = "write_conflict", "not NoneType"
    redis_values = {f"alarm:{index}": '{"severity": 2}' for index in (1, 2, 3)}
    shell = {"acknowledger": "wait_slot 3; call_redis get alarm:3; call_redis del alarm:3"}

    def run_main(self) -> None:
        import json
        client = connect_redis()
        for index, key in enumerate(sorted(client.scan_iter("alarm:*"))):
            wait_slot(index * 3)
            call_api("PUT", f"/incidents/{index}", json.loads(client.get(key)))


class PgMaxPlusOne(FleetScenario):
    """portal inserts the next VNI after main computed the same one from MAX, so main's Django insert is rejected."""
    kinds, error = "check_then_insert", "tenant network was not created"
    postgres = ("CREATE TABLE segment(id serial PRIMARY KEY, vni text UNIQUE, name text);"
                "INSERT INTO segment(vni) VALUES ('5000')")
    shell = {"portal": """wait_slot 4; vni=$(query_postgres 'SELECT max(vni) FROM segment')
query_postgres "INSERT INTO segment(vni, name) VALUES ('$((vni + 1))', 'shop')" """}

    def run_main(self) -> None:
        model = define_django_model("segment", ["vni", "name"])
        from django.db import DatabaseError, models
        wait_slot(1)
        vni = int(model.objects.aggregate(last=models.Max("vni"))["last"]) + 1
        Device().send_command(f"set vni {vni} lab")
        wait_slot(8)
        try:
            model.objects.create(vni=str(vni), name="lab")
        except DatabaseError:
            raise SystemExit("tenant network was not created")


class MariaStaleSnapshot(FleetScenario):
    """main's repeatable-read snapshot predates registrar's commit, so main does not see the row that it is told of."""
    kinds, error, control_slots = "stale_read early_read", "unknown access point", {"registrar": 0, "main": 6}
    mysql = "CREATE TABLE access_points(id int PRIMARY KEY, channel int); INSERT INTO access_points VALUES (1, 6)"
    shell = {"registrar": "wait_slot 3; query_mysql 'INSERT INTO access_points VALUES (2, 11)'; call_redis rpush new 2"}

    def run_main(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        print(run_sql(database, "SELECT count(*) FROM access_points"))
        _, point_id = connect_redis().blpop("new", 10)
        if not run_sql(database, "SELECT channel FROM access_points WHERE id = %s", int(point_id)):
            raise LookupError("unknown access point")


class PgParentDeleted(FleetScenario):
    """pruner deletes the empty LAG after main loaded it, so main's insert of a member violates the foreign key."""
    kinds, error = "write_conflict", "bundle was configured but not recorded"
    postgres = ("CREATE TABLE lags(id int PRIMARY KEY, name text); INSERT INTO lags VALUES (3, 'ae3');"
                "CREATE TABLE members(id serial PRIMARY KEY, lag_id int REFERENCES lags, port text)")
    shell = {"pruner": "wait_slot 4; query_postgres 'DELETE FROM lags WHERE id NOT IN (SELECT lag_id FROM members)'"}

    def run_main(self) -> None:
        session, model = open_orm_session("lags")
        wait_slot(1)
        lag = session.query(model).filter_by(name="ae3").one()
        Device().send_command(f"set lag xe2 {lag.name}")
        wait_slot(7)
        try:
            session.execute("INSERT INTO members(lag_id, port) VALUES (:id, 'xe2')", {"id": lag.id})
            session.commit()
        except Exception:
            session.rollback()
            raise SystemExit("bundle was configured but not recorded")


class MariaBandwidthLostUpdate(FleetScenario):
    """main overwrites the reserved bandwidth with a sum that it computed before wholesale's reservation."""
    kinds, error = "lost_update", "capacity ledger does not balance"
    mysql = ("CREATE TABLE trunks(id int PRIMARY KEY, reserved int); INSERT INTO trunks VALUES (1, 0);"
             "CREATE TABLE services(trunk_id int, rate int)")

    def reserve_bandwidth(self, rate: int, read_slot: int, write_slot: int) -> None:
        database = connect_mysql(False)
        wait_slot(read_slot)
        reserved = run_sql(database, "SELECT reserved FROM trunks WHERE id = 1")[0][0]
        Device().send_command(f"set shaper service{rate} {rate}")
        wait_slot(write_slot)
        run_sql(database, "INSERT INTO services VALUES (1, %s)", rate)
        run_sql(database, "UPDATE trunks SET reserved = %s WHERE id = 1", reserved + rate)
        database.commit()

    def run_wholesale(self) -> None:
        self.reserve_bandwidth(400, 2, 3)

    def run_main(self) -> None:
        self.reserve_bandwidth(100, 0, 6)
        wait_slot(8)
        mismatches = run_sql(connect_mysql(), "SELECT id FROM trunks WHERE reserved <> "
                                              "(SELECT sum(rate) FROM services WHERE trunk_id = id)")
        require_condition(not mismatches, "capacity ledger does not balance")


class SqliteCheckThenInsert(FleetScenario):
    """traps inserts the host between main's check that it is absent and main's INSERT."""
    kinds, error = "check_then_insert", "import stopped at line 2"
    setup, files = "sqlite3 nodes.db 'CREATE TABLE nodes(name PRIMARY KEY, digest)'", {"seed.txt": "sw1\nsw2\n"}
    shell = {"traps": """wait_slot 4
sqlite3 -cmd '.timeout 2000' nodes.db "INSERT OR IGNORE INTO nodes VALUES ('sw2', '')" """}

    def run_main(self) -> None:
        database = sqlite3.connect("nodes.db", isolation_level=None)
        for index, name in enumerate(pathlib.Path("seed.txt").read_text().split()):
            if database.execute("SELECT 1 FROM nodes WHERE name = ?", (name,)).fetchall():
                continue
            digest = hashlib.sha1(Device().send_command(f"show config {name}").encode()).hexdigest()
            wait_slot(index * 7)
            try:
                database.execute("INSERT INTO nodes VALUES (?, ?)", (name, digest))
            except sqlite3.Error:
                raise SystemExit(f"import stopped at line {index + 1}")


class PgJobClaimedTwice(FleetScenario):
    """main and standby both select the same pending job before either marks it, so the device rejects main's repeat."""
    kinds, error = "lost_update write_conflict", "job ended with a device error"
    postgres = "CREATE TABLE jobs(id int, state text, command text); INSERT INTO jobs VALUES (1, 'new', 'create lsp7')"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "create":
            state[words[1]] = state.get(words[1], 0) + 1
            return "ok" if state[words[1]] == 1 else "% operation failed"
        return None

    def process_job(self, read_slot: int, write_slot: int) -> None:
        database = connect_postgres()
        wait_slot(read_slot)
        for job_id, command in run_sql(database, "SELECT id, command FROM jobs WHERE state = 'new' LIMIT 1"):
            wait_slot(write_slot)
            run_sql(database, "UPDATE jobs SET state = 'running' WHERE id = %s", job_id)
            reply = Device().send_command(command)
            run_sql(database, "UPDATE jobs SET state = %s WHERE id = %s", "done" if reply == "ok" else "failed", job_id)
            require_condition(reply == "ok", "job ended with a device error")

    def run_standby(self) -> None:
        self.process_job(0, 4)

    def run_main(self) -> None:
        self.process_job(2, 6)


class PgDeadlockAfterDevicePush(FleetScenario):
    """main and tracer update the two ends of a cable in opposite orders; main is aborted after its device change."""
    kinds, error = "deadlock", "recabling was only partly recorded"
    postgres = "CREATE TABLE ports(id int PRIMARY KEY, cable int, path int); INSERT INTO ports VALUES (11), (12)"

    def run_tracer(self) -> None:
        with connect_postgres(False) as database:
            for slot, port_id in ((0, 12), (5, 11)):
                wait_slot(slot)
                run_sql(database, "UPDATE ports SET path = 3 WHERE id = %s", port_id)

    def run_main(self) -> None:
        Device().send_command("set description xe11 cable70")
        try:
            with connect_postgres(False) as database:
                for slot, port_id in ((1, 11), (3, 12)):
                    wait_slot(slot)
                    run_sql(database, "UPDATE ports SET cable = 70 WHERE id = %s", port_id)
        except psycopg2.OperationalError:
            raise SystemExit("recabling was only partly recorded")


class RedisHashWrittenInTwoSteps(FleetScenario):
    """creator writes the fields of a hash with separate commands, and main reads it after only the first."""
    kinds, error = "half_applied early_read", "unsupported operand"
    shell = {"creator": """wait_slot 2; call_redis hset 'BUFFER|pool1' mode dynamic; call_redis sadd pools pool1
open_device; send_command show memory; wait_slot 8; call_redis hset 'BUFFER|pool1' size 4096"""}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(5)
        pools = [client.hgetall(f"BUFFER|{name}") for name in client.smembers("pools")]
        sizes: list[Any] = [int(pool["size"]) if "size" in pool else None for pool in pools]
        call_api("PUT", "/capacity/buffers", sum(sizes))


class PgBothUplinksDrained(FleetScenario):
    """main and optics each see two active uplinks and drain a different one, so the site has none left."""
    kinds, error = "write_skew", "site is isolated"
    postgres = ("CREATE TABLE uplinks(name text PRIMARY KEY, is_active bool);"
                "INSERT INTO uplinks VALUES ('xe0', true), ('xe1', true)")

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "ping":
            return "100% loss" if state.get("admin xe0") == state.get("admin xe1") == "down" else "0% loss"
        return None

    def drain_uplink(self, name: str, read_slot: int, write_slot: int) -> None:
        with connect_postgres(False) as database:
            wait_slot(read_slot)
            if run_sql(database, "SELECT count(*) FROM uplinks WHERE is_active")[0][0] > 1:
                wait_slot(write_slot)
                run_sql(database, "UPDATE uplinks SET is_active = false WHERE name = %s", name)
                Device().send_command(f"set admin {name} down")

    def run_optics(self) -> None:
        self.drain_uplink("xe1", 0, 4)

    def run_main(self) -> None:
        self.drain_uplink("xe0", 2, 6)
        require_condition(Device().send_command("ping core") == "0% loss", "site is isolated")
