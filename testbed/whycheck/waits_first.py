"""Waits of the first batch: locks that no request names, capacity limits, chains, and waits inside one script."""
import asyncio
import concurrent.futures
import fcntl
import os
import queue
import socket
import subprocess
import threading
import time
from typing import Any, Optional

import psycopg2
import pymysql  # type: ignore[import]
import redis  # type: ignore[import]
import requests  # type: ignore[import]

import daemons
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


def hold_transaction(database: Any, statement: str, start_slot: int, end_slot: int) -> None:
    wait_slot(start_slot)
    run_sql(database, statement)
    wait_slot(end_slot)
    database.commit()


class ParentDeleteWaitsForChildInsert(Scenario):
    """patcher's uncommitted cable refers to rack 9, so main's DELETE of the rack waits. labeler is a bystander."""
    kinds, error = "lock_wait", "decommission failed"
    postgres = ("CREATE TABLE racks(id int PRIMARY KEY); INSERT INTO racks VALUES (9), (10);"
                "CREATE TABLE cables(rack_id int REFERENCES racks, label text); CREATE TABLE tags(name text)")

    def run_patcher(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO cables(rack_id, label) VALUES (9, 'c1')", 0, 10)

    def run_labeler(self) -> None:
        hold_transaction(connect_postgres(False), "INSERT INTO tags VALUES ('blue')", 1, 11)

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 800")
        wait_slot(3)
        try:
            run_sql(database, "DELETE FROM racks WHERE id = 9")
        except psycopg2.Error:
            raise SystemExit("decommission failed")


class GlobalReadLockOfBackup(Scenario):
    """backup's FLUSH TABLES WITH READ LOCK blocks main's INSERT."""
    kinds, error, mysql = "lock_wait", "sample lost", "CREATE TABLE samples(v int)"

    def run_backup(self) -> None:
        database = connect_mysql()
        wait_slot(0)
        run_sql(database, "FLUSH TABLES samples WITH READ LOCK")
        wait_slot(8)
        run_sql(database, "UNLOCK TABLES")

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=0.7)
        wait_slot(2)
        try:
            run_sql(database, "INSERT INTO samples VALUES (4)")
        except pymysql.Error:
            raise SystemExit("sample lost")


class RowHolderWaitsForFileLock(Scenario):
    """main waits for sync's row lock, sync for the flock of archive, and archive for a slow GET /dump."""
    kinds, error = "lock_wait", "state not saved"
    postgres = "CREATE TABLE sites(id int PRIMARY KEY, state text); INSERT INTO sites VALUES (1, 'a')"
    documents, delays = {"/dump": []}, {"GET /dump": [3]}
    shell = {"archive": 'wait_slot 0; flock store.lock curl -s "$API/dump"'}

    def run_sync(self) -> None:
        database = connect_postgres(False)
        wait_slot(2)
        run_sql(database, "UPDATE sites SET state = 'b' WHERE id = 1")
        with open("store.lock", "w") as lock_file:
            fcntl.flock(lock_file, fcntl.LOCK_EX)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 800")
        wait_slot(4)
        try:
            run_sql(database, "UPDATE sites SET state = 'c' WHERE id = 1")
        except psycopg2.Error:
            raise SystemExit("state not saved")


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


class QuotaUsedByScraper(Scenario):
    """scraper uses up the API's quota, so main gets 429. checker made one request."""
    kinds, error, documents = "lock_wait", "no inventory", {"/hosts": [], "/ping": 1}
    shell = {"scraper": 'wait_slot 0; curl -s "$API/hosts?page=[1-12]"', "checker": 'wait_slot 1; curl -s "$API/ping"'}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        state["count"] = state.get("count", 0) + 1
        return (429, {"error": "slow down"}) if state["count"] > 14 else (200, [])

    def run_main(self) -> None:
        wait_slot(4)
        require_condition(call_api("GET", "/hosts").ok, "no inventory")


class ListenBacklogFull(Scenario):
    """The server accepts nobody and its backlog is full, so main's connect times out."""
    kinds, error, has_race = "timeout", "collector unreachable", False
    server = ('exec python3 -c "import socket, time; a = (\'127.0.0.1\', $SERVER_PORT); s = '
              'socket.create_server(a, backlog=0)\n'
              'c = socket.create_connection(a); time.sleep(99)"')

    def run_main(self) -> None:
        wait_slot(0)
        try:
            socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"])), 0.8)
        except OSError:
            raise SystemExit("collector unreachable")


class SSHBannerNeverComes(Scenario):
    """The server accepts and sends no banner, so ssh's ConnectTimeout expires."""
    kinds, error, has_race = "timeout", "login failed", False
    server = 'exec socat -u "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork" OPEN:/dev/null'
    shell = {"main": 'wait_slot 0; ssh -F /dev/null -o ConnectTimeout=1 -p "$SERVER_PORT" 127.0.0.1 true 2>/dev/null '
                     '|| exit_with_error "login failed"'}


