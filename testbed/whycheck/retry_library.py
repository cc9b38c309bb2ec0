"""Failures of scripts that use Tenacity."""
import os
import sys
import time
from typing import Any, Optional

import psycopg2
import tenacity

from fleet import FleetScenario
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, call_api, connect_postgres, run_sql, wait_slot


class RestChangeLockHeld(FleetScenario):
    """migration holds the controller's workspace lock, so main's POSTs get 423 until its retries are exhausted."""
    kinds, error = "lock_wait", "RetryError"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/workspace/lock":
            if state.get("owner"):
                return 423, {"error": "try again later"}
            state["owner"] = body["user"]
            return 200, {}
        if path == "/workspace/unlock":
            state["owner"] = None
            return 200, {}
        return None

    def run_migration(self) -> None:
        wait_slot(0)
        call_api("POST", "/workspace/lock", {"user": "migration"})
        for index in range(1, 5):
            call_api("PUT", f"/policies/{index}", {"action": "permit"})
            wait_slot(index * 3)
        call_api("POST", "/workspace/unlock")

    def run_main(self) -> None:
        import tenacity
        wait_slot(3)
        for attempt in tenacity.Retrying(stop=tenacity.stop_after_delay(1), wait=tenacity.wait_exponential(0.1)):
            with attempt:
                call_api("POST", "/workspace/lock", {"user": "main"}).raise_for_status()
        call_api("POST", "/workspace/unlock")


class IndexBuildBlocksEvents(NetworkScenario):
    """An unrecorded administrator creates an index in an open transaction, which blocks main's three INSERTs."""
    kinds, error, unrecorded = "lock_wait timeout external_write", "RetryError", ("administrator",)
    postgres = "CREATE TABLE events(message text)"
    shell = {"administrator": "wait_slot 1; { echo 'BEGIN; CREATE INDEX ON events(message);'; wait_slot 14; } | psql"}

    def run_main(self) -> None:
        import tenacity
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 400")
        wait_slot(4)
        apply_commands("set mtu ge1 9000")
        retrying = tenacity.Retrying(stop=tenacity.stop_after_attempt(3))
        try:
            retrying(run_sql, database, "INSERT INTO events VALUES ('mtu')")
        except tenacity.RetryError as error:
            sys.exit(str(error))


class PollersExhaustConnectionLimit(Scenario):
    """east and west hold both connections that the role may open, so main's retries reach their deadline."""
    kinds, error = "lock_wait timeout", "RetryError"
    setup = 'psql -d postgres -c "CREATE ROLE poller_$PGDATABASE LOGIN CONNECTION LIMIT 2"'
    postgres = "SELECT 1"

    def poll_database(self, end_slot: int = 12) -> None:
        database = psycopg2.connect(user="poller_" + os.environ["PGDATABASE"])
        run_sql(database, "SELECT now()")
        wait_slot(end_slot)
        database.close()

    run_east = run_west = poll_database

    def run_main(self) -> None:
        wait_slot(3)
        tenacity.Retrying(stop=tenacity.stop_after_delay(1), wait=tenacity.wait_fixed(0.3))(self.poll_database, 0)


class CommitBlockedByOtherCommit(Scenario):
    """ansible's commit is running, so the device rejects each of main's commits."""
    kinds, error = "lock_wait", "RetryError"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if state.get("committing"):
            return "error: another commit is in progress"
        state["committing"] = True
        time.sleep(2.4)
        return "commit complete"

    def run_ansible(self) -> None:
        wait_slot(0)
        Device().send_command("commit comment nightly")

    def run_main(self) -> None:
        device = Device()
        wait_slot(2)
        tenacity.Retrying(stop=tenacity.stop_after_attempt(4), wait=tenacity.wait_fixed(0.2),
                          retry=tenacity.retry_if_result(lambda reply: "error" in reply))(device.send_command, "commit")
