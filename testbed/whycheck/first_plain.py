"""The first set: failures with no race."""
import fcntl
import json
import os
import pathlib
from typing import Any, Optional

import pymysql  # type: ignore[import]
import redis  # type: ignore[import]
import requests  # type: ignore[import]

from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


class TypeErrorAfterRace(Scenario):
    """main adds an integer to a string. The value of `visits` that it raced on does not matter."""
    kinds, error, has_race = "script_error", "TypeError", False
    redis_values = {"visits": "3"}
    shell = {"counter": "wait_slot 1; call_redis set visits 4"}

    def run_main(self) -> None:
        client = connect_redis()
        visits = client.get("visits")
        wait_slot(3)
        client.set("visits", int(visits) + 1)
        print(client.get("visits") + 1)


class RefusedWebhook(Scenario):
    """Nothing listens on the webhook's port, CLOSED_PORT."""
    kinds, error, has_race = "error", "could not notify", False

    def run_main(self) -> None:
        wait_slot(1)
        try:
            requests.post(f"http://127.0.0.1:{os.environ['CLOSED_PORT']}/hook", json={"done": True})
        except requests.ConnectionError:
            connect_redis().incr("stats:errors")
            raise SystemExit("could not notify the owner")


class BadCsvRow(Scenario):
    """The input file ports.csv has a speed that is not a number."""
    kinds, error, has_race = "script_error unexpected_value", "ValueError", False
    files = {"ports.csv": "eth1,1000\neth2,auto\n"}

    def run_main(self) -> None:
        device = Device()
        for slot, line in enumerate(pathlib.Path("ports.csv").read_text().split()):
            wait_slot(slot)
            port, speed = line.split(",")
            device.send_command(f"set port {port} speed {int(speed)}")


class SlowQueryAlone(Scenario):
    """main's own query is slower than its statement_timeout. writer's lock on another table is irrelevant."""
    kinds, error, has_race = "timeout error", "no report today", False
    postgres = "CREATE TABLE samples(v int); INSERT INTO samples VALUES (1); CREATE TABLE notes AS SELECT 1 AS id"

    def run_writer(self) -> None:
        database = connect_postgres(False)
        run_sql(database, "UPDATE notes SET id = 2")
        wait_slot(7)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 600")
        wait_slot(1)
        try:
            run_sql(database, "SELECT v, pg_sleep(3) FROM samples")
        except Exception:
            raise SystemExit("no report today")


class HungDevice(Scenario):
    """The device does not answer `save config`. poller's concurrent requests are answered and irrelevant."""
    kinds, error, has_race = "timeout unknown_outcome", "timed out", False
    delays = {"save": [4]}

    def run_poller(self) -> None:
        device = Device()
        for slot in range(6):
            wait_slot(slot)
            device.send_command("show uptime")

    def run_main(self) -> None:
        device = Device(0.9)
        wait_slot(1)
        device.send_command("set hostname leaf7")
        device.send_command("save config")


