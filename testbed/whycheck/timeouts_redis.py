"""Timeouts and signals: Redis."""
import contextlib
import fcntl
import json
import socket
from typing import Any

import redis  # type: ignore[import]

import daemons
from fleet import FleetScenario, poll_until
from operations import NetworkScenario, apply_commands
from scenario import Device, Scenario, call_api, connect_redis, require_condition, wait_slot
from shared_steps import poll_services


class PingResultTakenByDashboard(NetworkScenario):
    """dashboard blocks on the shared result list first and receives main's result, so main's BLPOP times out."""
    kinds, error, bystanders = "timeout observed_write write_conflict", "no answer from prober", ("telemetry", "prober")
    shell = {"dashboard": "wait_slot 1; call_redis blpop probe:results 5"}

    def run_prober(self) -> None:
        client = connect_redis()
        if job := client.blpop("probe:jobs", 6):
            client.rpush("probe:results", apply_commands("ping " + job[1]))

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(4)
        client.rpush("probe:jobs", "10.0.0.9")
        require_condition(client.blpop("probe:results", 1), "no answer from prober")


class DrainNoticePublishedBeforeSubscribe(NetworkScenario):
    """drain publishes its completion before main subscribes, so main waits for a message that it has missed."""
    kinds, error, control_slots = "timeout early_read lost_wakeup", "traffic still present", {"drain": 5}
    shell = {"drain": "open_device; wait_slot 2; run_cli set cost et1 65535; call_redis publish events:drained sw1"}

    def run_main(self) -> None:
        subscription = connect_redis().pubsub(ignore_subscribe_messages=True)
        wait_slot(5)
        subscription.subscribe("events:drained")
        poll_until(subscription.get_message, 1.5, "traffic still present")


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


class SnmpAgentBlockedByExtend(FleetScenario):
    """optics queries a slow `extend` script, which blocks the single-threaded snmpd, so main's GET times out."""
    kinds, error = "timeout lock_wait", "marked as down"
    files = {"snmpd.conf": "rocommunity public 127.0.0.1\nextend dom /bin/sleep 3\n"}
    server = daemons.SNMP_SERVER
    shell = {"optics": f"wait_slot 1; snmpget -t 8 -c public {daemons.SNMP_OPTIONS} "
                       "1.3.6.1.4.1.8072.1.3.2.3.1.1.3.100.111.109",
             "main": f"""wait_slot 4; snmpget -t 0.5 -r 1 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0 \\
2>/dev/null || {{ call_redis set state:edge1 down; exit_with_error 'device was marked as down'; }}"""}


