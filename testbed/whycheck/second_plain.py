"""The second set: failures with no race."""
import pathlib
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]
import requests  # type: ignore[import]

from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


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


class ServerErrorAfterHandledTimeout(Scenario):
    """POST /renders returns 500. main handles the earlier timeout of /hints, which is irrelevant."""
    kinds, error, has_race = "error", "pipeline stopped", False
    delays = {"GET /hints": [1]}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (500, {"error": "template missing"}) if path == "/renders" else None

    def run_main(self) -> None:
        try:
            call_api("GET", "/hints", timeout=0.3)
        except requests.Timeout:
            print("using defaults")
        wait_slot(5)
        require_condition(call_api("POST", "/renders", {"page": 1}).ok, "pipeline stopped")


class CheckConstraintViolated(Scenario):
    """main's MTU violates a CHECK constraint. describer's update of the same row is irrelevant."""
    kinds, error, has_race = "error", "change rejected", False
    postgres = ("CREATE TABLE links(id int PRIMARY KEY, mtu int CHECK (mtu <= 9216), note text);"
                "INSERT INTO links VALUES (1, 1500, '')")
    shell = {"describer": """wait_slot 1; psql -c "UPDATE links SET note = 'spine' WHERE id = 1" """}

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SELECT * FROM links WHERE id = 1")
        wait_slot(5)
        try:
            run_sql(database, "UPDATE links SET mtu = 90000 WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("change rejected")


class OwnKeyExpires(Scenario):
    """main stores its cursor with a TTL in milliseconds instead of seconds, and it expires before main reads it."""
    kinds, error, has_race = "unexpected_value", "cannot resume", False

    def run_main(self) -> None:
        client = connect_redis()
        client.set("cursor", "page-9", px=300)
        wait_slot(4)
        require_condition(client.get("cursor"), "cannot resume")


class UnboundShellVariable(Scenario):
    """main expands a variable that it never set."""
    kinds, error, has_race = "script_error", "unbound variable", False
    shell = {"twin": "wait_slot 1; echo twin >last_user",
             "main": 'echo main >last_user; wait_slot 3; cat last_user; echo "$target_host"'}


class MaintenancePage(Scenario):
    """The API answers GET /quota with 200 and an HTML page instead of JSON."""
    kinds, error, has_race = "unexpected_value", "JSONDecodeError", False
    documents = {"/quota": "<html>Back soon</html>"}

    def run_main(self) -> None:
        reply = call_api("GET", "/quota")
        wait_slot(2)
        print(reply.json())


class EtcdEndpointDown(Scenario):
    """Nothing listens at the endpoint that main gives to etcdctl."""
    kinds, error, has_race = "error timeout", "control plane", False
    shell = {"main": 'wait_slot 0; export ETCDCTL_ENDPOINTS="127.0.0.1:$CLOSED_PORT"\n'
                     'etcdctl --command-timeout 1s get x 2>/dev/null || exit_with_error "control plane check failed"'}


class DiskFull(Scenario):
    """main's write of the archive fails with ENOSPC."""
    kinds, error, has_race = "error", "archive not stored", False

    def run_main(self) -> None:
        wait_slot(1)
        try:
            pathlib.Path("/dev/full").write_text("records")
        except OSError:
            wait_slot(2)
            raise SystemExit("archive not stored")


class DuplicateInOwnInput(Scenario):
    """main's input lists a serial number twice, so its own second INSERT is rejected."""
    kinds, error, has_race = "error", "load aborted", False
    mysql = "CREATE TABLE parts(serial char(2) PRIMARY KEY)"
    files = {"parts.txt": "p1 p2 p1"}
    shell = {"loader": """wait_slot 1; mariadb "$PGDATABASE" -e "INSERT INTO parts VALUES ('q7')" """}

    def run_main(self) -> None:
        database = connect_mysql()
        try:
            for slot, serial in enumerate(pathlib.Path("parts.txt").read_text().split()):
                wait_slot(2 * slot)
                run_sql(database, "INSERT INTO parts VALUES (%s)", serial)
        except pymysql.IntegrityError:
            raise SystemExit("load aborted")


class NoProducer(Scenario):
    """No script pushes to the list that main waits on, so its BRPOP times out."""
    kinds, error, has_race = "timeout unexpected_value", "no approval", False
    shell = {"auditor": "wait_slot 1; call_redis lpush audit started"}

    def run_main(self) -> None:
        wait_slot(0)
        require_condition(connect_redis().brpop("approvals", 1), "no approval arrived")


class EtcdFlagConflict(Scenario):
    """etcdctl rejects --endpoints because ETCDCTL_ENDPOINTS is set, and main discards its message."""
    kinds, error, has_race = "script_error error", "control plane", False
    shell = {"main": 'wait_slot 0; etcdctl --endpoints "127.0.0.1:$CLOSED_PORT" --command-timeout 1s get x 2>/dev/null '
                     '|| exit_with_error "control plane check failed"'}
