"""Timeouts in which another client takes part, with Redis."""
import contextlib
import json
from concurrent.futures import ThreadPoolExecutor

import redis  # type: ignore[import]
import requests  # type: ignore[import]

from fixtures import WAIT
from fleet import FleetScenario, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_redis, require_condition, wait_slot


class DeviceMutexHeldForCableTest(NetworkScenario):
    """diagnose holds the redis-py lock of the device during a slow cable test, past main's blocking_timeout."""
    kinds, error, delays = WAIT, "Unable to acquire lock", {"test cable": [3]}

    def run_diagnose(self) -> None:
        wait_slot(1)
        with connect_redis().lock("mutex:sw1", timeout=30):
            apply_commands("test cable et4")

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(4)
        for name in ("sw2", "sw1"):
            with client.lock("mutex:" + name, timeout=30, blocking_timeout=1):
                apply_commands(f"set banner {name} maintenance")


class EarlyReturnLeaksDeployKey(NetworkScenario):
    """sync takes the Redis lock, finds nothing to do and exits without releasing it, so main's retries run out."""
    kinds, error, documents = WAIT + " observed_write", "gave up waiting", {"/pending": []}
    shell = {"main": """wait_slot 6
for _ in 1 2 3 4; do [[ $(call_redis set deploy:owner $$ NX EX 600) == OK ]] && exit; sleep 0.25; done
exit_with_error 'gave up waiting for my turn'"""}

    def run_sync(self) -> None:
        client = connect_redis()
        wait_slot(1)
        if client.set("deploy:owner", "sync", nx=True, ex=600) and request_json("GET", "/pending"):
            client.delete("deploy:owner")


class LuaPruneStallsCacheLookup(NetworkScenario):
    """prune's Lua script occupies Redis for 2.5 s, so main's HGETALL exceeds its socket timeout."""
    kinds, error = WAIT, "Timeout reading"

    def run_prune(self) -> None:
        wait_slot(2)
        connect_redis().eval("local function get_time() local t = redis.call('TIME') return t[1] + t[2] / 1e6 end "
                             "local start = get_time() while get_time() < start + 2.5 do end", 0)

    def run_main(self) -> None:
        client = connect_redis(0.8)
        client.hset("arp:sw1", "10.0.0.1", "et1")
        wait_slot(4)
        client.hgetall("arp:sw1")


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


