"""Races and half-applied changes, with PostgreSQL."""
import json
import os
import pathlib
import subprocess
import sys
from typing import Any, Optional

import psycopg2

from fixtures import STALE
from fleet import FleetScenario, define_django_model, open_orm_session, run_command
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


class OrmContextColumnLosesSyslog(NetworkScenario):
    """ntp writes back a JSON column that it read before main's commit, which removes main's syslog entry."""
    kinds, error = "lost_update", "rendering failed"
    postgres = "CREATE TABLE contexts(id int PRIMARY KEY, data jsonb); INSERT INTO contexts VALUES (1, '{}')"

    def add_setting(self, name: str, read_slot: int, write_slot: int) -> Any:
        session, model = open_orm_session("contexts")
        wait_slot(read_slot)
        context = session.get(model, 1)
        wait_slot(write_slot)
        context.data = {**context.data, name: "10.0.0.5"}
        session.commit()
        wait_slot(9)
        return context.data

    def run_ntp(self) -> None:
        self.add_setting("ntp", 2, 6)

    def run_main(self) -> None:
        require_condition("syslog" in self.add_setting("syslog", 3, 4), "rendering failed")


class LinkEndsUpdatedInOppositeOrder(NetworkScenario):
    """main and lldp update the two ends of a link in opposite order, and main is the victim of the deadlock."""
    kinds, error = "deadlock", "resize was rolled back"
    postgres = "CREATE TABLE ends(id int PRIMARY KEY, mtu int, peer text); INSERT INTO ends VALUES (1), (2)"

    def run_lldp(self) -> None:
        with connect_postgres(False) as database:
            for end_id, slot in ((2, 2), (1, 6)):
                wait_slot(slot)
                run_sql(database, "UPDATE ends SET peer = 'seen' WHERE id = %s", end_id)

    def run_main(self) -> None:
        database = connect_postgres(False)
        try:
            for end_id, slot in ((1, 2), (2, 4)):
                wait_slot(slot)
                run_sql(database, "UPDATE ends SET mtu = 9000 WHERE id = %s", end_id)
                apply_commands(f"set mtu et{end_id} 9000")
            database.commit()
        except database.Error:
            database.rollback()
            raise SystemExit("resize was rolled back")


class WarmerRestoresOldGateway(NetworkScenario):
    """warmer reads the row before main's update and fills the cache after main's invalidation. main reads it back."""
    kinds, error = STALE + " overwritten_write lost_update", "next hop does not answer"
    postgres = "CREATE TABLE subnets(id int PRIMARY KEY, gateway text); INSERT INTO subnets VALUES (1, '10.0.0.1')"

    def run_warmer(self) -> None:
        wait_slot(1)
        gateway = run_sql(connect_postgres(), "SELECT gateway FROM subnets WHERE id = 1")[0][0]
        wait_slot(5)
        connect_redis().setex("gateway:1", 300, gateway)

    def run_main(self) -> None:
        database, cache = connect_postgres(), connect_redis()
        wait_slot(3)
        run_sql(database, "UPDATE subnets SET gateway = '10.0.0.254' WHERE id = 1")
        cache.delete("gateway:1")
        wait_slot(8)
        gateway = cache.get("gateway:1") or run_sql(database, "SELECT gateway FROM subnets WHERE id = 1")[0][0]
        require_condition(gateway.endswith(".254"), "next hop does not answer")


class BothSpinesDrainedAfterPrecheck(NetworkScenario):
    """main and optics each see two active spines and drain a different one, which leaves none."""
    kinds, error = "write_skew", "pod is isolated"
    postgres = "CREATE TABLE spines(id int PRIMARY KEY, active bool); INSERT INTO spines VALUES (1, true), (2, true)"
    template = """count_active() {{ query_postgres 'SELECT count(*) FROM spines WHERE active'; }}
wait_slot 1; (($(count_active) > 1)) || exit 0
wait_slot {0}; query_postgres 'UPDATE spines SET active = false WHERE id = {1}'
"""
    shell = {"optics": template.format(4, 1),
             "main": template.format(6, 2) + "(($(count_active) > 0)) || exit_with_error 'pod is isolated'"}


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