class ExpiredToken(Scenario):
    """The API rejects main's GET /tenants with 401."""
    kinds, error, has_race = "error unexpected_value", "nothing to synchronize", False
    shell = {"main": 'wait_slot 1; count=$(curl -s "$API/tenants" | jq ".items | length")\n'
                     '((count > 0)) || exit_with_error "nothing to synchronize"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (401, {"error": "token expired"}) if path == "/tenants" else None


class WrongExpectationUnderLock(Scenario):
    """Both increments of tally are under flock and correct. main expects a third that no script makes."""
    kinds, error, has_race = "unexpected_value script_error observed_write", "a shard is missing", False
    files = {"tally": "0"}

    def increment_tally(self, slot: int) -> int:
        wait_slot(slot)
        with open("tally", "r+") as tally:
            fcntl.flock(tally, fcntl.LOCK_EX)
            count = int(tally.read()) + 1
            wait_slot(slot + 2)
            tally.seek(0)
            tally.write(str(count))
        return count

    def run_shard(self) -> None:
        self.increment_tally(0)

    def run_main(self) -> None:
        require_condition(self.increment_tally(1) == 3, "a shard is missing")


class WrongRedisType(Scenario):
    """main sends LPUSH to `outbox`, which was a string before the run."""
    kinds, error, has_race = "error", "mail not queued", False
    redis_values = {"outbox": "legacy"}

    def run_main(self) -> None:
        wait_slot(1)
        try:
            connect_redis().lpush("outbox", "hello")
        except redis.ResponseError:
            raise SystemExit("mail not queued")


class MisspelledColumn(Scenario):
    """main's SELECT names a column that does not exist."""
    kinds, error, has_race = "error", "export failed", False
    mysql = "CREATE TABLE users(id int PRIMARY KEY, email text); INSERT INTO users VALUES (1, 'a')"
    shell = {"editor": """wait_slot 1; mariadb "$PGDATABASE" -e "UPDATE users SET email = 'b' WHERE id = 1" """}

    def run_main(self) -> None:
        database = connect_mysql()
        run_sql(database, "SELECT email FROM users WHERE id = 1")
        wait_slot(3)
        try:
            run_sql(database, "SELECT emial FROM users WHERE id = 1")
        except pymysql.Error:
            raise SystemExit("export failed")


class SlowEndpointAlone(Scenario):
    """The API is slow to answer GET /search. No other client delays it."""
    kinds, error, has_race = "timeout", "Read timed out", False
    documents = {"/search": [], "/health": "up"}
    delays = {"GET /search": [3], "GET /health": [3]}
    shell = {"prober": 'wait_slot 4; curl -s "$API/health"'}

    def run_main(self) -> None:
        wait_slot(1)
        call_api("GET", "/search", timeout=1.2)


class DeviceDropsSession(Scenario):
    """The device closes the connection on `show optics`."""
    kinds, error, has_race = "error timeout", "session closed", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words == ["show", "optics"]:
            raise ConnectionError
        return None

    def run_main(self) -> None:
        device = Device()
        device.send_command("show version")
        wait_slot(2)
        device.send_command("show optics")


class MissingCommand(Scenario):
    """main calls a program that is not installed."""
    kinds, error, has_race = "error script_error", "command not found", False
    shell = {"main": 'wait_slot 1; call_redis get release; curl -s "$API/release"; render-manifest --all'}


class EmptyAverage(Scenario):
    """main divides by the length of /latencies, which is empty and which no script writes."""
    kinds, error, has_race = "unexpected_value script_error", "ZeroDivisionError", False
    documents = {"/latencies": [], "/events": []}
    shell = {"logger": """wait_slot 3; curl -s -d '{"ms": 4}' "$API/events" """}

    def run_main(self) -> None:
        wait_slot(1)
        latencies = call_api("GET", "/latencies").json()
        wait_slot(5)
        print(sum(latencies) / len(latencies))


class JobNeverFinishes(Scenario):
    """The service never finishes job 12, so main's polling reaches its deadline."""
    kinds, error, has_race = "timeout unexpected_value", "deadline exceeded", False
    documents = {"/jobs/12": {"state": "running"}}

    def run_main(self) -> None:
        for slot in range(6):
            wait_slot(slot)
            if call_api("GET", "/jobs/12").json()["state"] == "done":
                return
        raise SystemExit("deadline exceeded")


class MissingSetting(Scenario):
    """settings.json has no `region`, and the variable REGION is not set."""
    kinds, error, has_race = "script_error unexpected_value", "cannot choose", False
    files = {"settings.json": '{"retries": 2}'}
    shell = {"peer": "wait_slot 1; call_redis set last_runner peer"}

    def run_main(self) -> None:
        client = connect_redis()
        client.set("last_runner", "main")
        wait_slot(3)
        print(client.get("last_runner"))
        settings = json.loads(pathlib.Path("settings.json").read_text())
        require_condition(settings.get("region") or os.environ.get("REGION"), "cannot choose an endpoint")
