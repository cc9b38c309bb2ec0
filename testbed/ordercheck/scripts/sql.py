"""An inventory application that writes its own SQL, for PostgreSQL (psycopg2) and MariaDB (PyMySQL)."""

from collections.abc import Callable
from typing import Any

from workload import ADDRESSES, STATUSES, VARIANT, VLANS, Actor, Selector, describe_value, run_actors, select_rows

IS_POSTGRES = VARIANT.startswith("postgres")
HOST, PORT = ADDRESSES[0].split(":")
LEVELS = ("repeatable-read", "serializable")
ISOLATION = next((level for level in LEVELS if level in VARIANT), "read-committed").replace("-", " ").upper()
IS_AUTOCOMMIT = VARIANT.endswith(("autocommit", "threads", "unrecorded"))
READ_PORT = "SELECT vlan, description, errors FROM ports WHERE id = %s"
# Unique, foreign key, serialization and deadlock errors.
EXPECTED_ERRORS = {"23505", "23503", "40001", "40P01", 1062, 1452, 1213}

if IS_POSTGRES:
    import psycopg2 as database
else:
    import pymysql as database  # type: ignore[import, no-redef]


class SqlActor(Actor):
    WEIGHTS = {
        "select_by_key": 12, "select_alias": 4, "select_in": 4, "select_by_name": 4, "select_join": 4,
        "select_subquery": 1, "select_range": 2, "select_predicate": 2, "count_predicate": 2, "select_lease": 4,
        "update_by_key": 8, "update_repeated": 4, "update_in": 3, "update_by_name": 3, "update_predicate": 1,
        "update_join": 1, "increment": 3, "read_modify_write": 3, "compare_and_set": 3, "select_for_update": 2,
        "upsert": 3, "upsert_by_address": 1, "insert_duplicate": 3, "delete_lease": 2, "cascade": 0.5,
        "insert_serial": 2, "claim_job": 2, "report": 3,
    }

    def __init__(self, thread_index: int) -> None:
        super().__init__(thread_index)
        self.connection: Any
        if IS_POSTGRES:
            self.connection = database.connect(
                host=HOST, port=PORT, user="fleet", dbname="postgres", sslmode="disable", gssencmode="disable",
                application_name=self.name)
            self.connection.set_session(ISOLATION if not IS_AUTOCOMMIT else None, autocommit=IS_AUTOCOMMIT)
        else:
            self.connection = database.connect(
                host=HOST, port=int(PORT), user="fleet", database="fleet", autocommit=IS_AUTOCOMMIT,
                init_command=f"SET SESSION TRANSACTION ISOLATION LEVEL {ISOLATION}")
        self.cursor = self.connection.cursor()
        self.has_written = False

    def execute_sql(self, statement: str, parameters: tuple[Any, ...], *reads: Selector, assigns: str = "") -> Any:
        observed = []
        self.has_written |= not IS_AUTOCOMMIT and not statement.startswith("SELECT")
        try:
            self.cursor.execute(statement, parameters)
            rows = self.cursor.fetchall() if self.cursor.description else []
            if rows and statement.startswith(READ_PORT) and not self.has_written:
                observed = describe_value("ports", parameters[0], "description", rows[0][1])
            return rows
        finally:
            self.log_requests(reads=reads, assigns=assigns.split(), observed=observed)

    def end_transaction(self, is_committed: bool) -> None:
        self.has_written = False
        if IS_AUTOCOMMIT:
            return
        if is_committed:
            self.connection.commit()
        else:
            self.connection.rollback()

    def run_operation(self, operation: Callable[[], None]) -> None:
        """A transaction has two operations on average, and one in twenty is rolled back."""
        try:
            operation()
            if (choice := self.random.random()) < 0.5:
                self.end_transaction(is_committed=choice > 0.025)
        except database.Error as error:
            if (error.pgcode if IS_POSTGRES else error.args[0]) not in EXPECTED_ERRORS:
                raise
            self.end_transaction(is_committed=False)
        self.log_requests()

    def close_connections(self) -> None:
        self.run_operation(lambda: self.end_transaction(is_committed=True))
        self.connection.close()

    def read_port(self, key: int, suffix: str = "") -> Any:
        return self.execute_sql(READ_PORT + suffix, (key,), select_rows("ports", "vlan description errors", id=key))

    def update_port(self, key: int, column: str, value: Any) -> None:
        self.execute_sql(f"UPDATE ports SET {column} = %s WHERE id = %s", (value, key),
                         select_rows("ports", id=key), assigns=column)

    def run_select_by_key(self) -> None:
        self.read_port(self.choose_key())

    def run_select_alias(self) -> None:
        key = self.choose_key()
        self.execute_sql("SELECT p.description AS text FROM ports AS p WHERE p.id = %s", (key,),
                         select_rows("ports", "description", id=key))

    def run_select_in(self) -> None:
        keys = self.choose_keys()
        self.execute_sql("SELECT id, vlan, description FROM ports WHERE id IN %s ORDER BY id", (tuple(keys),),
                         select_rows("ports", "vlan description", id=keys))

    def run_select_by_name(self) -> None:
        key = self.choose_key()
        self.execute_sql("SELECT * FROM ports WHERE name = %s", (f"eth{key}",), select_rows("ports", "*", id=key))

    def run_select_join(self) -> None:
        key = self.choose_key()
        rows = self.execute_sql(
            "SELECT p.description, d.status FROM ports p JOIN devices d ON d.id = p.device_id WHERE p.id = %s", (key,),
            select_rows("ports", "description", id=key), select_rows("devices", "status", id=key // 4))
        if rows and rows[0][1] == "draining":
            self.update_port(key, "vlan", VLANS[0])

    def run_select_subquery(self) -> None:
        device = self.choose_key() // 4
        self.execute_sql("SELECT sum(errors) FROM ports WHERE device_id = (SELECT id FROM devices WHERE name = %s)",
                         (f"sw{device}",), select_rows("ports", "errors", device_id=device))

    def run_select_range(self) -> None:
        key = self.choose_key()
        self.execute_sql("SELECT id, description FROM ports WHERE id BETWEEN %s AND %s ORDER BY id", (key, key + 3),
                         select_rows("ports", "description", id=list(range(key, key + 4))))

    def run_select_predicate(self) -> None:
        site, status = f"site{self.random.randrange(5)}", self.random.choice(STATUSES)
        self.execute_sql("SELECT name FROM devices WHERE site = %s AND status = %s ORDER BY name", (site, status),
                         select_rows("devices", site=site, status=status))

    def run_count_predicate(self) -> None:
        vlan = self.random.choice(VLANS)
        self.execute_sql("SELECT count(*) FROM ports WHERE vlan = %s", (vlan,), select_rows("ports", vlan=vlan))

    def run_select_lease(self) -> None:
        key = self.choose_key()
        column, value = self.random.choice([("id", key), ("address", f"10.0.0.{key}")])
        self.execute_sql(f"SELECT owner, renewals FROM leases WHERE {column} = %s", (value,),
                         select_rows("leases", "owner renewals", id=key))

    def run_update_by_key(self) -> None:
        self.update_port(self.choose_key(), "description", self.choose_text())

    def run_update_repeated(self) -> None:
        self.update_port(self.choose_key(), "vlan", self.random.choice(VLANS))

    def run_update_in(self) -> None:
        keys = self.choose_keys()
        self.execute_sql("UPDATE ports SET description = %s WHERE id IN %s", (self.choose_text(), tuple(keys)),
                         select_rows("ports", id=keys), assigns="description")

    def run_update_by_name(self) -> None:
        key = self.choose_key()
        self.execute_sql("UPDATE ports SET description = %s WHERE name = %s", (self.choose_text(), f"eth{key}"),
                         select_rows("ports", id=key), assigns="description")

    def run_update_predicate(self) -> None:
        device, (old, new) = self.choose_key() // 4, self.random.sample(VLANS, 2)
        self.execute_sql("UPDATE ports SET vlan = %s WHERE device_id = %s AND vlan = %s", (new, device, old),
                         select_rows("ports", device_id=device, vlan=old))

    def run_update_join(self) -> None:
        device = self.choose_key() // 4
        statement = ("UPDATE ports p SET errors = 0 FROM devices d WHERE d.id = p.device_id AND d.name = %s"
                     if IS_POSTGRES else
                     "UPDATE ports p JOIN devices d ON d.id = p.device_id SET p.errors = 0 WHERE d.name = %s")
        self.execute_sql(statement, (f"sw{device}",), select_rows("ports", device_id=device), assigns="errors")

    def run_increment(self) -> None:
        key = self.choose_key()
        suffix = " RETURNING errors" if IS_POSTGRES and self.random.random() < 0.5 else ""
        self.execute_sql("UPDATE ports SET errors = errors + 1 WHERE id = %s" + suffix, (key,),
                         select_rows("ports", "errors", id=key))

    def run_read_modify_write(self, suffix: str = "") -> None:
        key = self.choose_key()
        for _, _, errors in self.read_port(key, suffix):
            self.update_port(key, "errors", errors + 1)

    def run_select_for_update(self) -> None:
        self.run_read_modify_write(" FOR UPDATE")

    def run_compare_and_set(self) -> None:
        key = self.choose_key() // 4
        version_read = select_rows("devices", "version", id=key)
        for (version,) in self.execute_sql("SELECT version FROM devices WHERE id = %s", (key,), version_read):
            self.execute_sql("UPDATE devices SET status = %s, version = %s WHERE id = %s AND version = %s",
                             (self.random.choice(STATUSES), version + 1, key, version), version_read, assigns="status")

    def insert_lease(self, suffix: str, assigns: str = "") -> None:
        key = self.choose_key()
        self.execute_sql("INSERT INTO leases (id, address, owner, renewals) VALUES (%s, %s, %s, 0)" + suffix,
                         (key, f"10.0.0.{key}", self.choose_text()), select_rows("leases", id=key), assigns=assigns)

    def run_upsert(self) -> None:
        self.insert_lease(" ON CONFLICT (id) DO UPDATE SET owner = EXCLUDED.owner" if IS_POSTGRES else
                          " ON DUPLICATE KEY UPDATE owner = VALUES(owner)", "owner")

    def run_upsert_by_address(self) -> None:
        self.insert_lease(" ON CONFLICT (address) DO UPDATE SET renewals = leases.renewals + 1" if IS_POSTGRES else
                          " ON DUPLICATE KEY UPDATE renewals = renewals + 1")

    def run_insert_duplicate(self) -> None:
        self.insert_lease("")

    def run_delete_lease(self) -> None:
        key = self.choose_key()
        self.execute_sql("DELETE FROM leases WHERE id = %s", (key,), select_rows("leases", id=key))

    def run_cascade(self) -> None:
        """Replace a device. Deleting it deletes its ports."""
        key = self.choose_key() // 4
        device = select_rows("devices", id=key)
        self.execute_sql("DELETE FROM devices WHERE id = %s", (key,), device)
        self.execute_sql("INSERT INTO devices (id, name, site, status, version) VALUES (%s, %s, %s, 'up', 1)",
                         (key, f"sw{key}", f"site{key % 5}"), device)
        rows = tuple((port, key, f"eth{port}", 10, "spare", 0) for port in range(4 * key, 4 * key + 4))
        self.execute_sql("INSERT INTO ports VALUES %s, %s, %s, %s", rows, device)

    def run_insert_serial(self) -> None:
        self.execute_sql("INSERT INTO jobs (queue, state) VALUES (%s, 'new')" + " RETURNING id" * IS_POSTGRES,
                         (self.random.randrange(3),))

    def run_claim_job(self) -> None:
        queue = self.random.randrange(3)
        jobs = self.execute_sql("SELECT id FROM jobs WHERE queue = %s AND state = 'new' ORDER BY id", (queue,),
                                select_rows("jobs", queue=queue, state="new"))
        for (job,) in jobs[:2]:
            self.execute_sql("UPDATE jobs SET state = 'taken', worker = %s WHERE id = %s AND state = 'new'",
                             (self.name, job), select_rows("jobs", id=job, state="new"))

    def run_report(self) -> None:
        for key in self.choose_keys():
            self.read_port(key)


run_actors(SqlActor)