class DownloadStallsHalfway(Scenario):
    """nginx sends the start of the image and then throttles it, so main's read times out."""
    kinds, error, has_race = "timeout", "image incomplete", False
    setup = "head -c 90000 /dev/zero >os.bin"
    server = daemons.format_nginx_server("", "limit_rate_after 20k; limit_rate 1;")

    def run_main(self) -> None:
        wait_slot(0)
        try:
            requests.get(daemons.get_server_url("/os.bin"), timeout=0.6)
        except requests.RequestException:
            raise SystemExit("image incomplete")


class DaemonKeepsPipeOpen(Scenario):
    """The child's background process inherits the pipe, so main's subprocess.run never sees its end."""
    kinds, error, has_race = "timeout", "agent did not start", False

    def run_main(self) -> None:
        wait_slot(0)
        try:
            subprocess.run("sleep 3 & echo started", shell=True, stdout=subprocess.PIPE, timeout=1)
        except subprocess.TimeoutExpired:
            raise SystemExit("agent did not start")


class WatchdogEndsDeviceWait(Scenario):
    """backup's `copy flash` occupies the device, and main's watchdog thread exits while main waits."""
    kinds, error, is_serial, delays = "timeout", "stuck", True, {"copy": [3]}

    def run_backup(self) -> None:
        wait_slot(0)
        Device().send_command("copy flash tftp")

    def run_main(self) -> None:
        wait_slot(2)
        threading.Timer(1, lambda: (os.write(2, b"stuck\n"), os._exit(3))).start()
        Device().send_command("show vlans")


class FutureWaitsForLockedRow(Scenario):
    """main's future times out because its worker thread waits for editor's row lock."""
    kinds, error = "lock_wait", "batch incomplete"
    mysql = "CREATE TABLE ports(id int PRIMARY KEY, up int); INSERT INTO ports VALUES (1, 0), (2, 0)"

    def run_editor(self) -> None:
        hold_transaction(connect_mysql(False), "UPDATE ports SET up = 2 WHERE id = 2", 0, 10)

    def run_main(self) -> None:
        executor = concurrent.futures.ThreadPoolExecutor(2)
        wait_slot(2)
        futures = [executor.submit(run_sql, connect_mysql(), f"UPDATE ports SET up = 1 WHERE id = {n}") for n in (1, 2)]
        require_condition(not concurrent.futures.wait(futures, 0.8).not_done, "batch incomplete")


class ThreadsTakeLocksInOppositeOrder(Scenario):
    """Two threads of main deadlock on two threading.Locks, and timeout(1) ends the process."""
    kinds, error, has_race = "deadlock", "poller hung", False
    files = {"poll.py": "import threading, time\nfirst, second = threading.Lock(), threading.Lock()\n"
                        "def take_both(a, b):\n    with a:\n        time.sleep(0.1)\n        b.acquire()\n"
                        "threading.Thread(target=take_both, args=(first, second)).start()\ntake_both(second, first)\n"}
    shell = {"main": "wait_slot 0; timeout 1.5 python3 poll.py || exit_with_error 'poller hung'"}


class ProducerDelayedByLock(Scenario):
    """main's BLPOP expires because builder pushes only after its wait for cleaner's flock."""
    kinds, error = "early_read lock_wait", "no artifact"
    shell = {"cleaner": "wait_slot 0; flock cache.lock sleep 2.5",
             "builder": "wait_slot 2; flock cache.lock true; call_redis rpush artifacts a1"}

    def run_main(self) -> None:
        wait_slot(3)
        require_condition(connect_redis().blpop("artifacts", 1), "no artifact")


class PortStillBoundByOldInstance(Scenario):
    """old still listens on the port, so main's bind fails."""
    kinds, error = "write_conflict lock_wait", "exporter did not start"

    def run_old(self) -> None:
        with socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"]))):
            wait_slot(6)

    def run_main(self) -> None:
        wait_slot(2)
        try:
            socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"])))
        except OSError:
            raise SystemExit("exporter did not start")


class PidFileOfKilledJob(Scenario):
    """The worker of nightly was killed and left job.pid, so main waits for its removal in vain."""
    kinds, error = "lock_wait", "previous job still runs"
    shell = {"nightly": "wait_slot 0; timeout -s KILL 0.3 bash -c 'echo $$ >job.pid; sleep 5; rm job.pid' || true",
             "main": "for slot in 3 4 5 6 7; do wait_slot $slot; [[ -e job.pid ]] || exit 0; done\n"
                     "exit_with_error 'previous job still runs'"}


class DeadlineSpentOnFlock(Scenario):
    """main waits for indexer's flock for most of its deadline, and timeout(1) ends it in its later short work."""
    kinds, error = "lock_wait", "job overran"
    shell = {"indexer": "wait_slot 0; flock db.lock sleep 2.3",
             "main": "wait_slot 2; timeout 2.1 bash -c 'flock db.lock true; sleep 0.6' || "
                     "exit_with_error 'job overran'"}


