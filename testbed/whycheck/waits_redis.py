"""Waits for locks, capacity and other waiters, with Redis."""
import fcntl
import os
import signal
import threading
import time
from typing import Any, Optional

import psycopg2
import redis  # type: ignore[import]

from fixtures import poll_services
from scenario import Device, Scenario, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot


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


class BarrierMissesOneMember(Scenario):
    """main polls a counter for three members. laggard arrives late, because it waits for holder's flock."""
    kinds, error = "early_read", "quorum not reached"
    shell = {"holder": "wait_slot 0; flock prep.lock sleep 2.4", "prompt": "wait_slot 1; call_redis incr ready",
             "laggard": "wait_slot 1; flock prep.lock true; call_redis incr ready",
             "main": 'call_redis incr ready; for slot in 2 3 4 5 6; do wait_slot $slot\n'
                     '[[ $(call_redis get ready) == 3 ]] && exit; done; exit_with_error "quorum not reached"'}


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


class RedisAndPostgresLocksInverted(Scenario):
    """main holds a Redis lock and waits for a row. rival holds the row and polls the Redis lock."""
    kinds, error = "deadlock", "allocation failed"
    postgres = "CREATE TABLE pools(id int PRIMARY KEY, used int); INSERT INTO pools VALUES (1, 0)"

    def run_rival(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "UPDATE pools SET used = 1 WHERE id = 1")
        wait_slot(2)
        with connect_redis().lock("ipam", timeout=20):
            database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 1200")
        wait_slot(1)
        try:
            with connect_redis().lock("ipam", timeout=20):
                wait_slot(3)
                run_sql(database, "UPDATE pools SET used = 2 WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("allocation failed")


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


class ProducerDelayedByLock(Scenario):
    """main's BLPOP expires because builder pushes only after its wait for cleaner's flock."""
    kinds, error = "early_read lock_wait", "no artifact"
    shell = {"cleaner": "wait_slot 0; flock cache.lock sleep 2.5",
             "builder": "wait_slot 2; flock cache.lock true; call_redis rpush artifacts a1"}

    def run_main(self) -> None:
        wait_slot(3)
        require_condition(connect_redis().blpop("artifacts", 1), "no artifact")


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


class RedisPausedForAllClients(Scenario):
    """switchover's CLIENT PAUSE ALL delays main's GET. poller is delayed too."""
    kinds, error = "lock_wait timeout", "no primary"
    shell = {"switchover": "wait_slot 0; call_redis client pause 2200 all", "poller": "wait_slot 1; call_redis dbsize",
             "main": 'wait_slot 3; timeout 0.8 redis-cli -p "$REDIS_PORT" get primary || exit_with_error "no primary"'}


class StreamEntryAddedLate(Scenario):
    """parser adds to the stream after main's XREAD BLOCK has expired."""
    kinds, error = "early_read timeout", "no traps"
    shell = {"parser": "wait_slot 8; call_redis xadd traps '*' oid 1"}

    def run_main(self) -> None:
        wait_slot(1)
        require_condition(connect_redis().xread({"traps": "$"}, block=900), "no traps")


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


class RedisLockOfUnrecordedHolder(Scenario):
    """The lock key existed before the run."""
    kinds, error, has_race, run_poller = "timeout lock_wait", "Unable to acquire", False, poll_services
    redis_values = {"site:fra": "x"}

    def run_main(self) -> None:
        wait_slot(2)
        with connect_redis().lock("site:fra", blocking_timeout=0.8):
            pass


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
