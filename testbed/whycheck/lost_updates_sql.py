"""Lost updates: SQL databases."""
import json
import subprocess
from typing import Any, Optional

import sqlalchemy
import sqlalchemy.orm

from fleet import FleetScenario, define_django_model, open_orm_session, poll_until, run_command
from operations import NetworkScenario, apply_commands, connect_sqlite, request_json
from scenario import Device, Scenario, call_api, connect_mysql, connect_postgres, require_condition, run_sql, wait_slot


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


class WorkOrderClaimedByTwoDispatchers(NetworkScenario):
    """standby and main select the same queued order before either claims it, so main's second removal is rejected."""
    kinds, error, documents = "lost_update check_then_act", "device rejected", {"tunnel 7": "up"}
    mysql = "CREATE TABLE orders(id int PRIMARY KEY, worker text); INSERT INTO orders VALUES (7, NULL)"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% not configured" if words[0] == "delete" and " ".join(words[1:]) not in state else None

    def dispatch_order(self, worker: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(2)
        for (order_id,) in run_sql(database, "SELECT id FROM orders WHERE worker IS NULL LIMIT 1"):
            wait_slot(slot)
            run_sql(database, "UPDATE orders SET worker = %s WHERE id = %s", worker, order_id)
            apply_commands(f"delete tunnel {order_id}")

    def run_standby(self) -> None:
        self.dispatch_order("standby", 4)

    def run_main(self) -> None:
        self.dispatch_order("primary", 6)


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


class OrmLostUpdate(Scenario):
    """picker and packer both read stock 1 through the ORM, and packer overwrites picker's decrement."""
    kinds, error = "lost_update", "cycle count is off"
    postgres = "CREATE TABLE stock(id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 50), (2, 9)"

    def remove_stock(self, count: int, slot: int) -> None:
        engine = sqlalchemy.create_engine("postgresql://")
        item_class = type("Item", (), {})
        table = sqlalchemy.Table("stock", sqlalchemy.MetaData(), autoload_with=engine)
        sqlalchemy.orm.registry().map_imperatively(item_class, table)
        with sqlalchemy.orm.Session(engine) as session:
            wait_slot(1)
            item = session.get(item_class, 1)
            wait_slot(slot)
            item.quantity -= count
            session.commit()

    def run_picker(self) -> None:
        self.remove_stock(3, 3)

    def run_packer(self) -> None:
        self.remove_stock(5, 4)

    def run_main(self) -> None:
        wait_slot(6)
        require_condition(run_sql(connect_postgres(), "SELECT sum(quantity) FROM stock")[0][0] == 51,
                          "cycle count is off")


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


class ApprovalResetWhilePolling(NetworkScenario):
    """resync writes back the status that it read before approver's update, so main never sees the approval."""
    kinds, error, control_slots = "lost_update overwritten_write", "change window closed", {"approver": 0}
    postgres = "CREATE TABLE tickets(id int PRIMARY KEY, status text); INSERT INTO tickets VALUES (8, 'open')"
    shell = {"approver": "wait_slot 2; query_postgres \"UPDATE tickets SET status = 'approved' WHERE id = 8\"",
             "resync": """status=$(query_postgres 'SELECT status FROM tickets WHERE id = 8'); wait_slot 5
query_postgres "UPDATE tickets SET status = '$status' WHERE id = 8" """}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(8)
        poll_until(lambda: run_sql(database, "SELECT status FROM tickets WHERE id = 8") == [("approved",)], 1,
                   "change window closed")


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