class LeaseExpiresDuringRowWait(Scenario):
    """main's Redis lease expires while it waits for auditor's row lock, so its release fails."""
    kinds, error = "lock_wait", "no longer owned"
    postgres = "CREATE TABLE zones(id int PRIMARY KEY, serial int); INSERT INTO zones VALUES (1, 0)"

    def run_auditor(self) -> None:
        hold_transaction(connect_postgres(False), "SELECT * FROM zones FOR SHARE", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(2)
        with connect_redis().lock("zone:1", timeout=1):
            run_sql(database, "UPDATE zones SET serial = 1 WHERE id = 1")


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


class ReloadAsksForConfirmation(Scenario):
    """The device asks a question that main's expect script does not answer."""
    kinds, error, has_race = "timeout", "no prompt", False
    files = {"reload.exp": 'set timeout 1\nspawn nc 127.0.0.1 $env(DEVICE_PORT)\nsend "reload\\n"\n'
                           'expect "edge#" {exit 0} timeout {exit 1}\n'}
    shell = {"main": "wait_slot 0; expect reload.exp || exit_with_error 'no prompt'"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "Proceed with reload? [confirm]"


class AsyncGatherStuckOnOneHost(Scenario):
    """One of main's concurrent requests, `show bgp`, gets no reply. The others do."""
    kinds, error, has_race, delays = "timeout", "sweep failed", False, {"show bgp": [4]}

    async def send_command(self, command: bytes) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", int(os.environ["DEVICE_PORT"]))
        writer.write(command + b"\n")
        await reader.readline()

    async def sweep_device(self) -> None:
        await asyncio.wait_for(asyncio.gather(*map(self.send_command, (b"set a 1", b"show bgp", b"set b 2"))), 1)

    def run_main(self) -> None:
        wait_slot(0)
        try:
            asyncio.run(self.sweep_device())
        except asyncio.TimeoutError:
            raise SystemExit("sweep failed")


class RecordedServerBusyWithOtherClient(Scenario):
    """The recorded single-threaded broker serves bulk's request, for which it waits on the API, while main waits."""
    kinds, error, documents, delays = "timeout lock_wait", "broker is silent", {"/big": 1}, {"GET /big": [2.5]}

    def run_broker(self) -> None:
        with socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"]))) as listener:
            with listener.accept()[0] as connection:
                call_api("GET", connection.recv(99).decode().split()[1])
                connection.sendall(b"done\n")

    def call_broker(self, slot: int, request: bytes, timeout: float) -> None:
        wait_slot(slot)
        connection = socket.create_connection(("127.0.0.1", int(os.environ["SERVER_PORT"])), timeout)
        connection.sendall(request)
        connection.recv(99)

    def run_bulk(self) -> None:
        self.call_broker(1, b"fetch /big\n", 9)

    def run_main(self) -> None:
        try:
            self.call_broker(3, b"fetch /small\n", 0.8)
        except OSError:
            raise SystemExit("broker is silent")


class FifoHasNoWriter(Scenario):
    """feeder opens the FIFO only after timeout(1) has ended main's cat."""
    kinds, error, setup = "early_read timeout", "no events", "mkfifo events"
    shell = {"feeder": "wait_slot 8; echo up 1<>events",
             "main": "wait_slot 0; timeout 1 cat events || exit_with_error 'no events'"}


class QueueConsumerStarvedBySlowThread(Scenario):
    """main's queue.get expires because its producer thread waits for a slow GET /metrics."""
    kinds, error, has_race = "timeout lock_wait", "Empty", False
    documents, delays = {"/metrics": 1}, {"GET /metrics": [3]}

    def run_main(self) -> None:
        results: queue.Queue[Any] = queue.Queue()
        wait_slot(0)
        threading.Thread(target=lambda: results.put(call_api("GET", "/metrics")), daemon=True).start()
        time.sleep(0.1)
        results.get(timeout=1)


class ExclusiveConfigurationMode(Scenario):
    """engineer is in `configure exclusive`, so main's `set` is rejected. viewer only reads."""
    kinds, error = "lock_wait", "push failed"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] in ("configure", "exit"):
            state["owned"] = words[0] == "configure"
        is_refused = words[0] == "set" and state.get("owned")
        return "error: configuration database locked by another user" if is_refused else None

    def run_engineer(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("configure exclusive")
        wait_slot(7)
        device.send_command("exit")

    def run_viewer(self) -> None:
        device = Device()
        wait_slot(1)
        device.send_command("show version")
        wait_slot(7)

    def run_main(self) -> None:
        wait_slot(3)
        require_condition(Device().send_command("set ntp 192.0.2.1") == "ok", "push failed")
