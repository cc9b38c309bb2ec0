"""The fourth set: timeouts that another client causes."""
import contextlib
import json
import os
import sqlite3
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import pymysql  # type: ignore[import]
import redis  # type: ignore[import]
import requests  # type: ignore[import]

from fleet import (FleetScenario, connect_etcd, define_django_model, get_etcd_key, get_json, open_orm_session,
                   poll_until)
from scenario import (Device, call_api, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql,
                      wait_slot)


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


class PgUnrecordedOperatorLock(FleetScenario):
    """An unrecorded psql session updated the row of circuit 7 and stays uncommitted, so main's UPDATE times out."""
    kinds, error, unrecorded = "lock_wait timeout", "turn-up did not complete", ("operator",)
    postgres = "CREATE TABLE circuits(id int PRIMARY KEY, state text, note text); INSERT INTO circuits VALUES (7), (8)"
    shell = {"operator": """wait_slot 0; { echo "BEGIN; UPDATE circuits SET note = 'x' WHERE id = 7;"; wait_slot 13
echo 'ROLLBACK;'; } | psql""",
             "main": """export PGOPTIONS='-c statement_timeout=1000'; wait_slot 3
for id in 8 7; do query_postgres "UPDATE circuits SET state = 'active' WHERE id = $id" 2>>errors.log ||
  exit_with_error 'turn-up did not complete'; done"""}


class MariaInsertSelect(FleetScenario):
    """archiver's uncommitted INSERT ... SELECT holds shared locks on the rows of `ports`, so main's UPDATE waits."""
    kinds, error = "lock_wait", "Lock wait timeout"
    mysql = ("CREATE TABLE ports(id int PRIMARY KEY, vlan int); INSERT INTO ports VALUES (1, 10), (2, 10), (3, 20);"
             "CREATE TABLE port_history(id int, vlan int)")
    delays = {"PUT /archive": [3]}

    def run_archiver(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        run_sql(database, "INSERT INTO port_history SELECT id, vlan FROM ports")
        call_api("PUT", "/archive/ports", run_sql(database, "SELECT * FROM port_history"))
        database.commit()

    def run_main(self) -> None:
        database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        wait_slot(3)
        Device().send_command("set vlan ge2 30")
        run_sql(database, "UPDATE ports SET vlan = %s WHERE id = %s", 30, 2)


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


class MariaUnindexedUpdate(FleetScenario):
    """retag's UPDATE on a column with no index locks every row of `devices`, and main's row of another site too."""
    kinds, error = "lock_wait", "inventory is not responding"
    mysql = ("CREATE TABLE devices(id int PRIMARY KEY, site char(3), owner char(9), version char(9));"
             "INSERT INTO devices VALUES (1, 'ams', '', ''), (2, 'fra', '', ''), (3, 'ams', '', '')")
    shell = {"retag": """wait_slot 0; { echo "BEGIN; UPDATE devices SET owner = 'noc' WHERE site = 'ams';"
wait_slot 18; echo 'COMMIT;'; } | mariadb "$PGDATABASE" """}

    def run_main(self) -> None:
        import MySQLdb  # type: ignore[import]
        database = MySQLdb.connect(host="127.0.0.1", port=int(os.environ["MYSQL_TCP_PORT"]), user="root",
                                   db=os.environ["PGDATABASE"], init_command="SET innodb_lock_wait_timeout = 1")
        wait_slot(3)
        for _ in range(2):
            try:
                database.cursor().execute("UPDATE devices SET version = %s WHERE id = %s", ("21.4", 2))
                return database.commit()
            except MySQLdb.OperationalError:
                database.rollback()
        raise RuntimeError("inventory is not responding")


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


class MariaGapLock(FleetScenario):
    """planner's SELECT FOR UPDATE of an empty range of VLAN ids holds a gap lock, so main's INSERT into it waits."""
    kinds, error = "lock_wait", "service was not provisioned"
    mysql = "CREATE TABLE vlans(vid int PRIMARY KEY, name char(9)); INSERT INTO vlans VALUES (100, 'a'), (200, 'b')"

    def run_planner(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "SELECT vid FROM vlans WHERE vid BETWEEN 110 AND 119 FOR UPDATE")
        wait_slot(13)
        run_sql(database, "INSERT INTO vlans VALUES (110, 'lab')")
        database.commit()

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=1)
        wait_slot(4)
        try:
            for vid in (250, 150):
                run_sql(database, "INSERT INTO vlans VALUES (%s, 'customer')", vid)
        except pymysql.Error as error:
            raise SystemExit(f"service was not provisioned ({error.args[0]})")