class RedisStatusOverwritten(FleetScenario):
    """dispatcher writes `queued` after the worker already wrote `done`, so main polls for `done` until its deadline."""
    kinds, error = "overwritten_write lost_update", "task is still not finished"
    control_slots = {"dispatcher": 0, "worker": 7, "main": 4}
    shell = {"worker": """wait_slot 1; task=$(call_redis blpop tasks 10 | tail -1); open_device
send_command clear counters; call_redis hset "task:$task" state done"""}

    def run_dispatcher(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.rpush("tasks", 55)
        call_api("PUT", "/audit/55", {"user": "noc"})
        wait_slot(4)
        client.hset("task:55", mapping={"state": "queued", "user": "noc"})

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(6)
        poll_until(lambda: client.hget("task:55", "state") == "done", 1.2, "task is still not finished")


class RedisLockHeldBySlowJob(FleetScenario):
    """backup holds the device's Redis lock during a slow command, so main's blocking acquire times out."""
    kinds, error, delays = "lock_wait", "Unable to acquire lock", {"copy": [3]}

    def run_backup(self) -> None:
        client = connect_redis()
        wait_slot(0)
        with client.lock("device:core2", timeout=60):
            Device().send_command("copy running-config archive")

    def configure_device(self, name: str) -> None:
        with connect_redis().lock(f"device:{name}", timeout=60, blocking_timeout=1):
            Device().send_command(f"set banner {name} authorized")

    def run_main(self) -> None:
        wait_slot(3)
        with ThreadPoolExecutor(3) as pool:
            list(pool.map(self.configure_device, ["core1", "core2", "core3"]))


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


class RedisLockPolling(Scenario):
    """upgrade holds the redis-py lock maintenance:pod4 for longer than main's blocking_timeout."""
    kinds, error = "lock_wait", "Unable to acquire"

    def run_upgrade(self) -> None:
        wait_slot(0)
        with connect_redis().lock("maintenance:pod4", timeout=30):
            wait_slot(9)

    def run_main(self) -> None:
        wait_slot(2)
        with connect_redis().lock("maintenance:pod4", timeout=30, blocking_timeout=0.8):
            Device().send_command("set mtu 9000")


class ExpiredRedisLease(Scenario):
    """main's lock lease:dns expires during its work and second takes it, so main's release fails."""
    kinds, error = "expired_lock", "no longer owned"

    def run_main(self) -> None:
        wait_slot(0)
        with connect_redis().lock("lease:dns", timeout=0.5):
            wait_slot(6)

    def run_second(self) -> None:
        wait_slot(4)
        with connect_redis().lock("lease:dns", timeout=10):
            wait_slot(8)


class RedisRetryOnTimeout(Scenario):
    """snapshot blocks Redis, main's INCRBY times out, and redis-py's retry applies it a second time."""
    kinds, error = "duplicate_retry", "over budget"

    def run_snapshot(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.execute_command("DEBUG", "SLEEP", 1.6)

    def run_main(self) -> None:
        client = connect_redis(0.9, retry_on_timeout=True)
        client.ping()
        wait_slot(1)
        client.incrby("spend", 60)
        wait_slot(9)
        require_condition(int(client.get("spend")) <= 100, "over budget")


class StolenReply(Scenario):
    """drainer pops the element of `results` that main waits for, so main's BLPOP times out."""
    kinds, error = "missed_message", "worker never answered"
    shell = {"worker": "wait_slot 3; call_redis rpush results finished"}

    def run_drainer(self) -> None:
        wait_slot(0)
        connect_redis().blpop("results", 5)

    def run_main(self) -> None:
        wait_slot(1)
        require_condition(connect_redis().blpop("results", 2), "worker never answered")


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


class RedisLockLeftByEarlyExit(FleetScenario):
    """precheck took the lock key and exited on its no-change path without deleting it, so main never acquires it."""
    kinds, error, documents = "lock_wait", "gave up after 5 attempts", {"ntp server": "192.0.2.1"}
    shell = {"precheck": """wait_slot 0; [[ $(call_redis set lock:edge4 $$ NX EX 600) == OK ]]; open_device
[[ $(send_command show ntp server) == 192.0.2.1 ]] && exit 0
send_command set ntp server 192.0.2.1; call_redis del lock:edge4""",
             "main": """wait_slot 5; for attempt in 1 2 3 4 5; do
  if [[ $(call_redis set lock:edge4 $$ NX EX 600) == OK ]]; then
    open_device; send_command set syslog host 192.0.2.5; call_redis del lock:edge4; exit
  fi; sleep 0.2
done; exit_with_error "gave up after $attempt attempts" """}


class RedisPublishBeforeSubscribe(FleetScenario):
    """upgrader published its completion before main subscribed, so main waits for a message that was already sent."""
    kinds, error, control_slots = "early_read timeout", "upgrade was never acknowledged", {"upgrader": 5}

    def run_upgrader(self) -> None:
        client = connect_redis()
        wait_slot(2)
        Device().send_command("install image 21.4")
        client.publish("events:edge2", "installed")

    def run_main(self) -> None:
        subscription = connect_redis().pubsub(ignore_subscribe_messages=True)
        wait_slot(4)
        subscription.subscribe("events:edge2")
        poll_until(lambda: subscription.get_message(timeout=0.3), 1.6, "upgrade was never acknowledged", 0)


class RedisReplyConsumed(FleetScenario):
    """dashboard pops the shared reply list and discards the reply that was meant for main, whose BLPOP times out."""
    kinds, error, control_slots = "write_conflict timeout", "cannot unpack", {"agent": 0}
    shell = {"agent": """request=$(call_redis blpop rpc:requests 10 | tail -1); open_device
call_redis rpush rpc:replies "${request%% *} $(send_command "${request#* }")" """}

    def run_dashboard(self) -> None:
        client = connect_redis()
        wait_slot(0)
        _, reply = client.blpop("rpc:replies", 5)
        if reply.startswith("dashboard"):
            print(reply)

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(3)
        client.rpush("rpc:requests", "job81 show system uptime")
        _, reply = client.blpop("rpc:replies", 1)
        print(reply)


class RedisSemaphoreLeak(FleetScenario):
    """collector's error path did not return the two tokens that it popped, so main's BLPOP for a token times out."""
    kinds, error = "lock_wait timeout", "no capacity to start the job"
    setup = 'redis-cli -p "$REDIS_PORT" rpush sessions:core1 t1 t2'
    documents = {"counters xe0": "17"}

    def run_collector(self) -> None:
        client, device = connect_redis(), Device()
        wait_slot(0)
        for port in ("xe0", "xe8", "xe9"):
            with contextlib.suppress(ValueError):
                token = client.lpop("sessions:core1")
                print(int(device.send_command(f"show counters {port}")))
                client.rpush("sessions:core1", token)

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(6)
        item = client.blpop("sessions:core1", 1)
        require_condition(item, "no capacity to start the job")
        client.rpush(*item)


class RedisWritesPaused(Scenario):
    """failover's CLIENT PAUSE suspends writes, so main's SADD times out."""
    kinds, error = "timeout lock_wait", "Timeout reading"
    shell = {"failover": "wait_slot 1; call_redis client pause 2500 write"}

    def run_main(self) -> None:
        client = connect_redis(0.7)
        wait_slot(4)
        client.sadd("drained", "web3")


class TimedOutDeleteTookEffect(Scenario):
    """pruner's DELETE times out and pruner keeps the snapshot in its index, but the deletion took effect."""
    kinds, error = "unknown_outcome half_applied", "restore point is unusable"
    documents = {"/snapshots/mon": {"gigabytes": 3}}
    delays = {"DELETE": [1.5]}
    redis_values = {"restore_point": "mon"}

    def run_pruner(self) -> None:
        wait_slot(0)
        try:
            call_api("DELETE", "/snapshots/mon", timeout=0.5)
            connect_redis().delete("restore_point")
        except requests.Timeout:
            print("kept")

    def run_main(self) -> None:
        wait_slot(8)
        if name := connect_redis().get("restore_point"):
            require_condition(call_api("GET", f"/snapshots/{name}").ok, "restore point is unusable")


class LockRemovedBySweeper(Scenario):
    """sweeper deletes main's lock, so rival takes it and changes the device while main still relies on the lock."""
    kinds, error = "broken_lock overwritten_write", "drift detected"
    shell = {"sweeper": "wait_slot 1; call_redis del mutex:core"}

    def set_banner(self, banner: str, slot: int) -> str:
        client, device = connect_redis(), Device()
        require_condition(client.set("mutex:core", banner, nx=True, ex=60), "busy")
        device.send_command(f"set banner {banner}")
        wait_slot(slot)
        current = device.send_command("show banner")
        client.delete("mutex:core")
        return current

    def run_rival(self) -> None:
        wait_slot(4)
        self.set_banner("green", 8)

    def run_main(self) -> None:
        require_condition(self.set_banner("blue", 6) == "blue", "drift detected")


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


class BarrierCounterLosesWorker(NetworkScenario):
    """east and west increment the barrier counter with GET and SET, one increment is lost, and main waits for 2."""
    kinds, error, control_slots = "lost_update", "rollout stalled", {"east": -1, "west": 5}
    redis_values = {"wave:finished": "0"}
    shell = {name: f"""wait_slot 1; count=$(call_redis get wave:finished); open_device; run_cli upgrade {name}
wait_slot {slot}; call_redis set wave:finished $((count + 1))""" for name, slot in (("east", 4), ("west", 5))}

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(7)
        poll_until(lambda: client.get("wave:finished") == "2", 2, "rollout stalled")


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


class SemaphoreTokensAllTaken(NetworkScenario):
    """Two image copies hold both tokens of the transfer semaphore, so main's BLPOP for a token times out."""
    kinds, error = "lock_wait timeout", "transfer was not started"
    setup = 'redis-cli -p "$REDIS_PORT" rpush transfer:tokens t1 t2'
    shell = {name: """wait_slot 1; token=$(call_redis lpop transfer:tokens); open_device; run_cli copy image
wait_slot 13; call_redis rpush transfer:tokens "$token" """ for name in ("copy_north", "copy_south")}

    def run_main(self) -> None:
        wait_slot(4)
        require_condition(connect_redis().blpop("transfer:tokens", 1), "transfer was not started")
        apply_commands("copy image")


class DeviceMutexHeldByBackup(NetworkScenario):
    """backup holds the redis-py lock of the device during a slow command, beyond main's blocking timeout."""
    kinds, error, delays = "lock_wait timeout", "Unable to acquire lock", {"archive": [3]}

    def run_backup(self) -> None:
        wait_slot(1)
        with connect_redis().lock("device:agg2", timeout=30):
            apply_commands("archive running-config")

    def run_main(self) -> None:
        client = connect_redis()
        wait_slot(4)
        with client.lock("device:agg1", timeout=30, blocking_timeout=1):
            apply_commands("set lag agg1 ae1")
            with client.lock("device:agg2", timeout=30, blocking_timeout=1):
                apply_commands("set lag agg2 ae1")


class EarlyExitLeaksMutex(NetworkScenario):
    """precheck exits early without deleting the lock key that it set, so main's attempts to set it all fail."""
    kinds, error = "lock_wait timeout", "gave up after 5 attempts"
    shell = {"precheck": """wait_slot 1; call_redis set deploy:mutex precheck NX EX 3600
call_api GET /pending-changes 2>/dev/null || exit 0; call_redis del deploy:mutex""",
             "main": """wait_slot 5; for attempt in {1..5}; do
[[ $(call_redis set deploy:mutex main NX EX 3600) == OK ]] && exit; sleep 0.2; done
exit_with_error 'gave up after 5 attempts'"""}
