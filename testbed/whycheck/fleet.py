"""FleetScenario, with its noise and its client helpers.

A script `telemetry` reads the initial objects of the scenario while the failure develops, and takes part in a harmless
lost update in the same database. A hash of the names selects the job wrapper of each other script: none, a shared log
and a run counter, or those and an alert after a failure.
"""
import contextlib
import functools
import logging
import os
import pathlib
import re
import subprocess
import time
import zlib
from typing import Any, Callable, Iterator

from scenario import (SHELL_PRELUDE, Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis,
                      make_noise, run_sql, sleep_until_slot)

STATUS_TABLE = "; CREATE TABLE job_status(id int PRIMARY KEY, run_count int); INSERT INTO job_status VALUES (1, 0)"
SHELL_FUNCTIONS = r"""open_device() { exec 7<>"/dev/tcp/127.0.0.1/$DEVICE_PORT"; }
send_command() { local reply; echo "$*" >&7; read -r -t "${DEVICE_TIMEOUT:-10}" reply <&7 && echo "$reply"; }
call_api() { curl -sSf -m "${API_TIMEOUT:-10}" -X "$1" ${3:+--json "$3"} "$API$2"; }
query_postgres() { psql -qAt -v ON_ERROR_STOP=1 -c "$1"; }
query_mysql() { mariadb -N "$PGDATABASE" -e "$1"; }
"""
SHELL_WRAPPERS = ["", 'echo "$0 started" >>jobs.log\n', r"""echo "$0 started" >>jobs.log
trap '(($? == 0)) || call_api POST /alerts "\"$0 failed\"" >/dev/null 2>&1; echo "$0 ended" >>jobs.log' EXIT
"""]


class FleetScenario(Scenario):
    bystanders: tuple[str, ...] = ("telemetry",)

    def __init__(self) -> None:
        self.postgres = self.postgres and self.postgres + STATUS_TABLE
        self.mysql = self.mysql and self.mysql + STATUS_TABLE
        self.documents = {**self.documents, "/alerts": [], "system uptime": "41d"}

    def select_wrapper(self, script: str) -> int:
        return zlib.crc32(f"{script}/{type(self).__name__}".encode()) % 3

    def get_shell_prelude(self) -> str:
        return SHELL_PRELUDE + SHELL_FUNCTIONS + SHELL_WRAPPERS[self.select_wrapper("shell")]

    def execute_script(self, script: str) -> None:
        wrapper = 0 if script == "telemetry" else self.select_wrapper(script)
        with contextlib.ExitStack() as stack:
            if wrapper:
                logging.basicConfig(filename="jobs.log", level=logging.INFO, format=f"{script} %(message)s")
                logging.info("started")
                stack.enter_context(self.count_run())
            make_noise()
            try:
                getattr(self, "run_" + script)()
            except BaseException:
                if wrapper == 2:
                    logging.exception("failed")
                    with contextlib.suppress(OSError):
                        call_api("POST", "/alerts", f"{script} failed")
                raise

    @contextlib.contextmanager
    def count_run(self) -> Iterator[None]:
        """Increment a statistics counter without a lock. The read precedes the block and the write follows it."""
        if self.postgres or self.mysql:
            database = connect_postgres() if self.postgres else connect_mysql()
            run_count = run_sql(database, "SELECT run_count FROM job_status WHERE id = 1")[0][0]
            statement = f"UPDATE job_status SET run_count = {run_count + 1} WHERE id = 1"
            write_count = functools.partial(run_sql, database, statement)
        else:
            client = connect_redis()
            run_count = int(client.hget("stats:jobs", "run_count") or 0)
            write_count = functools.partial(client.hset, "stats:jobs", "run_count", run_count + 1)
        try:
            yield
        finally:
            with contextlib.suppress(Exception):
                write_count()

    def read_objects(self) -> None:
        if self.redis_values:
            connect_redis(0.3).mget(list(self.redis_values))
        if self.etcd_values:
            run_command("etcdctl", "get", "--prefix", os.environ["PREFIX"])
        if match := re.search(r"CREATE TABLE (\w+)", self.postgres or self.mysql):
            with contextlib.closing(connect_postgres() if self.postgres else connect_mysql()) as database:
                run_sql(database, "SET lock_timeout = 50" if self.postgres else "SET lock_wait_timeout = 0")
                run_sql(database, f"SELECT count(*) FROM {match[1]}")
        for path in self.files:
            pathlib.Path(path).stat()
        for key in self.documents:
            if key.startswith("/"):
                call_api("GET", key, timeout=0.3)
            elif " " in key:
                Device(0.3).send_command("show " + key)

    def run_telemetry(self) -> None:
        for slot in (1, 5, 9):
            with contextlib.suppress(Exception), self.count_run():
                sleep_until_slot(slot)
                self.read_objects()


def run_command(*command: str) -> str:
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


def poll_until(predicate: Callable[[], Any], timeout: float, message: str, interval: float = 0.2) -> Any:
    deadline = time.monotonic() + timeout
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(message)
        time.sleep(interval)
    return result


def get_json(path: str, **options: Any) -> Any:
    response = call_api("GET", path, **options)
    response.raise_for_status()
    return response.json()


def connect_etcd() -> Any:
    import etcd3  # The import is slow, and most scripts do not need it.
    return etcd3.client("127.0.0.1", int(os.environ["ETCDCTL_ENDPOINTS"].rsplit(":", 1)[1]))


def get_etcd_key(name: str) -> str:
    return f"{os.environ['PREFIX']}/{name}"


def open_orm_session(table: str, url: str = "postgresql://", **options: Any) -> tuple[Any, Any]:
    """Return a SQLAlchemy session and the class that is mapped to `table`."""
    from sqlalchemy import create_engine
    from sqlalchemy.ext.automap import automap_base
    from sqlalchemy.orm import Session
    engine, base = create_engine(url, **options), automap_base()
    base.prepare(autoload_with=engine, reflection_options={"only": [table]})
    return Session(engine), base.classes[table]


def define_django_model(table: str, columns: list[str], options: str = "") -> Any:
    """Return a Django model of a PostgreSQL table with an id and the text `columns`."""
    import django
    from django.conf import settings
    from django.db import models
    settings.configure(DATABASES={"default": {"ENGINE": "django.db.backends.postgresql",
                                              "NAME": os.environ["PGDATABASE"], "OPTIONS": {"options": options}}})
    django.setup()
    meta = type("Meta", (), {"db_table": table, "app_label": "inventory"})
    fields = {column: models.TextField() for column in columns}
    return type("Record", (models.Model,), {"__module__": __name__, "Meta": meta, **fields})