class PostgresDeadlock(Scenario):
    """main and refund update wallets 1 and 2 in opposite orders, and main is the victim of the deadlock."""
    kinds, error = "deadlock", "transfer rolled back"
    postgres = "CREATE TABLE wallets(id int PRIMARY KEY, cents int); INSERT INTO wallets VALUES (1, 90), (2, 90)"

    def transfer_cents(self, source: int, target: int, slot: int) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "UPDATE wallets SET cents = cents - 5 WHERE id = %s", source)
        wait_slot(slot)
        run_sql(database, "UPDATE wallets SET cents = cents + 5 WHERE id = %s", target)
        database.commit()

    def run_refund(self) -> None:
        self.transfer_cents(2, 1, 4)

    def run_main(self) -> None:
        try:
            self.transfer_cents(1, 2, 2)
        except Exception:
            raise SystemExit("transfer rolled back")


class StaleCacheFill(Scenario):
    """filler reads the price, editor changes it and clears the cache, and filler then caches the old price."""
    kinds, error = "stale_write", "storefront disagrees"
    postgres = "CREATE TABLE prices(sku int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 1999)"

    def run_filler(self) -> None:
        cents = run_sql(connect_postgres(), "SELECT cents FROM prices WHERE sku = 1")[0][0]
        wait_slot(4)
        connect_redis().set("cache:price:1", cents)

    def run_editor(self) -> None:
        wait_slot(2)
        run_sql(connect_postgres(), "UPDATE prices SET cents = 2499 WHERE sku = 1")
        connect_redis().delete("cache:price:1")

    def run_main(self) -> None:
        wait_slot(6)
        cents = run_sql(connect_postgres(), "SELECT cents FROM prices WHERE sku = 1")[0][0]
        require_condition(connect_redis().get("cache:price:1") in (None, str(cents)), "storefront disagrees")


class AuditReadSkew(Scenario):
    """mover's transaction commits between main's reads of the two accounts."""
    kinds, error = "read_skew", "money vanished"
    postgres = "CREATE TABLE accounts(id int PRIMARY KEY, cents int); INSERT INTO accounts VALUES (1, 500), (2, 500)"

    def run_mover(self) -> None:
        database = connect_postgres(False)
        wait_slot(2)
        run_sql(database, "UPDATE accounts SET cents = cents + 70 WHERE id = 1")
        run_sql(database, "UPDATE accounts SET cents = cents - 70 WHERE id = 2")
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        total = run_sql(database, "SELECT cents FROM accounts WHERE id = 1")[0][0]
        wait_slot(4)
        total += run_sql(database, "SELECT cents FROM accounts WHERE id = 2")[0][0]
        require_condition(total == 1000, "money vanished")


class ForeignKeyParentDeleted(Scenario):
    """cleanup deletes the empty project between main's check and its INSERT of a task."""
    kinds, error = "check_then_act write_conflict write_skew", "import rejected"
    postgres = ("CREATE TABLE projects(id int PRIMARY KEY); INSERT INTO projects VALUES (4);"
                "CREATE TABLE tasks(id serial, project int REFERENCES projects)")
    shell = {"cleanup": "wait_slot 1; psql -c 'DELETE FROM projects WHERE id = 4'"}

    def run_main(self) -> None:
        database = connect_postgres()
        if run_sql(database, "SELECT 1 FROM projects WHERE id = 4"):
            wait_slot(5)
            try:
                run_sql(database, "INSERT INTO tasks(project) VALUES (4)")
            except Exception:
                raise SystemExit("import rejected")


class PgOrmLostUpdateJson(FleetScenario):
    """facts saves the whole JSON column from a copy that it loaded before main's commit, which drops main's field."""
    kinds, error = "lost_update", "int\\(\\) argument must be"
    postgres = """CREATE TABLE routers(id int PRIMARY KEY, context jsonb); INSERT INTO routers VALUES (1, '{}')"""

    def run_facts(self) -> None:
        session, model = open_orm_session("routers")
        wait_slot(1)
        router = session.get(model, 1)
        uptime = Device().send_command("show system uptime")
        wait_slot(6)
        router.context = {**router.context, "uptime": uptime}
        session.commit()

    def run_main(self) -> None:
        session, model = open_orm_session("routers")
        wait_slot(3)
        router = session.get(model, 1)
        router.context = {**router.context, "asn": "64512"}
        session.commit()
        wait_slot(9)
        asn: Any = router.context.get("asn")
        Device().send_command(f"set bgp asn {int(asn)}")


