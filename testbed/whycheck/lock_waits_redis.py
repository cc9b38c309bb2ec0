"""Waits for a lock or a resource: Redis."""
import contextlib
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import redis  # type: ignore[import]

from fleet import FleetScenario
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_redis, require_condition, wait_slot
from shared_steps import WAIT, poll_services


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


class RedisMaxClients(Scenario):
    """hoarder keeps the connections that maxclients allows, so main is rejected."""
    kinds, error = "lock_wait", "cache is down"
    server = 'exec redis-server --bind 127.0.0.1 --port "$SERVER_PORT" --maxclients 3 --save ""'

    def run_hoarder(self) -> None:
        wait_slot(0)
        clients = [redis.Redis("127.0.0.1", int(os.environ["SERVER_PORT"])) for _ in range(3)]
        for client in clients:
            client.ping()
        wait_slot(7)

    shell = {"main": 'wait_slot 3; [[ $(redis-cli -p "$SERVER_PORT" ping) == PONG ]] || '
                     'exit_with_error "cache is down"'}


class RedisPausedForAllClients(Scenario):
    """switchover's CLIENT PAUSE ALL delays main's GET. poller is delayed too."""
    kinds, error = "lock_wait timeout", "no primary"
    shell = {"switchover": "wait_slot 0; call_redis client pause 2200 all", "poller": "wait_slot 1; call_redis dbsize",
             "main": 'wait_slot 3; timeout 0.8 redis-cli -p "$REDIS_PORT" get primary || exit_with_error "no primary"'}


class TokenExpiresWhilePollingLock(Scenario):
    """main's token expires while it polls the Redis lock that batch holds."""
    kinds, error = "lock_wait", "change not authorized"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/login":
            state["expiry"] = time.monotonic() + 1
            return 200, {"token": "t1"}
        return (401, {"error": "token expired"}) if path == "/acl" and time.monotonic() > state["expiry"] else None

    def run_batch(self) -> None:
        with connect_redis().lock("acl", timeout=20):
            wait_slot(8)

    def run_main(self) -> None:
        wait_slot(1)
        call_api("POST", "/login", {})
        with connect_redis().lock("acl", timeout=20):
            require_condition(call_api("PUT", "/acl", [1]).ok, "change not authorized")


class BlockingPopHoldsRedisPool(Scenario):
    """A thread's BLPOP occupies the only connection of main's BlockingConnectionPool."""
    kinds, error, has_race = "lock_wait timeout", "No connection available", False

    def run_main(self) -> None:
        client = redis.Redis(connection_pool=redis.BlockingConnectionPool(
            max_connections=1, timeout=0.6, host="127.0.0.1", port=int(os.environ["REDIS_PORT"])))
        wait_slot(0)
        threading.Thread(target=client.blpop, args=("commands", 2)).start()
        time.sleep(0.2)
        client.get("mode")


class RedisLockPolledWithBackoff(Scenario):
    """discovery holds the lock and waits for the API. main's attempts use a new token each."""
    kinds, error, run_poller = "lock_wait", "site is locked", poll_services
    documents, delays = {"/walk": 1}, {"GET /walk": [2.5]}

    def run_discovery(self) -> None:
        wait_slot(0)
        with connect_redis().lock("site:ams", timeout=9):
            call_api("GET", "/walk")

    def run_main(self) -> None:
        wait_slot(2)
        for attempt in range(4):
            if connect_redis().set("site:ams", os.urandom(4).hex(), nx=True, ex=9):
                return
            time.sleep(0.05 * 2 ** attempt)
        raise SystemExit("site is locked")


class RedisLockOfCrashedWorker(Scenario):
    """The child of crasher took the lock with no expiry and was killed, so main's SETNX never succeeds."""
    kinds, error = "lock_wait", "still busy"

    def run_crasher(self) -> None:
        if not os.fork():
            connect_redis().setnx("busy:core1", 1)
            os.kill(os.getpid(), signal.SIGKILL)
        os.wait()

    shell = {"main": 'for slot in 1 2 3 4; do wait_slot $slot; [[ $(call_redis setnx '
                     'busy:core1 1) == 1 ]] && exit; done\n'
                     "exit_with_error 'still busy'"}


class TokenListEmptied(Scenario):
    """first and second hold both tokens of a semaphore that is a Redis list, so main's BLPOP expires."""
    kinds, error = "lock_wait missed_message early_read", "no session slot"
    setup = 'redis-cli -p "$REDIS_PORT" rpush slots a b'

    def run_first(self) -> None:
        client = connect_redis()
        token = client.blpop("slots")[1]
        wait_slot(9)
        client.rpush("slots", token)

    run_second = run_first

    def run_main(self) -> None:
        wait_slot(2)
        require_condition(connect_redis().blpop("slots", 1), "no session slot")


class RedisBusyError(Scenario):
    """scanner's Lua script exceeds the busy threshold, so Redis rejects main's GET with BUSY."""
    kinds, error = "lock_wait timeout", "BUSY"
    setup = 'redis-cli -p "$REDIS_PORT" config set lua-time-limit 100'

    def run_scanner(self) -> None:
        wait_slot(0)
        connect_redis().eval("local s = redis.call('TIME')[1] while redis.call('TIME')[1] - s < 3 do end", 0)

    def run_main(self) -> None:
        wait_slot(3)
        connect_redis().get("mode")