class RedisBusyScript(Scenario):
    """compactor's long Lua script blocks Redis, so main's HGETALL times out."""
    kinds, error = "timeout", "Timeout reading"

    def run_compactor(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.eval("local s = redis.call('TIME')[1] while redis.call('TIME')[1] - s < 3 do end return 1", 0)

    def run_main(self) -> None:
        client = connect_redis(0.7)
        client.ping()
        wait_slot(2)
        client.hgetall("routes:edge")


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


class RedisQueueBacklog(FleetScenario):
    """bulk queued six slow jobs ahead of main's job, so the only worker does not reach it before main's deadline."""
    kinds, error, control_slots = "timeout lock_wait", "no result from the worker pool", {"worker": 0}
    delays = {"backup": [0.6] * 6}
    shell = {"bulk": 'wait_slot 1; for n in 1 2 3 4 5 6; do\n'
                     'call_redis rpush jobs "{\\"id\\": \\"b$n\\", \\"command\\": \\"backup edge$n\\"}"; done'}

    def run_worker(self) -> None:
        client, device = connect_redis(), Device()
        while item := client.blpop("jobs", 2):
            job = json.loads(item[1])
            client.setex(f"result:{job['id']}", 60, device.send_command(job["command"]))

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(4)
        client.rpush("jobs", json.dumps({"id": "m1", "command": "show system uptime"}))
        poll_until(lambda: client.get("result:m1"), 1.2, "no result from the worker pool")


class RedisLuaBlocks(FleetScenario):
    """compactor's long Lua script occupies the Redis server, so main's HSET exceeds its socket timeout."""
    kinds, error = "timeout lock_wait", "port state was not saved"
    files = {"compact.lua": "local start = redis.call('TIME')\nrepeat redis.call('HLEN', KEYS[1])\n"
                            "local now = redis.call('TIME')\n"
                            "until now[1] - start[1] + (now[2] - start[2]) / 1e6 > 2.2\nreturn 0"}
    shell = {"compactor": "wait_slot 2; call_redis --eval compact.lua fdb"}

    def run_main(self) -> None:
        client = connect_redis(0.8)
        client.hgetall("PORT|Ethernet8")
        Device().send_command("set admin Ethernet8 up")
        wait_slot(4)
        try:
            client.hset("PORT|Ethernet8", "admin_status", "up")
        except redis.RedisError:
            raise SystemExit("port state was not saved") from None


class NoProducer(Scenario):
    """No script pushes to the list that main waits on, so its BRPOP times out."""
    kinds, error, has_race = "timeout unexpected_value", "no approval", False
    shell = {"auditor": "wait_slot 1; call_redis lpush audit started"}

    def run_main(self) -> None:
        wait_slot(0)
        require_condition(connect_redis().brpop("approvals", 1), "no approval arrived")


class RedisWritesPaused(Scenario):
    """failover's CLIENT PAUSE suspends writes, so main's SADD times out."""
    kinds, error = "timeout lock_wait", "Timeout reading"
    shell = {"failover": "wait_slot 1; call_redis client pause 2500 write"}

    def run_main(self) -> None:
        client = connect_redis(0.7)
        wait_slot(4)
        client.sadd("drained", "web3")


class MisspelledQueueHasNoConsumer(NetworkScenario):
    """main pushes its request to a queue that nobody consumes, so its wait for the result times out."""
    kinds, error, has_race = "timeout", "no response from the worker", False
    shell = {"main": """wait_slot 2; call_redis lpush queue:Default 'traceroute 41'
[[ $(call_redis brpop result:41 1) ]] || exit_with_error 'no response from the worker'"""}


class ReadyEventBeforeSubscribe(NetworkScenario):
    """bootstrap publishes the ready event before main subscribes, so main receives no message."""
    kinds, error = "timeout early_read missed_message", "switch never reported in"
    control_slots = {"bootstrap": 6}
    shell = {"bootstrap": "wait_slot 2; call_redis publish ztp:ready leaf7"}

    def run_main(self) -> None:
        subscription = connect_redis().pubsub(ignore_subscribe_messages=True)
        apply_commands("reboot leaf7")
        wait_slot(5)
        subscription.subscribe("ztp:ready")
        poll_until(subscription.get_message, 2, "switch never reported in")


class WritePauseDuringFailover(NetworkScenario):
    """failover pauses all writes with CLIENT PAUSE, so main's pipeline exceeds its socket timeout."""
    kinds, error = "timeout lock_wait", "Timeout reading"
    shell = {"failover": "wait_slot 2; call_redis client pause 2800 WRITE"}

    def run_main(self) -> None:
        client = connect_redis(1)
        wait_slot(5)
        client.hgetall("routes:pe3")
        client.pipeline().hset("routes:pe3", "10.1.0.0/16", "ge1").incr("routes:version").execute()


class SharedReplyListConsumed(NetworkScenario):
    """probe pops the reply to main's request from the shared reply list, so main's BLPOP times out."""
    kinds, error, control_slots = "timeout observed_write write_conflict", "agent did not answer", {"agent": 0}
    shell = {"agent": """wait_slot 0; request=$(call_redis blpop rpc:requests 5 | tail -1); wait_slot 5
call_redis rpush rpc:replies "$request:ok" """, "probe": "wait_slot 0; call_redis blpop rpc:replies 4"}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(3)
        client.rpush("rpc:requests", "clear-arp-71")
        require_condition(client.blpop("rpc:replies", 2), "agent did not answer")


class RedisWaitForAbsentReplica(Scenario):
    """No replica exists, so main's WAIT returns 0 after its timeout."""
    kinds, error, has_race = "timeout unexpected_value", "not replicated", False

    def run_main(self) -> None:
        client = connect_redis()
        client.set("policy", "v2")
        require_condition(client.wait(1, 700), "not replicated")


class SlowScriptOfOtherRunBlocksPipeline(Scenario):
    """sweeper, in another run, blocks Redis, so main's pipeline times out."""
    kinds, error, other_run = "timeout", "Timeout reading", ("sweeper",)
    shell = {"sweeper": "wait_slot 1; call_redis debug sleep 2"}

    def run_main(self) -> None:
        client = connect_redis(0.7)
        client.ping()
        wait_slot(3)
        client.pipeline().hset("port:1", "up", 1).expire("port:1", 60).execute()


class LockOnOtherKeyIsIrrelevant(Scenario):
    """main's POST /render is slow by itself. editor's Redis lock and flock are on other things."""
    kinds, error = "timeout", "Read timed out"
    has_race, documents, delays = False, {"/render": []}, {"POST /render": [3]}

    def run_editor(self) -> None:
        with connect_redis().lock("render"), open("render.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
            wait_slot(8)

    def run_main(self) -> None:
        wait_slot(2)
        call_api("POST", "/render", {"site": 1}, timeout=0.8)


class FrozenRedisAnswersNobody(Scenario):
    """An unrecorded client stops Redis. poller only waits too, and holds nothing."""
    kinds, error, has_race, unrecorded = "timeout", "Timeout reading", False, ("freezer",)
    shell = {"freezer": "wait_slot 2; call_redis debug sleep 2.5"}

    def run_poller(self) -> None:
        client = connect_redis()
        for slot in range(6):
            wait_slot(slot + 0.5)
            client.get("health")

    def run_main(self) -> None:
        client = connect_redis(0.8)
        client.ping()
        wait_slot(5)
        client.lrange("alerts", 0, -1)


class WorkerTookJobAndHung(Scenario):
    """worker pops main's job, hangs on the device, and never pushes the result."""
    kinds, error, delays = "timeout early_read", "job lost", {"clear": [4]}

    def run_worker(self) -> None:
        connect_redis().blpop("jobs", 9)
        try:
            Device(2).send_command("clear counters")
        except OSError:
            print("skipped")

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(1)
        client.rpush("jobs", "clear-77")
        require_condition(client.blpop("results:77", 1), "job lost")


class PerlAlarmDuringRedisScript(Scenario):
    """sorter's slow command blocks Redis, and the alarm of main's Perl client fires."""
    kinds, error = "timeout", "cache stalled"
    files = {"get.pl": 'use IO::Socket::INET; $SIG{ALRM} = sub { die "cache stalled\\n" };\n'
                       'my $s = IO::Socket::INET->new("127.0.0.1:$ENV{REDIS_PORT}"); alarm 1; '
                       'print $s "GET mode\\r\\n"; <$s>;'}
    shell = {"sorter": "wait_slot 1; call_redis debug sleep 2.5", "main": "wait_slot 3; perl get.pl"}


class KeysCommandStallsRedis(Scenario):
    """janitor's slow script stalls Redis. poller and main wait behind it."""
    kinds, error, run_poller = "timeout", "Timeout reading", poll_services

    def run_janitor(self) -> None:
        client = connect_redis()
        wait_slot(2)
        client.eval("local s = redis.call('TIME')[1] while redis.call('TIME')[1] - s < 3 do end", 1, "sessions")

    def run_main(self) -> None:
        client = connect_redis(0.7)
        client.ping()
        wait_slot(4)
        client.zadd("due", {"edge1": 5})


class RedisLockOfUnrecordedHolder(Scenario):
    """The lock key existed before the run."""
    kinds, error, has_race, run_poller = "timeout lock_wait", "Unable to acquire", False, poll_services
    redis_values = {"site:fra": "x"}

    def run_main(self) -> None:
        wait_slot(2)
        with connect_redis().lock("site:fra", blocking_timeout=0.8):
            pass