class PgSerializationHalfApplied(FleetScenario):
    """poller updates the row after main's repeatable-read snapshot, so main's UPDATE fails after the device changed."""
    kinds, error = "write_conflict", "device and inventory now differ"
    postgres = "CREATE TABLE ports(name text PRIMARY KEY, speed int, polls int); INSERT INTO ports VALUES ('e1', 10, 0)"
    shell = {"poller": """wait_slot 3; query_postgres "UPDATE ports SET polls = polls + 1" """}

    def run_main(self) -> None:
        database = connect_postgres(False)
        database.set_session(isolation_level="REPEATABLE READ")
        wait_slot(0)
        speed = run_sql(database, "SELECT speed FROM ports WHERE name = 'e1'")[0][0] * 10
        Device().send_command(f"set speed e1 {speed}")
        wait_slot(6)
        try:
            with database:
                run_sql(database, "UPDATE ports SET speed = %s WHERE name = 'e1'", speed)
        except psycopg2.Error:
            raise SystemExit("device and inventory now differ")


class PgQueuedBeforeCommit(FleetScenario):
    """intake queues the order's id in Redis before it commits the row, so main's SELECT finds nothing."""
    kinds, error, control_slots = "early_read", "not subscriptable", {"intake": 0, "main": 9}
    postgres = "CREATE TABLE orders(id serial PRIMARY KEY, port text)"

    def run_intake(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(2)
            order_id = run_sql(database, "INSERT INTO orders(port) VALUES ('xe4') RETURNING id")[0][0]
            connect_redis().lpush("provision", order_id)
            call_api("PUT", f"/tickets/{order_id}", {"state": "accepted"})
            wait_slot(6)

    def run_main(self) -> None:
        cursor = connect_postgres().cursor()
        wait_slot(0)
        _, order_id = connect_redis().brpop("provision", 10)
        cursor.execute("SELECT port FROM orders WHERE id = %s", (order_id,))
        Device().send_command(f"set admin {cursor.fetchone()[0]} up")


class EnqueuedBeforeCommit(Scenario):
    """web enqueues the job before it commits the row, so main looks the row up too early."""
    kinds, error = "early_read", "dropping the job"
    postgres = "CREATE TABLE uploads(id int PRIMARY KEY, name text)"

    def run_web(self) -> None:
        database = connect_postgres(False)
        wait_slot(1)
        run_sql(database, "INSERT INTO uploads VALUES (31, 'cat.png')")
        connect_redis().lpush("thumbnails", 31)
        wait_slot(4)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        upload = int(connect_redis().brpop("thumbnails", 10)[1])
        require_condition(run_sql(database, "SELECT name FROM uploads WHERE id = %s", upload), "dropping the job")


class PaginationSkipsRow(Scenario):
    """expirer deletes a row of the first page between main's two pages, so OFFSET skips a row."""
    kinds, error = "phantom_read non_repeatable_read read_skew check_then_act", "mirror is incomplete"
    postgres = "CREATE TABLE peers(id int PRIMARY KEY); INSERT INTO peers VALUES (1), (2), (3), (4)"

    def run_expirer(self) -> None:
        wait_slot(2)
        run_sql(connect_postgres(), "DELETE FROM peers WHERE id = 1")

    def run_main(self) -> None:
        database = connect_postgres()
        rows = run_sql(database, "SELECT id FROM peers ORDER BY id LIMIT 2 OFFSET 0")
        wait_slot(4)
        rows += run_sql(database, "SELECT id FROM peers ORDER BY id LIMIT 2 OFFSET 2")
        require_condition((3,) in rows, "mirror is incomplete")


class TaskClaimedTwice(Scenario):
    """first and second both select the pending task and both claim it, so both send its mail."""
    kinds, error = "lost_update check_then_act", "customer complained"
    postgres = "CREATE TABLE tasks(id int PRIMARY KEY, owner text); INSERT INTO tasks VALUES (6, NULL)"
    documents = {"/mail": []}

    def claim_task(self, owner: str, slot: int) -> None:
        database = connect_postgres()
        wait_slot(0)
        for (task,) in run_sql(database, "SELECT id FROM tasks WHERE owner IS NULL"):
            wait_slot(slot)
            run_sql(database, "UPDATE tasks SET owner = %s WHERE id = %s", owner, task)
            call_api("POST", "/mail", {"task": task})

    def run_first(self) -> None:
        self.claim_task("first", 2)

    def run_second(self) -> None:
        self.claim_task("second", 3)

    def run_main(self) -> None:
        wait_slot(6)
        require_condition(len(call_api("GET", "/mail").json()) == 1, "customer complained")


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