class EtcdLeaseLock(FleetScenario):
    """rebalancer holds the etcd key with a lease during a slow device command, so main's transactions never win it."""
    kinds, error, etcd_values = "lock_wait", "change window missed", {"pods/1/owner": "noc"}
    delays = {"rebalance": [3]}

    def acquire_lock(self, client: Any, owner: str) -> Any:
        key, lease = get_etcd_key("locks/pod1"), client.lease(30)
        is_acquired, _ = client.transaction([client.transactions.create(key) == 0],
                                            [client.transactions.put(key, owner, lease)], [])
        return lease if is_acquired else lease.revoke()

    def run_rebalancer(self) -> None:
        client = connect_etcd()
        wait_slot(1)
        lease = self.acquire_lock(client, "rebalancer")
        Device().send_command("rebalance ecmp")
        lease.revoke()

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(4)
        poll_until(lambda: self.acquire_lock(client, "main"), 1, "change window missed", 0.3).revoke()


class DjangoRowBlockedByBulkUpdate(FleetScenario):
    """importer, in another run, updated all rows of a site in an open transaction; main's select_for_update waits."""
    kinds, error, other_run = "lock_wait", "statement timeout", ("importer",)
    postgres = ("CREATE TABLE device(id serial PRIMARY KEY, site text, status text, tenant text);"
                "INSERT INTO device(site, status) VALUES ('ams', 'active'), ('ams', 'active'), ('fra', 'active')")

    def run_importer(self) -> None:
        model = define_django_model("device", ["site", "tenant"])
        from django.db import transaction
        wait_slot(1)
        with transaction.atomic():
            for site, slot in (("ams", 13), ("fra", 14)):
                model.objects.filter(site=site).update(tenant="retail")
                wait_slot(slot)

    def run_main(self) -> None:
        model = define_django_model("device", ["site", "status"], "-c statement_timeout=900")
        from django.db import transaction
        wait_slot(5)
        with transaction.atomic():
            device = model.objects.select_for_update().get(pk=2)
            device.status = "offline"
            device.save()


class SqliteReaderBlocksCommit(FleetScenario):
    """report keeps a SELECT cursor open while it queries devices, and its shared lock blocks main's COMMIT."""
    kinds, error, delays = "lock_wait", "database is locked", {"ping": [1, 1, 1]}
    setup = ("sqlite3 hosts.db \"CREATE TABLE hosts(name, seen);"
             "INSERT INTO hosts VALUES ('a', 0), ('b', 0), ('c', 0), ('d', 0), ('e', 0)\"")

    def run_report(self) -> None:
        device = Device()
        wait_slot(0)
        for name, in sqlite3.connect("hosts.db").execute("SELECT name FROM hosts"):
            print(name, device.send_command(f"ping {name}"))

    def run_main(self) -> None:
        wait_slot(3)
        with sqlite3.connect("hosts.db", timeout=0.8) as database:
            database.execute("INSERT INTO hosts VALUES (?, ?)", ("f", 1))


class PgViewRefresh(FleetScenario):
    """refresher's slow REFRESH MATERIALIZED VIEW holds an exclusive lock, so main's SELECT of the view times out."""
    kinds, error = "lock_wait", "path computation timed out"
    postgres = ("CREATE TABLE links(a text, z text); INSERT INTO links VALUES ('p1', 'p2');"
                "CREATE TABLE cost(seconds float); INSERT INTO cost VALUES (0); CREATE MATERIALIZED VIEW topology AS "
                "SELECT a, z, pg_sleep(seconds)::text FROM links, cost; UPDATE cost SET seconds = 3")
    shell = {"refresher": "wait_slot 0; query_postgres 'REFRESH MATERIALIZED VIEW topology'"}

    def run_main(self) -> None:
        import asyncio
        import asyncpg

        async def compute_path() -> None:
            database = await asyncpg.connect()
            await database.fetch("SELECT * FROM links")
            wait_slot(4)
            try:
                await asyncio.wait_for(database.fetch("SELECT z FROM topology WHERE a = $1", "p1"), 1)
            except asyncio.TimeoutError:
                raise RuntimeError("path computation timed out") from None
        asyncio.run(compute_path())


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


