"""Failures in which no second client takes part, with Redis."""
import contextlib
import json
import os
import pathlib
import socket
import sys
from typing import Any

import redis  # type: ignore[import]
import requests  # type: ignore[import]

from fixtures import ERROR, SoloScenario
from fleet import FleetScenario
from operations import NetworkScenario, apply_commands, get_port
from scenario import Device, Scenario, connect_redis, require_condition, wait_slot


class RedisMemoryLimitRejectsSnapshot(SoloScenario):
    """main's snapshots exceed maxmemory, so Redis rejects a write with an OOM error."""
    kinds, error, setup = ERROR, "maxmemory", 'redis-cli -p "$REDIS_PORT" config set maxmemory 3mb'

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(11)
        for index in range(60):
            client.set(f"snapshot:{index}", "route 10.0.0.0/8\n" * 4000)


class RedisWorkerAbsent(FleetScenario):
    """No worker consumes the queue that main pushes to, so main's BLPOP for the result times out."""
    kinds, error, has_race = "timeout", "no answer from the regional worker", False
    shell = {"main": """wait_slot 1; call_redis rpush queue:apac 'job4 audit edge9'
result=$(call_redis blpop result:job4 1.5); [[ $result ]] || exit_with_error 'no answer from the regional worker'"""}


class DeviceLateReplyMisread(FleetScenario):
    """main ignores the timeout of a slow command and then takes its late reply as the reply to the next command."""
    kinds, error, has_race = "timeout", "invalid literal for int", False
    documents, delays = {"inventory chassis": "MX204", "temperature cpu": "51"}, {"show inventory": [1.2]}

    def run_main(self) -> None:
        device = Device(0.8)
        facts: dict[str, Any] = {}
        wait_slot(-1)
        with contextlib.suppress(socket.timeout):
            facts["model"] = device.send_command("show inventory chassis")
        wait_slot(7)
        connect_redis().hset("facts:pe4", mapping={**facts, "cpu": int(device.send_command("show temperature cpu"))})


class DeviceSlowCommit(FleetScenario):
    """The device takes longer for main's commit than main's read timeout. No other client delays it."""
    kinds, error, has_race, delays = "timeout", "state of the change is unknown", False, {"commit": [2.5]}
    shell = {"main": """open_device; DEVICE_TIMEOUT=1; wait_slot 2
for term in 1 2 3 4; do send_command set filter edge term $term accept; done
send_command commit || { call_redis set change:88 unknown; exit_with_error 'state of the change is unknown'; }"""}


class RedisWrongType(FleetScenario):
    """One key has always been a string in an old format, so main's HGETALL in a pipeline gets WRONGTYPE."""
    kinds, error, has_race = "error_reply", "AttributeError", False
    redis_values, setup = {"neighbor:2": "192.0.2.2"}, 'redis-cli -p "$REDIS_PORT" hset neighbor:1 address 192.0.2.1'

    def run_main(self) -> None:
        pipeline = connect_redis().pipeline(transaction=False)
        wait_slot(3)
        for index in (1, 2):
            pipeline.hgetall(f"neighbor:{index}")
        for neighbor in pipeline.execute(raise_on_error=False):
            Device().send_command("ping " + neighbor.get("address"))


class RedisOutOfMemory(FleetScenario):
    """The cache was over its memory limit from the start, so it rejects main's SET, which redis-cli does not signal."""
    kinds, error, has_race = "error_reply", "snapshot is not available", False
    server = 'exec redis-server --bind 127.0.0.1 --port "$SERVER_PORT" --maxmemory 100kb --save ""'
    shell = {"main": """open_device; wait_slot 2
redis-cli -p "$SERVER_PORT" set snapshot:edge1 "$(send_command show system uptime)" >/dev/null
send_command set lldp all on; wait_slot 6
[[ $(redis-cli -p "$SERVER_PORT" get snapshot:edge1) ]] || exit_with_error 'snapshot is not available'"""}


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


class MissingCommand(Scenario):
    """main calls a program that is not installed."""
    kinds, error, has_race = "error script_error", "command not found", False
    shell = {"main": 'wait_slot 1; call_redis get release; curl -s "$API/release"; render-manifest --all'}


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


class ScriptVariableTypo(FleetScenario):
    """main has a misspelled variable in the branch for a port that is down, and `set -u` ends it."""
    kinds, error, has_race = "script_error", "unbound variable", False
    documents = {"oper ge1": "up", "oper ge2": "down"}
    shell = {"main": """open_device; ticket_queue=noc; wait_slot 3
for port in ge1 ge2; do
  state=$(send_command show oper $port); call_redis hset oper $port "$state"
  [[ $state == up ]] || call_api PUT "/tickets/$tiket_queue" '{}'
done"""}


class RedisOwnKeyExpired(FleetScenario):
    """The checkpoint that main stored with a 1 s expiry is gone after the slow device command. Nobody deleted it."""
    kinds, error, has_race = "expired unexpected_value", "nothing to compare with", False
    documents, delays = {"route count": "812"}, {"clear": [1.6]}

    def run_main(self) -> None:
        client, device = connect_redis(), Device()
        wait_slot(1)
        client.set("precheck:pe1", device.send_command("show route count"), ex=1)
        device.send_command("clear bgp all")
        before = client.get("precheck:pe1")
        after = device.send_command("show route count")
        require_condition(before, "nothing to compare with")
        require_condition(before == after, "routes are missing")


class OwnKeyExpires(Scenario):
    """main stores its cursor with a TTL in milliseconds instead of seconds, and it expires before main reads it."""
    kinds, error, has_race = "unexpected_value", "cannot resume", False

    def run_main(self) -> None:
        client = connect_redis()
        client.set("cursor", "page-9", px=300)
        wait_slot(4)
        require_condition(client.get("cursor"), "cannot resume")


class NoProducer(Scenario):
    """No script pushes to the list that main waits on, so its BRPOP times out."""
    kinds, error, has_race = "timeout unexpected_value", "no approval", False
    shell = {"auditor": "wait_slot 1; call_redis lpush audit started"}

    def run_main(self) -> None:
        wait_slot(0)
        require_condition(connect_redis().brpop("approvals", 1), "no approval arrived")


class RedisMemoryLimitRejectsWrite(NetworkScenario):
    """Redis is above its memory limit from the start, so it rejects main's write."""
    kinds, error, has_race = "error_reply", "snapshot was not cached", False
    server = ('exec redis-server --bind 127.0.0.1 --port "$SERVER_PORT" --save "" --maxmemory 1 '
              "--maxmemory-policy noeviction")

    def run_main(self) -> None:
        wait_slot(2)
        try:
            redis.Redis("127.0.0.1", get_port("SERVER_PORT")).set("snapshot:pe1", apply_commands("dump routes"))
        except redis.ResponseError:
            sys.exit("snapshot was not cached")


class MisspelledQueueHasNoConsumer(NetworkScenario):
    """main pushes its request to a queue that nobody consumes, so its wait for the result times out."""
    kinds, error, has_race = "timeout", "no response from the worker", False
    shell = {"main": """wait_slot 2; call_redis lpush queue:Default 'traceroute 41'
[[ $(call_redis brpop result:41 1) ]] || exit_with_error 'no response from the worker'"""}


class HelperReacquiresOwnMutex(NetworkScenario):
    """main's helper waits for the Redis lock that main itself holds."""
    kinds, error, has_race = "lock_wait timeout", "Unable to acquire", False

    def save_configuration(self) -> None:
        with connect_redis().lock("switch:12", blocking_timeout=1):
            apply_commands("write memory")

    def run_main(self) -> None:
        wait_slot(2)
        with connect_redis().lock("switch:12", timeout=60):
            apply_commands("set portfast ge1 on")
            self.save_configuration()


class CounterDeltaDividesByZero(NetworkScenario):
    """An idle port has a packet count of 0, and main divides by it."""
    kinds, error, has_race = "script_error unexpected_value", "ZeroDivisionError", False
    documents, redis_values = {"packets ge8": "0", "errors ge8": "0"}, {"threshold": "0.01"}

    def run_main(self) -> None:
        wait_slot(2)
        threshold = float(connect_redis().get("threshold"))
        print(int(apply_commands("show errors ge8")) / int(apply_commands("show packets ge8")) > threshold)