class PgRowLockDuringDeviceCall(FleetScenario):
    """deployer flushed an update of interface 1 and waits for a slow device before it commits; main's flush waits."""
    kinds, error, delays = "lock_wait", "1 of 3 updates failed", {"commit": [3]}
    postgres = ("CREATE TABLE interfaces(id int PRIMARY KEY, mtu int, description text);"
                "INSERT INTO interfaces VALUES (1, 1500), (2, 1500), (3, 1500)")

    def run_deployer(self) -> None:
        session, model = open_orm_session("interfaces")
        wait_slot(1)
        session.get(model, 1).mtu = 9000
        session.flush()
        Device().send_command("commit")
        session.commit()

    def run_main(self) -> None:
        session, model = open_orm_session("interfaces", connect_args={"options": "-c lock_timeout=800"})
        failure_count = 0
        wait_slot(4)
        for interface_id in (2, 1, 3):
            try:
                session.get(model, interface_id).description = "audited"
                session.commit()
            except Exception:
                session.rollback()
                failure_count += 1
        require_condition(not failure_count, f"{failure_count} of 3 updates failed")


class DeviceRebootedByOther(FleetScenario):
    """patcher reloads the device in the middle of main's change, and the device does not answer main's next command."""
    kinds, error = "timeout", "timed out"
    shell = {"patcher": "open_device; send_command show system uptime; wait_slot 3; send_command reload"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "reload":
            state["boot_time"] = time.monotonic() + 3
        elif (remaining := state.get("boot_time", 0) - time.monotonic()) > 0:
            time.sleep(remaining)
            raise ConnectionError
        return None

    def run_main(self) -> None:
        device = Device(1)
        for slot, command in ((0, "set vrf blue 65000:7"), (1, "set vrf-member xe1 blue"), (6, "set address xe1 v4")):
            wait_slot(slot)
            device.send_command(command)


class RestSingleWorkerExport(FleetScenario):
    """exporter's slow request occupies the API's only worker, so both attempts of main's lookup time out."""
    kinds, error, is_serial = "timeout lock_wait", "could not look up the device", True
    documents, delays = {"/devices/12": {"name": "edge12"}}, {"GET /export": [3]}
    shell = {"exporter": 'wait_slot 2; curl -s -o export.json "$API/export?limit=0"',
             "main": """wait_slot 4; curl -sf -m 0.4 --retry 1 --retry-delay 1 "$API/devices/12" | jq -e .name ||
exit_with_error 'could not look up the device'"""}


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


class RestWaitsForDatabaseLock(FleetScenario):
    """fixup locks the row of prefix 5 directly in PostgreSQL, and the API's UPDATE for main's PATCH waits for it."""
    kinds, error = "lock_wait timeout", "Read timed out"
    postgres = "CREATE TABLE prefixes(id int PRIMARY KEY, role text); INSERT INTO prefixes VALUES (5, 'p2p')"
    files = {"api.py": """import flask, os, psycopg2
app = flask.Flask("api")
@app.patch("/prefixes/<int:prefix_id>")
def update_prefix(prefix_id):
    with psycopg2.connect("") as database:
        database.cursor().execute("UPDATE prefixes SET role = %s WHERE id = %s",
                                  (flask.request.json["role"], prefix_id))
    return {"id": prefix_id}
app.run("127.0.0.1", int(os.environ["SERVER_PORT"]))
"""}
    server = "exec /usr/bin/python3 api.py"

    def run_fixup(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(0)
            run_sql(database, "UPDATE prefixes SET role = upper(role) WHERE id = 5")
            wait_slot(12)

    def run_main(self) -> None:
        wait_slot(4)
        requests.patch(f"http://127.0.0.1:{os.environ['SERVER_PORT']}/prefixes/5", json={"role": "loopback"},
                       timeout=1).raise_for_status()


class DeviceExclusiveConfigure(FleetScenario):
    """qos stays in `configure exclusive` while it waits for approval, so main cannot enter it before its deadline."""
    kinds, error, documents = "lock_wait", "failed to enter configuration mode", {"/approvals/9": {"ok": 1}}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "configure":
            if state.setdefault("session", threading.get_ident()) != threading.get_ident():
                return "error: configuration database locked"
            return "[edit]"
        if words[0] == "exit":
            state.pop("session", None)
        return None

    def run_qos(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("configure exclusive")
        device.send_command("set scheduler voice 20")
        wait_slot(12)
        get_json("/approvals/9")
        device.send_command("commit")
        device.send_command("exit")

    def run_main(self) -> None:
        device = Device()
        wait_slot(3)
        poll_until(lambda: "[edit]" in device.send_command("configure exclusive"), 1,
                   "failed to enter configuration mode", 0.3)
        device.send_command("exit")


class RestRateLimitShared(FleetScenario):
    """crawler's threads use up the request quota of the shared token, so main gets 429 until its retries end."""
    kinds, error = "lock_wait timeout", "sync did not finish in time"

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if not path.startswith("/v1/"):
            return None
        state["request_count"] = state.get("request_count", 0) + 1
        return (429, {"error": "quota exceeded"}) if state["request_count"] > 12 else (200, {"status": "online"})

    def run_crawler(self) -> None:
        wait_slot(2)
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda index: call_api("GET", f"/v1/clients/{index}"), range(11)))

    def run_main(self) -> None:
        session = requests.Session()
        retry = requests.adapters.Retry(3, status_forcelist=[429], backoff_factor=0.2)
        session.mount("http://", requests.adapters.HTTPAdapter(max_retries=retry))
        try:
            for slot in (0, 5):
                wait_slot(slot)
                session.get(f"{os.environ['API']}/v1/switches/{slot}", timeout=5)
        except requests.RequestException:
            raise SystemExit("sync did not finish in time")


class DeviceBusyWithTechSupport(FleetScenario):
    """support's `show tech-support` occupies the device's command processor, so main's Ruby client times out."""
    kinds, error, is_serial = "timeout lock_wait", "Net::ReadTimeout", True
    documents, delays = {"bgp summary": "4 established"}, {"show tech-support": [2.8]}
    files = {"health.rb": """require 'net/telnet'
session = Net::Telnet.new('Host' => '127.0.0.1', 'Port' => ENV['DEVICE_PORT'].to_i, 'Timeout' => 0.8,
                          'Prompt' => /\\n/, 'Telnetmode' => false)
puts session.cmd('show bgp summary')
"""}
    shell = {"support": 'wait_slot 2; echo "show tech-support" | nc -N 127.0.0.1 "$DEVICE_PORT" >bundle.txt',
             "main": "wait_slot 4; ruby health.rb"}


class DeviceHostnameChangesPrompt(FleetScenario):
    """renamer changes the device's hostname, so the prompt that main's expect script waits for no longer appears."""
    kinds, error, documents = "timeout write_conflict", "pattern not detected", {"hostname": "sw-old"}
    files = {"push.exp": """set timeout 1
spawn nc 127.0.0.1 $env(DEVICE_PORT)
send "terminal length 0\\n"
expect -re {(sw-\\w+#)}
set prompt $expect_out(1,string)
foreach command {"set logging level info" "write memory"} {
    send "$command\\n"
    expect -exact $prompt {} timeout { puts stderr "pattern not detected"; exit 1 }
    after 1500
}
"""}
    shell = {"renamer": "open_device; wait_slot 4; send_command set hostname sw-new",
             "main": "wait_slot 0; expect push.exp"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["set", "hostname"]:
            state["hostname"] = words[2]
        return state["hostname"] + "#"
