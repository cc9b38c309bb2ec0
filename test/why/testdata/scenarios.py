"""Failures with known causes. Usage: scenarios.py --list | scenarios.py SCENARIO ROLE

The roles a, b and c are recorded scripts, and a fails. The role setup runs before them and is not recorded.
The role bystander is a script of another run, which overlaps them.
step(N) waits until step N - 1 has ended, which fixes the order without any message between the scripts.
Each scenario starts with a harmless lost update, and a reads its result last where that is possible. No message names a key.
"""

import contextlib
import fcntl
import functools
import json
import os
import queue
import signal
import socket
import subprocess
import sys
import threading
import time

SCENARIOS = {}
NAME, ROLE = (sys.argv + [""])[1:3]
A, B, SETUP = ROLE == "a", ROLE == "b", ROLE == "setup"
NOISE_STEP_COUNT = 4
# Where a step blocks. They are indexes of WAIT_FUNCTIONS in services.py.
AT_REDIS, AT_POSTGRESQL, AT_DEVICE = 1, 2, 3
local = threading.local()


def scenario(kinds, *words, roles="ab", quick=False, confidence="confirmed|consistent", other_run=False, suspect=""):
    """kinds and confidence are regular expressions. The cause's description must contain the words."""
    def register(function):
        SCENARIOS[function.__name__] = (function, dict(
            name=function.__name__, kinds=kinds, words=words, roles=roles, quick=quick, confidence=confidence, other_run=other_run, suspect=suspect))
    return register


def step(number, blocks_at=0):
    if not hasattr(local, "sequencer"):
        local.sequencer = socket.create_connection(("127.0.0.1", int(os.environ["SEQUENCER_PORT"])))
    local.sequencer.sendall(b"%d %d %d\n" % (list(SCENARIOS).index(NAME), number + NOISE_STEP_COUNT, blocks_at))
    local.sequencer.recv(2)


def end_step():
    local.sequencer.close()
    del local.sequencer


def connect_redis(**options):
    import redis
    host, port = os.environ["REDIS"].split(":")
    return redis.Redis(host, int(port), decode_responses=True, **options)


get_redis = functools.cache(connect_redis)


@functools.cache
def get_cursor():
    import psycopg2
    connection = psycopg2.connect(os.environ["POSTGRES_URL"], options=f"-c search_path={NAME}")
    connection.autocommit = True
    if SETUP:
        connection.cursor().execute(f"create schema {NAME}")
    return connection.cursor()


def run_sql(statement, *parameters):
    cursor = get_cursor()
    cursor.execute(statement, parameters)
    return cursor.fetchall() if cursor.description else cursor.rowcount


def call_api(method, path, **options):
    import requests
    return requests.request(method, f"http://127.0.0.1:{os.environ['API_PORT']}/{NAME}/{path}", **options)


@functools.cache
def get_device():
    return socket.create_connection(("127.0.0.1", int(os.environ["DEVICE_PORT"])), timeout=30)


def send_command(line):
    get_device().sendall(line.encode() + b"\n")
    return get_device().recv(4096).decode().strip()


def get_key(name):
    return f"{NAME}:{name}"


def get_path(name):
    return os.path.join(os.environ["WORK_DIRECTORY"], f"{NAME}-{name}")


def read_file(name):
    with open(get_path(name)) as file:
        return file.read()


def write_file(name, content):
    with open(get_path(name), "w") as file:
        file.write(content)


def check(condition):
    """Fails a after it has read the harmless key."""
    if A:
        print("runs so far:", get_redis().get(get_key("runs")))
        if not condition:
            sys.exit("verification failed")


@contextlib.contextmanager
def hide_errors():
    try:
        yield
    except Exception:
        sys.exit("the change failed")


def race_on(read, write):
    """a reads, b reads and writes, a writes. Steps 0 to 2."""
    step(0 if A else 1)
    value = read()
    if A:
        step(2)
    write(value)


# Races in Redis.

@scenario("lost_update", "quota", "b's", quick=True, confidence="confirmed")
def redis_counter():
    key = get_key("quota")
    if SETUP:
        return get_redis().set(key, 100)
    race_on(lambda: int(get_redis().get(key)), lambda value: get_redis().set(key, value - (30 if A else 25)))
    check(get_redis().get(key) == "45")


@scenario("lost_update", "members", "b's", confidence="confirmed")
def redis_text_list():
    key = get_key("members")
    if not SETUP:
        race_on(lambda: get_redis().get(key) or "", lambda value: get_redis().set(key, value + f"host-{ROLE},"))
        check(get_redis().get(key).count(",") == 2)


@scenario("lost_update", "ports", "b's")
def redis_hash_field():
    key = get_key("ports")
    if not SETUP:
        race_on(lambda: get_redis().hgetall(key), lambda value: get_redis().hset(key, "used", int(value.get("used", 0)) + 1))
        check(get_redis().hgetall(key) == {"used": "2"})


@scenario("overwritten_write", "owner", "b ", confidence="confirmed")
def redis_owner():
    if not SETUP:
        step(0 if A else 1)
        get_redis().set(get_key("owner"), f"job-{ROLE}")
    if A:
        step(2)
        check(get_redis().get(get_key("owner")) == "job-a")


@scenario("check_then_act", "stock", "b ")
def redis_overdraft():
    key = get_key("stock")
    if SETUP:
        return get_redis().set(key, 10)
    race_on(lambda: int(get_redis().get(key)), lambda value: value >= 8 and get_redis().decrby(key, 8))
    check(int(get_redis().get(key)) >= 0)


@scenario("write_conflict", "config", "b ")
def redis_watch():
    if SETUP:
        return
    pipeline, key = get_redis().pipeline(), get_key("config")
    with hide_errors():
        race_on(lambda: (pipeline.watch(key), pipeline.get(key)), lambda value: (pipeline.multi(), pipeline.set(key, ROLE), pipeline.execute()))


@scenario("expired_lock", "mutex", "b ", quick=True)
def redis_lock_expiry():
    if SETUP:
        return
    lock = get_redis().lock(get_key("mutex"), timeout=0.2 if A else 60, sleep=0.05)
    step(0 if A else 1)
    lock.acquire()
    step(2 if A else 3)
    with hide_errors():
        lock.release()


@scenario("lock_wait", "mutex", "b held")
def redis_lock_held():
    if B:
        step(0)
        with get_redis().lock(get_key("mutex"), timeout=60):
            step(2)
    elif A:
        step(1)
        if not get_redis().lock(get_key("mutex"), sleep=0.05).acquire(blocking_timeout=0.3):
            sys.exit("giving up")


@scenario("early_read", "state", "b ")
def redis_poll_too_short():
    if B:
        step(1)
        get_redis().set(get_key("state"), "ready")
    elif A:
        step(0)
        check(any(get_redis().get(get_key("state")) == "ready" or time.sleep(0.02) for _ in range(10)))


@scenario("missed_message", "jobs", "b ")
def redis_stolen_job():
    if SETUP:
        return get_redis().rpush(get_key("jobs"), "reload")
    step(0 if A else 1)
    if get_redis().llen(get_key("jobs")):
        if A:
            step(2)
        get_redis().lpop(get_key("jobs")).upper()


@scenario("missed_message", "events", "b ")
def redis_late_subscriber():
    if B:
        step(0)
        get_redis().publish(get_key("events"), "done")
    elif A:
        step(1)
        subscription = get_redis().pubsub(ignore_subscribe_messages=True)
        subscription.subscribe(get_key("events"))
        if not any(subscription.get_message(timeout=0.2) for _ in range(3)):
            sys.exit("no notification")


@scenario("read_skew", "b ", "side")
def redis_transfer():
    keys = [get_key("left_side"), get_key("right_side")]
    if SETUP:
        get_redis().mset(dict.fromkeys(keys, 50))
    elif B:
        step(1)
        get_redis().decrby(keys[0], 10)
        get_redis().incrby(keys[1], 10)
    else:
        step(0)
        total = int(get_redis().get(keys[0]))
        step(2)
        check(total + int(get_redis().get(keys[1])) == 100)


@scenario("intermediate_read", "peers", "b's")
def redis_rebuilt_set():
    key = get_key("peers")
    if SETUP:
        get_redis().sadd(key, "r1")
    elif B:
        step(0)
        get_redis().delete(key)
        step(2)
        get_redis().sadd(key, "r1")
    else:
        step(1)
        check(get_redis().smembers(key))


@scenario("lost_update", "total", "thread", roles="a", quick=True)
def threads_counter():
    key = get_key("total")

    def add_one(read_step, write_step):
        step(read_step)
        value = int(get_redis().get(key) or 0)
        step(write_step)
        get_redis().set(key, value + 1)
        end_step()
    if A:
        threads = [threading.Thread(target=add_one, args=steps) for steps in ((0, 3), (1, 2))]
        [thread.start() for thread in threads]
        [thread.join() for thread in threads]
        check(get_redis().get(key) == "2")


@scenario("lost_update", "total", "connection", roles="a")
def asyncio_counter():
    import asyncio
    import redis.asyncio

    async def run_tasks():
        host, port = os.environ["REDIS"].split(":")
        clients = [redis.asyncio.Redis(host=host, port=int(port)) for _ in range(2)]
        values = await asyncio.gather(*(client.get(get_key("total")) for client in clients))
        await asyncio.gather(*(client.set(get_key("total"), int(value or 0) + 1) for client, value in zip(clients, values)))
        return await clients[0].get(get_key("total"))
    if A:
        check(asyncio.run(run_tasks()) == b"2")


@scenario("lost_update", "tally", "b's", quick=True)
def shell_counter():
    command = f"redis-cli -u redis://{os.environ['REDIS']}"
    key = get_key("tally")
    if not SETUP:
        race_on(lambda: subprocess.check_output(f"{command} get {key}", shell=True).strip(),
                lambda value: subprocess.check_call(f"{command} set {key} {int(value or 0) + 1}", shell=True))
    if A:
        os.execvp("bash", ["bash", "-c", f'count=$({command} get {key}); [ "$count" = 2 ] || {{ echo mismatch >&2; exit 1; }}'])


@scenario("overwritten_write", "owner", "b@", other_run=True, quick=True)
def other_run_owner():
    SCENARIOS["redis_owner"][0]()


# Races in PostgreSQL.

@scenario("lost_update", "accounts", "b's", confidence="confirmed")
def sql_lost_update():
    if SETUP:
        return run_sql("create table accounts(id int primary key, balance int); insert into accounts values (1, 500)")
    race_on(lambda: (run_sql("begin"), run_sql("select balance from accounts where id = 1")[0][0])[1],
            lambda value: (run_sql("update accounts set balance = %s where id = 1", value - 70), run_sql("commit")))
    check(run_sql("select balance from accounts where id = 1") == [(360,)])


@scenario("write_skew", "uplinks", "b ", quick=True)
def sql_write_skew():
    if SETUP:
        return run_sql("create table uplinks(id int primary key, active int); insert into uplinks values (1, 1), (2, 1)")
    race_on(lambda: (run_sql("begin isolation level repeatable read"), run_sql("select count(*) from uplinks where active = 1")[0][0])[1],
            lambda count: (count > 1 and run_sql("update uplinks set active = 0 where id = %s", 1 + A), run_sql("commit")))
    check(run_sql("select count(*) from uplinks where active = 1")[0][0] > 0)


@scenario("write_skew", "links", "b ")
def sql_write_skew_by_row():
    if SETUP:
        return run_sql("create table links(id int primary key, up int); insert into links values (1, 1), (2, 1)")
    race_on(lambda: run_sql("select up from links where id = %s", 2 - A)[0][0], lambda up: up and run_sql("update links set up = 0 where id = %s", 1 + A))
    check(any(row[0] for row in run_sql("select up from links")))


@scenario("check_then_insert", "hosts", "b ")
def sql_unique_name():
    if SETUP:
        return run_sql("create table hosts(id serial primary key, name text unique)")
    with hide_errors():
        race_on(lambda: run_sql("select id from hosts where name = 'edge-7'"), lambda rows: rows or run_sql("insert into hosts(name) values ('edge-7')"))


@scenario("check_then_insert", "leases", "b ")
def sql_double_booking():
    if SETUP:
        return run_sql("create table leases(id serial primary key, address text, owner text)")
    race_on(lambda: run_sql("select owner from leases where address = '10.0.0.5'"),
            lambda rows: rows or run_sql("insert into leases(address, owner) values ('10.0.0.5', %s)", ROLE))
    check(len(run_sql("select owner from leases where address = '10.0.0.5'")) == 1)


@scenario("check_then_act", "sites", "b ")
def sql_foreign_key():
    if SETUP:
        run_sql("create table sites(id int primary key); create table racks(site int references sites); insert into sites values (4)")
    elif B:
        step(1)
        run_sql("delete from sites where id = 4")
    else:
        step(0)
        if run_sql("select id from sites where id = 4"):
            step(2)
            run_sql("insert into racks(site) values (4)")


@scenario("write_conflict", "devices", "b ")
def sql_version_column():
    if SETUP:
        return run_sql("create table devices(id int primary key, version int, owner text); insert into devices values (1, 3, '')")
    race_on(lambda: run_sql("select version from devices where id = 1")[0][0],
            lambda version: check(run_sql("update devices set version = %s, owner = %s where id = 1 and version = %s", version + 1, ROLE, version)))


@scenario("write_conflict", "pools", "b ")
def sql_serialization_failure():
    if SETUP:
        return run_sql("create table pools(id int primary key, free int); insert into pools values (1, 9)")
    race_on(lambda: (run_sql("begin isolation level serializable"), run_sql("select free from pools where id = 1")),
            lambda _: (run_sql("update pools set free = free - 1 where id = 1"), run_sql("commit")))


@scenario("deadlock", "ports", "b held", quick=True)
def sql_deadlock():
    if SETUP:
        return run_sql("create table ports(id int primary key, vlan int); insert into ports values (1, 0), (2, 0)")
    run_sql(f"set deadlock_timeout = {100 if A else 60000}; begin")
    step(0 if A else 1)
    run_sql("update ports set vlan = 5 where id = %s", 1 + A)
    step(3 if A else 2, blocks_at=AT_POSTGRESQL)
    with hide_errors():
        run_sql("update ports set vlan = 6 where id = %s", 2 - A)
        run_sql("commit")


@scenario("lock_wait", "jobs", "b held")
def sql_statement_timeout():
    if SETUP:
        run_sql("create table jobs(id int primary key, state text); insert into jobs values (1, 'new')")
    elif B:
        step(0)
        run_sql("begin; select state from jobs where id = 1 for update")
        step(2)
        run_sql("commit")
    else:
        step(1)
        run_sql("set statement_timeout = 300")
        run_sql("update jobs set state = 'done' where id = 1")


@scenario("lock_wait", "routes", "b held")
def sql_table_lock_alarm():
    import signal
    if SETUP:
        run_sql("create table routes(id int primary key)")
    elif B:
        step(0)
        run_sql("begin")
        run_sql("alter table routes add column metric int")
        step(2)
        run_sql("commit")
    else:
        get_cursor()
        step(1)
        signal.alarm(1)
        run_sql("select id from routes where id = 1")


@scenario("early_read", "tickets", "b ")
def sql_uncommitted_row():
    if SETUP:
        run_sql("create table tickets(id int primary key, title text)")
    elif B:
        step(0)
        run_sql("begin; insert into tickets(id, title) values (8, 'upgrade')")
        step(2)
        run_sql("commit")
    else:
        step(1)
        check(run_sql("select title from tickets where id = 8"))


@scenario("phantom_read|read_skew", "items", "b ")
def sql_phantom():
    if SETUP:
        run_sql("create table items(id int primary key, kind text); insert into items values (1, 'x'), (2, 'x')")
    elif B:
        step(1)
        run_sql("insert into items(id, kind) values (3, 'x')")
    else:
        step(0)
        count = run_sql("select count(*) from items")[0][0]
        step(2)
        check(len(run_sql("select id from items")) == count)


@scenario("stale_write", "cache", "b ")
def cache_fill():
    key = get_key("cache")
    if SETUP:
        run_sql("create table settings(id int primary key, value text); insert into settings values (1, 'old-server')")
    elif B:
        step(1)
        run_sql("update settings set value = 'new-server' where id = 1")
        get_redis().delete(key)
    else:
        step(0)
        value = get_redis().get(key) or run_sql("select value from settings where id = 1")[0][0]
        step(2)
        get_redis().set(key, value)
        check(get_redis().get(key) == run_sql("select value from settings where id = 1")[0][0])


# Races in HTTP, on devices and in files.

@scenario("lost_update", "/acl", "b's", quick=True)
def http_lost_update():
    if SETUP:
        return call_api("PUT", "acl", json={"rules": ["base"]})
    race_on(lambda: call_api("GET", "acl").json(), lambda value: call_api("PUT", "acl", json={"rules": value["rules"] + [f"rule-{ROLE}"]}))
    check(len(call_api("GET", "acl").json()["rules"]) == 3)


@scenario("write_conflict", "/acl", "b ")
def http_precondition():
    if SETUP:
        return call_api("PUT", "acl", json={"owner": ""})
    race_on(lambda: call_api("GET", "acl").headers["ETag"], lambda tag: check(call_api("PUT", "acl", json={"owner": ROLE}, headers={"If-Match": tag}).ok))


@scenario("check_then_act", "/nodes/1", "b ")
def http_deleted_element():
    if SETUP:
        call_api("POST", "nodes/", json={"name": "n1"})
    elif B:
        step(1)
        call_api("DELETE", "nodes/1")
    else:
        step(0)
        for node in call_api("GET", "nodes/").json():
            step(2)
            call_api("PATCH", f"nodes/{node['id']}", json={"state": "up"}).raise_for_status()


@scenario("check_then_insert", "/vlans", "b ")
def http_taken_name():
    if not SETUP:
        race_on(lambda: len(call_api("GET", "vlans/").json()), lambda count: check(call_api("POST", "vlans/", json={"name": f"vlan{100 + count}"}).ok))


@scenario("phantom_read", "/nodes", "b ")
def http_pagination():
    if SETUP:
        [call_api("POST", "nodes/", json={"name": f"n{index}"}) for index in range(4)]
    elif B:
        step(1)
        call_api("DELETE", "nodes/1")
    else:
        step(0)
        nodes = call_api("GET", "nodes/?offset=0").json()
        step(2)
        nodes += call_api("GET", "nodes/?offset=2").json()
        {node["name"]: node for node in nodes}["n2"]


@scenario("duplicate_retry", "POST")
def http_retry():
    if A:
        for timeout in (0.5, 30):
            with contextlib.suppress(OSError):
                call_api("POST", "slow/", json={"size": 5}, timeout=timeout)
        check(len(call_api("GET", "slow/").json()) == 1)


@scenario("overwritten_write", "ge-0/0/1", "b ")
def device_setting():
    if not SETUP:
        step(0 if A else 1)
        send_command(f"set {NAME} ge-0/0/1 mtu {9000 if A else 1500}")
    if A:
        step(2)
        check("9000" in send_command(f"show {NAME} ge-0/0/1"))


@scenario("error", "port7", "b had sent that peer: reserve port7")
def device_reservation():
    if not SETUP:
        step(1 if A else 0)
        check(send_command(f"reserve port7 job-{ROLE}") == "ok")


@scenario("intermediate_read", "inventory", "b's", quick=True)
def file_truncated():
    if SETUP:
        write_file("inventory", "[1]")
    elif B:
        step(0)
        with open(get_path("inventory"), "w") as file:
            step(2)
            file.write("[1, 2]")
    else:
        step(1)
        json.loads(read_file("inventory"))


@scenario("lost_update", "state", "b's", confidence="confirmed")
def file_renamed():
    def replace_file(value):
        write_file(ROLE, json.dumps({**value, ROLE: 1}))
        os.rename(get_path(ROLE), get_path("state"))
    if SETUP:
        return write_file("state", "{}")
    race_on(lambda: json.loads(read_file("state")), replace_file)
    check(len(json.loads(read_file("state"))) == 2)


@scenario("lost_update", "log", "b's", confidence="confirmed")
def file_created():
    if not SETUP:
        race_on(lambda: read_file("log") if os.path.exists(get_path("log")) else "", lambda value: write_file("log", value + ROLE))
        check(len(read_file("log")) == 2)


@scenario("check_then_act", "spool", "b ")
def file_removed():
    if SETUP:
        return write_file("spool", "job")
    race_on(lambda: os.path.exists(get_path("spool")), lambda exists: exists and (read_file("spool"), os.remove(get_path("spool"))))


@scenario("check_then_insert|write_conflict", "output", "b ")
def directory_created():
    if not SETUP:
        race_on(lambda: os.path.isdir(get_path("output")), lambda exists: exists or os.mkdir(get_path("output")))


@scenario("lock_wait", "guard", "b held")
def file_lock_held():
    if not SETUP:
        step(1 if A else 0)
        with open(get_path("guard"), "w") as file, hide_errors():
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            step(2)


@scenario("lost_update|non_repeatable_read", "store", "b", confidence=".*")
def sqlite_counter():
    import sqlite3
    database = sqlite3.connect(get_path("store"), isolation_level=None)
    if SETUP:
        return database.executescript("create table t(v); insert into t values (0)")
    race_on(lambda: database.execute("select v from t").fetchall()[0][0], lambda value: database.execute("update t set v = ?", (value + 1,)))
    check(database.execute("select v from t").fetchall() == [(2,)])


# Timeouts.

@scenario("timeout", "show", "b sent backup", quick=True)
def timeout_busy_device():
    if B:
        step(0, blocks_at=AT_DEVICE)
        send_command(f"backup {NAME}")
    elif A:
        step(1)
        get_device().settimeout(0.3)
        with hide_errors():
            send_command(f"show {NAME}")


@scenario("timeout", "BLPOP", roles="a")
def timeout_empty_queue():
    if A:
        connect_redis(socket_timeout=0.3).blpop(get_key("replies"), 0)


# Failures without a race.

@scenario("script_error", "NameError", quick=True)
def misspelled_name():
    check(True)
    if A:
        prnt("done")  # noqa: F821


@scenario("error", "ECONNREFUSED", quick=True)
def refused_connection():
    check(True)
    if A:
        with hide_errors():
            socket.create_connection(os.environ["REFUSED_ADDRESS"].split(":"), 5)


@scenario("error", "500")
def server_error():
    check(not A or call_api("GET", "broken").ok)


@scenario("error", "400")
def invalid_request():
    if not SETUP:
        step(1 if A else 0)
        call_api("POST", "links/", json={"name": f"link-{ROLE}", "mtu": 9999 if A else 1500}).raise_for_status()


@scenario("error", "syntax error")
def invalid_statement():
    if A:
        with hide_errors():
            run_sql("selec 1")


@scenario("error", "duplicate key")
def existing_row():
    if SETUP:
        return run_sql("create table vlans(id int primary key, name text); insert into vlans values (10, 'old')")
    step(1 if A else 0)
    run_sql("insert into vlans(id, name) values (%s, 'new')", 10 if A else 11)


@scenario("error", "ENOENT")
def missing_file():
    check(True)
    if A:
        read_file("absent")


@scenario("error", "Invalid input")
def invalid_command():
    if not SETUP:
        step(1 if A else 0)
        check(send_command(f"{'sett' if A else 'set'} {NAME} ge-0/0/{ROLE} up") == "ok")


@scenario("error", "closed the connection")
def dropped_connection():
    if A and not send_command("crash now"):
        sys.exit("no answer")


@scenario("", confidence="", quick=True)
def wrong_argument():
    check(len(sys.argv) > 3)


@scenario("script_error|unexpected_value", confidence="consistent|unconfirmed")
def wrong_setting():
    if SETUP:
        return get_redis().set(get_key("mtu"), 1400)
    check(int(get_redis().get(get_key("mtu"))) >= 1500)


@scenario("|error", confidence="|unconfirmed")
def handled_errors():
    if A:
        with contextlib.suppress(OSError):
            socket.create_connection(os.environ["REFUSED_ADDRESS"].split(":"), 5).close()
        call_api("GET", "broken")
        {}["region"]


@scenario("script_error|unexpected_value", confidence="consistent|unconfirmed")
def locked_updates():
    if not SETUP:
        step(1 if A else 0)
        with get_redis().lock(get_key("mutex"), timeout=60):
            get_redis().set(get_key("total"), int(get_redis().get(get_key("total")) or 0) + 1)
        check(get_redis().get(get_key("total")) == "7")


@scenario("", confidence="")
def other_interfaces():
    if not SETUP:
        race_on(lambda: send_command(f"show {NAME} ge-0/0/{ROLE}"), lambda _: send_command(f"set {NAME} ge-0/0/{ROLE} mtu 9000"))
        check(False)


# Other clients and languages, and failures whose cause lies further back.

def run_shell(code):
    """Continues as a shell script, in which R is redis-cli, P is psql, U is the URL of the API and K is a prefix of keys."""
    os.environ.update(R=f"redis-cli -u redis://{os.environ['REDIS']}", P=f"psql -XAtq {os.environ['POSTGRES_URL']}", K=NAME,
                      U=f"http://127.0.0.1:{os.environ['API_PORT']}/{NAME}", PGOPTIONS=f"-c search_path={NAME}", F=get_path("file"))
    os.execvp("bash", ["bash", "-c", code])


@scenario("lost_update", "/acl", "b's")
def shell_curl_pipeline():
    if SETUP:
        return call_api("PUT", "acl", json={"rules": []})
    race_on(lambda: call_api("GET", "acl").json(), lambda value: call_api("PUT", "acl", json={"rules": value["rules"] + [ROLE]}))
    if A:
        run_shell('set -e; count=$(curl -s $U/acl | jq ".rules | length"); $R incr $K:checks; test "$count" = 2')


@scenario("early_read", "plans", "b ")
def shell_psql():
    if SETUP:
        run_sql("create table plans(id int primary key, state text)")
    elif B:
        step(1)
        run_sql("insert into plans(id, state) values (1, 'approved')")
    else:
        step(0)
        os.set_inheritable(local.sequencer.fileno(), True)
        run_shell('state=$($P -c "select state from plans where id = 1"); echo "$state" | grep -q approved || { echo "cannot go on" >&2; exit 3; }')


@scenario("error", "ECONNREFUSED")
def shell_curl_refused():
    if A:
        run_shell('$R get $K:runs; curl -sf http://$REFUSED_ADDRESS/ || { $R set $K:state failed; echo "push failed" >&2; exit 1; }')


@scenario("timeout", "BLPOP")
def shell_timeout():
    if A:
        run_shell("timeout 0.5 $R blpop $K:never 0 || exit 1")


@scenario("", confidence="")
def shell_wrong_argument():
    if A:
        run_shell('runs=$($R get $K:runs); echo "run $runs" | tee $F; grep -q enabled $F || { echo "not enabled" >&2; exit 1; }')


@scenario("overwritten_write", "leader", "b ")
def perl_leader():
    if not SETUP:
        step(0 if A else 1)
        get_redis().set(get_key("leader"), f"node-{ROLE}")
    if A:
        step(2)
        os.execvp("perl", ["perl", "-MIO::Socket::INET", "-e", f"""$s = IO::Socket::INET->new("{os.environ['REDIS']}");
            print $s "GET {get_key('leader')}\\r\\n"; <$s>; die "demoted\\n" unless <$s> =~ /node-a/"""])


@scenario("lost_update", "total", "b's")
def many_lost_updates():
    key = get_key("total")
    if not SETUP:
        for index in range(4):
            step(3 * index + (0 if A else 1))
            value = int(get_redis().get(key) or 0)
            if A:
                step(3 * index + 2)
            get_redis().set(key, value + 5)
        check(get_redis().get(key) == "40")


@scenario("lost_update", "members", "b's")
def later_updates():
    key = get_key("members")

    def add_member(value, member=ROLE):
        get_redis().set(key, json.dumps(value + [member]))
    if not SETUP:
        race_on(lambda: json.loads(get_redis().get(key) or "[]"), add_member)
    if A:
        add_member(json.loads(get_redis().get(key)), "c")
        members = json.loads(get_redis().get(key))
        for index in range(100):
            get_redis().set(get_key(f"log{index}"), get_redis().get(get_key(f"other{index}")) or "none")
        check(sorted(members) == ["a", "b", "c"])


@scenario("check_then_act|stale_write", "address", "b ")
def moved_endpoint():
    key = get_key("address")
    if SETUP:
        get_redis().set(key, os.environ["REFUSED_ADDRESS"])
    elif B:
        step(1)
        get_redis().set(key, f"127.0.0.1:{os.environ['DEVICE_PORT']}")
    else:
        step(0)
        address = get_redis().get(key)
        step(2)
        with hide_errors():
            socket.create_connection(address.split(":"), 5)


@scenario("lost_update|check_then_insert", "next_id", "b ")
def duplicate_identifier():
    """The identifiers come from Redis, and PostgreSQL rejects the second."""
    key, identifiers = get_key("next_id"), []
    if SETUP:
        get_redis().set(key, 4100)
        return run_sql("create table circuits(id int primary key, owner text)")
    race_on(lambda: int(get_redis().get(key)), lambda value: (get_redis().set(key, value + 1), identifiers.append(value)))
    with hide_errors():
        run_sql("insert into circuits(id, owner) values (%s, %s)", identifiers[0], ROLE)


@scenario("write_cycle|overwritten_write", "primary", "b ")
def interleaved_writes():
    if not SETUP:
        step(0 if A else 1)
        get_redis().set(get_key("primary"), f"site-{ROLE}")
        if A:
            step(2)
        get_redis().set(get_key("secondary"), f"site-{ROLE}")
        check(len(set(get_redis().mget(get_key("primary"), get_key("secondary")))) == 1)


@scenario("lost_update", "stock", "b's")
def orm_update():
    import sqlalchemy
    import sqlalchemy.orm
    if SETUP:
        return run_sql("create table stock(id int primary key, amount int); insert into stock values (1, 10)")

    class Stock(sqlalchemy.orm.declarative_base()):
        __tablename__, __table_args__ = "stock", {"schema": NAME}
        id, amount = sqlalchemy.Column(sqlalchemy.Integer, primary_key=True), sqlalchemy.Column(sqlalchemy.Integer)
    session = sqlalchemy.orm.Session(sqlalchemy.create_engine(os.environ["POSTGRES_URL"].replace("postgres://", "postgresql://")))
    race_on(lambda: session.get(Stock, 1), lambda row: (setattr(row, "amount", row.amount - 3), session.commit()))
    check(session.get(Stock, 1).amount == 4)


@scenario("check_then_act|write_conflict|overwritten_write|lost_update", "tasks", "b")
def sql_job_claimed_twice():
    if SETUP:
        return run_sql("create table tasks(id int primary key, state text, runs int); insert into tasks values (1, 'new', 0)")
    race_on(lambda: run_sql("select id from tasks where state = 'new' limit 1"),
            lambda rows: rows and run_sql("update tasks set state = 'taken', runs = runs + 1 where id = %s", rows[0][0]))
    check(run_sql("select runs from tasks where id = 1") == [(1,)])


@scenario("check_then_act|non_repeatable_read|write_conflict", "devices", "b ")
def sql_row_deleted():
    if SETUP:
        run_sql("create table devices(id int primary key, state text); insert into devices values (1, 'up')")
    elif B:
        step(1)
        run_sql("delete from devices where id = 1")
    else:
        step(0)
        for (identifier,) in run_sql("select id from devices"):
            step(2)
            check(run_sql("update devices set state = 'down' where id = %s", identifier) == 1)


@scenario("lock_wait", "b held")
def sql_advisory_lock():
    if B:
        step(0)
        run_sql("select pg_advisory_lock(7101)")
        step(2)
    elif A:
        step(1)
        check(run_sql("select pg_try_advisory_lock(7101)")[0][0])


@scenario("check_then_act|write_conflict", "staging", "b ")
def sql_table_dropped():
    if SETUP:
        run_sql("create table staging(id int primary key)")
    elif B:
        step(1)
        run_sql("drop table staging")
    else:
        step(0)
        run_sql("insert into staging(id) values (1)")
        step(2)
        with hide_errors():
            run_sql("select id from staging")


@scenario("deadlock", "b held")
def redis_lock_order():
    if not SETUP:
        locks = [get_redis().lock(get_key(name), timeout=60, sleep=0.05) for name in ("first", "second")][::1 if A else -1]
        step(0 if A else 1)
        locks[0].acquire()
        step(3 if A else 2, blocks_at=AT_REDIS)
        try:
            check(locks[1].acquire(blocking_timeout=0.3 if A else 30))
        finally:
            locks[0].release()


@scenario("expired_lock", "mutex", "balance")
def lock_expiry_loses_update():
    key = get_key("balance")
    if not SETUP:
        race_on(lambda: (get_redis().lock(get_key("mutex"), timeout=0.2, sleep=0.05).acquire(), int(get_redis().get(key) or 0))[1],
                lambda value: get_redis().set(key, value + 10))
        check(get_redis().get(key) == "20")


@scenario("check_then_insert|lost_update|overwritten_write", "pid", "b")
def file_as_lock():
    if not SETUP:
        race_on(lambda: os.path.exists(get_path("pid")), lambda exists: exists or write_file("pid", ROLE))
    if B:
        step(3)
        os.remove(get_path("pid"))
    elif A:
        step(4)
        with hide_errors():
            os.remove(get_path("pid"))


@scenario("half_applied|error", "ECONNREFUSED")
def second_device_down():
    if A:
        send_command(f"set {NAME} mtu 9000")
        with hide_errors():
            socket.create_connection(os.environ["REFUSED_ADDRESS"].split(":"), 5)


@scenario("unknown_outcome|timeout", "timed out")
def pool_thread_timeout():
    import concurrent.futures

    def push_setting():
        with socket.create_connection(os.environ["SILENT_DEVICE"].split(":"), 0.3) as connection:
            connection.sendall(b"set mtu 9000\n")
            return connection.recv(100)
    if A:
        future = concurrent.futures.ThreadPoolExecutor().submit(push_setting)
        check(future.exception() is None)


@scenario("", confidence="")
def harmless_poll():
    """a reads a key that b writes later, and an earlier value of another, and fails for its own reason."""
    if B:
        step(0)
        get_redis().set(get_key("progress"), "started")
        step(2)
        get_redis().mset({get_key("progress"): "finished", get_key("report"): "written"})
    elif A:
        step(1)
        print(get_redis().get(get_key("progress")), get_redis().get(get_key("report")))
        raise ValueError("no such interface")


@scenario("|script_error", confidence=".*")
def harmless_listing():
    if SETUP:
        run_sql("create table audit(id serial primary key, author text)")
    else:
        race_on(lambda: run_sql("select count(*) from audit"), lambda _: run_sql("insert into audit(author) values (%s)", ROLE))
        print(len(run_sql("select author from audit")), len(call_api("GET", "notes/").json()))
        if A:
            int("ten")


@scenario("|lock_wait", confidence="|unconfirmed")
def harmless_conflict():
    """a loses a race for a lock and for a directory, handles both, and fails for its own reason."""
    if not SETUP:
        step(1 if A else 0)
        os.makedirs(get_path("cache"), exist_ok=True)
        if get_redis().set(get_key("cleanup"), ROLE, nx=True, ex=60):
            get_redis().delete(get_key("old"))
        if A:
            sys.exit("the change window is closed")


@scenario("observed_write", "mtu", "b ")
def wrong_value_of_other_script():
    if not SETUP:
        step(1 if A else 0)
        if B:
            get_redis().set(get_key("mtu"), "jumbo")
        else:
            int(get_redis().get(get_key("mtu")) or 1500)


@scenario("observed_write", "mode", "b ")
def changed_before_read():
    """The value that a expects was written before the recording."""
    if SETUP:
        return get_redis().set(get_key("mode"), "normal")
    step(1 if A else 0)
    if B:
        get_redis().set(get_key("mode"), "maintenance")
    check(get_redis().get(get_key("mode")) == "normal")


@functools.cache
def get_mysql():
    import pymysql
    from urllib.parse import urlparse
    url = urlparse(os.environ["MYSQL_URL"])
    return pymysql.connect(host=url.hostname, port=url.port, user=url.username, password=url.password or "", database=url.path[1:], autocommit=True).cursor()


def run_mysql(statement, *parameters):
    get_mysql().execute(statement.replace("TABLE", NAME), parameters)
    return get_mysql().fetchall() if get_mysql().description else get_mysql().rowcount


def create_mysql_table():
    run_mysql("create table TABLE(id int primary key, used int)")
    run_mysql("insert into TABLE values (1, 7), (2, 7)")


@scenario("lost_update", "mysql_lost_update", "b's")
def mysql_lost_update():
    if SETUP:
        return create_mysql_table()
    race_on(lambda: (run_mysql("begin"), run_mysql("select used from TABLE where id = 1")[0][0])[1],
            lambda used: (run_mysql("update TABLE set used = %s where id = 1", used + (2 if A else 5)), run_mysql("commit")))
    check(run_mysql("select used from TABLE where id = 1")[0][0] == 14)


@scenario("lock_wait", "b held")
def mysql_lock_timeout():
    if SETUP:
        return create_mysql_table()
    run_mysql("set innodb_lock_wait_timeout = 1")
    run_mysql("begin")
    step(1 if A else 0)
    with hide_errors():
        run_mysql("update TABLE set used = used + 1 where id = 2")
    step(2)


@scenario("stale_read", "b's")
def mysql_old_snapshot():
    if SETUP:
        create_mysql_table()
    elif B:
        step(1)
        run_mysql("update TABLE set used = 8 where id = 2")
    else:
        step(0)
        run_mysql("begin")
        run_mysql("select used from TABLE where id = 1")
        step(2)
        check(run_mysql("select used from TABLE where id = 2")[0][0] == 8)


def run_etcdctl(*arguments, **options):
    return subprocess.run(["etcdctl", "--endpoints", os.environ["ETCD_URL"], *arguments], capture_output=True, text=True, check=True, **options).stdout.strip()


@scenario("lost_update", "count", "b's")
def etcd_counter():
    key = get_key("count")
    if not SETUP:
        race_on(lambda: int(run_etcdctl("get", "--print-value-only", key) or 0), lambda value: run_etcdctl("put", key, str(value + 1)))
        check(run_etcdctl("get", "--print-value-only", key) == "2")


@scenario("write_conflict|check_then_insert", "leader", "b ")
def etcd_comparison():
    key = get_key("leader")
    if SETUP:
        return run_etcdctl("put", key, "nobody")
    race_on(lambda: run_etcdctl("get", "--print-value-only", key),
            lambda value: check("SUCCESS" in run_etcdctl("txn", input=f'value("{key}") = "{value}"\n\nput {key} {ROLE}\n\n\n')))


@scenario("lost_update", "meters", "b's")
def asyncpg_binary():
    import asyncio
    import asyncpg
    if SETUP:
        return run_sql("create table meters(id int primary key, total bigint); insert into meters values (1, 1000)")
    run = asyncio.new_event_loop().run_until_complete
    connection = run(asyncpg.connect(os.environ["POSTGRES_URL"], server_settings={"search_path": NAME}))
    race_on(lambda: run(connection.fetchval("select total from meters where id = $1", 1)),
            lambda total: run(connection.execute("update meters set total = $1 where id = $2", total * (2 if A else 3), 1)))
    check(run(connection.fetchval("select total from meters where id = $1", 1)) == 6000)


@scenario("lost_update", "sum", roles="a")
def process_pool():
    import multiprocessing
    key = get_key("sum")

    def add_one(read_step, write_step):
        step(read_step)
        value = int(get_redis().get(key) or 0)
        step(write_step)
        get_redis().set(key, value + 1)
    if A:
        workers = [multiprocessing.Process(target=add_one, args=steps) for steps in ((0, 3), (1, 2))]
        [worker.start() for worker in workers]
        [worker.join() for worker in workers]
        check(get_redis().get(key) == "2")


@scenario("overwritten_write", "token", "b ")
def node_token():
    if not SETUP:
        step(0 if A else 1)
        call_api("PUT", "token", json={"value": f"secret-of-{ROLE}"})
    if A:
        step(2)
        os.execvp("node", ["node", "-e", f"""require('http').get('http://127.0.0.1:{os.environ['API_PORT']}/{NAME}/token', response =>
            response.on('data', body => {{ if (!String(body).includes('of-a')) throw new Error('session invalid') }}))"""])


@scenario("lock_wait", "b held")
def sqlite_locked():
    import sqlite3
    database = sqlite3.connect(get_path("store"), isolation_level=None, timeout=0.2)
    if SETUP:
        return database.execute("create table t(v)")
    step(1 if A else 0)
    database.execute("begin immediate")
    step(2)


@scenario("lock_wait", "b held")
def shell_flock():
    if B:
        step(0)
        with open(get_path("file"), "w") as file:
            fcntl.flock(file, fcntl.LOCK_EX)
            step(2)
    elif A:
        step(1)
        os.set_inheritable(local.sequencer.fileno(), True)
        run_shell('flock -w 0.3 $F true || { echo "try again later" >&2; exit 1; }')


@scenario("early_read", "b ")
def directory_listing():
    if SETUP:
        os.mkdir(get_path("inbox"))
    elif B:
        step(1)
        write_file("inbox/report", "done")
    else:
        step(0)
        check(os.listdir(get_path("inbox")))


@scenario("reordering|write_cycle|observed_write|overwritten_write", "b")
def appended_lines():
    if not SETUP:
        step(1 if A else 0)
        with open(get_path("journal"), "a") as file:
            file.write(f"{'open' if A else 'close'}\n")
        check(read_file("journal") == "open\nclose\n")


@scenario("reordering|observed_write", "b")
def redis_list_order():
    if not SETUP:
        step(1 if A else 0)
        get_redis().rpush(get_key("steps"), "open" if A else "close")
        check(get_redis().lrange(get_key("steps"), 0, -1) == ["open", "close"])


@scenario("unexpected_value", "expired")
def expired_session():
    if A:
        get_redis().set(get_key("session"), "valid", px=50)
        time.sleep(0.3)
        check(get_redis().get(get_key("session")))


@scenario("check_then_act|non_repeatable_read|observed_write", "b ")
def redis_scan_then_get():
    if SETUP:
        get_redis().set(get_key("host:1"), "up")
    elif B:
        step(1)
        get_redis().delete(get_key("host:1"))
    else:
        step(0)
        for key in get_redis().keys(get_key("host:*")):
            step(2)
            get_redis().get(key).upper()


@scenario("observed_write|check_then_act|overwritten_write", "slots", "b")
def counter_limit():
    """b's increment, which it then undoes, makes a see a full pool."""
    key = get_key("slots")
    if B:
        step(0)
        get_redis().incr(key)
        step(2)
        get_redis().decr(key)
    elif A:
        step(1)
        check(get_redis().incr(key) <= 1)


@scenario("timeout", "connect")
def connect_timeout():
    if A:
        listener = socket.create_server(("127.0.0.1", 0), backlog=0)
        with hide_errors():
            [socket.create_connection(listener.getsockname(), 0.3) for _ in range(4)]


@scenario("unknown_outcome|timeout", "POST", "timed out")
def http_timeout():
    if A:
        with hide_errors():
            call_api("POST", "slow/", json={"size": 5}, timeout=0.3)


@scenario("killed", "SIGSEGV")
def crashed_process():
    import ctypes
    check(True)
    if A:
        ctypes.string_at(0)


@scenario("script_error", "not found")
def shell_missing_command():
    if A:
        run_shell("set -e; $R get $K:runs; no-such-command --apply")


@scenario("error", "ENOSPC")
def full_disk():
    check(True)
    if A:
        with hide_errors(), open("/dev/full", "w") as file:
            file.write("report")


@scenario("error", "no_such_user")
def wrong_database_user():
    if A:
        import psycopg2
        with hide_errors():
            psycopg2.connect(os.environ["POSTGRES_URL"], user="no_such_user")


@scenario("error|unexpected_value", "404")
def http_missing_resource():
    if not SETUP:
        step(1 if A else 0)
        if B:
            call_api("POST", "nodes/", json={"name": "n1"})
        else:
            call_api("GET", "nodes/77").raise_for_status()


@scenario("script_error|unexpected_value", confidence="consistent|unconfirmed")
def malformed_file():
    if SETUP:
        return write_file("settings", "{broken")
    check(True)
    if A:
        json.loads(read_file("settings"))


@scenario("", confidence="")
def recovered_timeout():
    if A:
        for timeout in (0.3, 30):
            with contextlib.suppress(OSError):
                call_api("PUT", "slow/1", json={"size": 5}, timeout=timeout)
        sys.exit("the ticket has no approver")


@scenario("stale_read", "replica")
def lagging_replica():
    if A:
        import redis
        get_redis().set(get_key("route"), "via-core-2")
        host, port = os.environ["STORE"].split(":")
        check(redis.Redis(host, int(port)).get(get_key("route")) == b"via-core-2")


@scenario("lost_update", "ledger", "overwrote")
def audit_of_other_scripts():
    """Two children of b race, and a audits the result and would go on to further work."""
    import logging
    key = get_key("ledger")
    if B:
        for read_step, write_step in ((0, 3), (1, 2)):
            if os.fork() == 0:
                step(read_step)
                value = connect_redis().get(key) or "start"
                step(write_step)
                connect_redis().set(key, f"{value};entry{read_step}")
                os._exit(0)
        os.wait(), os.wait()
    elif A:
        logging.basicConfig(level=logging.INFO, format="%(asctime)s %(levelname)s %(message)s")
        step(4)
        entries = get_redis().get(key).split(";")
        logging.info("audit started")
        if len(entries) != 3:
            logging.error("the audit did not pass")
            sys.exit(2)
        call_api("GET", "reports/latest").json()["summary"]


@scenario("timeout", "statement timeout")
def slow_statement():
    if A:
        run_sql("set statement_timeout = 200")
        run_sql("select pg_sleep(5)")


@scenario("duplicate_retry", "POST")
def retry_is_rejected():
    if A:
        for timeout in (0.5, 30):
            with contextlib.suppress(OSError):
                response = call_api("POST", "slow/", json={"name": "core-9"}, timeout=timeout)
        check(response.ok)


@scenario("broken_lock", "mutex", "b removed")
def lock_removed():
    key = get_key("mutex")
    if not SETUP:
        step(0 if A else 1)
        if not get_redis().set(key, ROLE, nx=True, ex=60):
            get_redis().delete(key)
            get_redis().set(key, ROLE, nx=True, ex=60)
    if A:
        step(2)
        check(get_redis().get(key) == "a")


@scenario("lost_update", "file", "b's")
def shell_sed():
    if SETUP:
        return write_file("file", "ntp=old\ndns=old\n")
    os.environ["F"] = get_path("file")
    race_on(lambda: subprocess.run(f"sed s/{'ntp' if A else 'dns'}=old/{'ntp' if A else 'dns'}=new/ $F > $F.{ROLE}", shell=True),
            lambda _: subprocess.run(f"mv $F.{ROLE} $F", shell=True))
    if A:
        run_shell('if grep -q old $F; then echo "incomplete" >&2; exit 1; fi')


@scenario("overwritten_write", "scratch", "b ")
def shared_temporary_file():
    if not SETUP:
        step(0 if A else 1)
        write_file("scratch", f"hostname edge-{ROLE}\n")
    if A:
        step(2)
        send_command(f"set {NAME} " + read_file("scratch").strip())
        check(send_command(f"show {NAME} hostname") == "hostname edge-a")


@scenario("check_then_insert|write_skew|check_then_act", "pool", "b")
def redis_set_limit():
    key = get_key("pool")
    if not SETUP:
        race_on(lambda: get_redis().scard(key), lambda size: size < 1 and get_redis().sadd(key, f"member-{ROLE}"))
        check(len(get_redis().smembers(key)) == 1)


@scenario("check_then_act|write_conflict", "budget", "b ")
def sql_check_constraint():
    if SETUP:
        return run_sql("create table budget(id int primary key, free int check (free >= 0)); insert into budget values (1, 10)")
    with hide_errors():
        race_on(lambda: run_sql("select free from budget where id = 1")[0][0], lambda free: free >= 8 and run_sql("update budget set free = free - 8 where id = 1"))


@scenario("early_read|intermediate_read|read_skew", "payload", "b ")
def flag_before_data():
    if B:
        step(0)
        get_redis().set(get_key("ready"), 1)
        step(2)
        get_redis().hset(get_key("payload"), mapping={"vlan": 12, "port": "eth3"})
    elif A:
        step(1)
        if get_redis().get(get_key("ready")):
            get_redis().hgetall(get_key("payload"))["vlan"]


@scenario("overwritten_write|non_repeatable_read", "/port", "b ")
def http_patch_reverted():
    if SETUP:
        return call_api("PUT", "port", json={"state": "down", "speed": 10})
    step(0 if A else 1)
    call_api("PATCH", "port", json={"state": "up" if A else "down"})
    if A:
        step(2)
        check(call_api("GET", "port").json()["state"] == "up")


@scenario("", confidence="")
def harmless_retry_after_conflict():
    if SETUP:
        return call_api("PUT", "acl", json={"count": 0})
    step(0 if A else 1)
    tag = call_api("GET", "acl").headers["ETag"]
    if A:
        step(2)
    while not call_api("PUT", "acl", json={"count": 1}, headers={"If-Match": tag}).ok:
        tag = call_api("GET", "acl").headers["ETag"]
    if A:
        [][0]


@scenario("early_read", "before b listened")
def server_started_late():
    if not SETUP:
        step(0 if A else 1)
        with socket.socket(socket.AF_UNIX) as endpoint:
            address = f"\0{os.environ['SEQUENCER_PORT']}-late"
            endpoint.connect(address) if A else (endpoint.bind(address), endpoint.listen())


@scenario("check_then_act", "b removed")
def directory_removed():
    if not SETUP:
        step(0 if A else 1)
        os.mkdir(get_path("work")) if A else os.rmdir(get_path("work"))
    if A:
        step(2)
        with hide_errors():
            write_file("work/result", "done")


@scenario("write_conflict", "b changed")
def http_lock():
    if not SETUP:
        step(1 if A else 0)
        check(call_api("POST", "locks/", json={"name": "core-1", "owner": ROLE}).ok)


@scenario("timeout|killed", "sleep")
def child_too_slow():
    if A:
        with hide_errors():
            subprocess.run(["sleep", "30"], timeout=0.3)


@scenario("lock_wait|observed_write|missed_message", "b")
def sql_skip_locked():
    if SETUP:
        return run_sql("create table queue(id int primary key, state text); insert into queue values (1, 'new')")
    step(1 if A else 0)
    rows = run_sql("begin; select id from queue where state = 'new' for update skip locked")
    check(rows)
    step(2)


@scenario("missed_message|check_then_act|observed_write", "b")
def file_claimed():
    if SETUP:
        os.mkdir(get_path("spool"))
        return write_file("spool/job1", "x")
    race_on(lambda: os.listdir(get_path("spool")), lambda names: os.rename(get_path(f"spool/{names[0]}"), get_path(f"taken-{ROLE}")))


@scenario("lost_update", "document", "b's")
def sql_json_column():
    if SETUP:
        return run_sql("create table document(id int primary key, body jsonb); insert into document values (1, '{\"vlans\": []}')")
    race_on(lambda: run_sql("select body from document where id = 1")[0][0],
            lambda body: run_sql("update document set body = %s where id = 1", json.dumps({"vlans": body["vlans"] + [10 + A]})))
    check(len(run_sql("select body from document where id = 1")[0][0]["vlans"]) == 2)


@scenario("intermediate_read", "b's")
def sql_delete_then_insert():
    if SETUP:
        run_sql("create table neighbors(id int primary key, name text); insert into neighbors values (1, 'r1')")
    elif B:
        step(0)
        run_sql("delete from neighbors")
        step(2)
        run_sql("insert into neighbors(id, name) values (1, 'r1')")
    else:
        step(1)
        check(run_sql("select name from neighbors"))


@scenario("observed_write", "b sent insert")
def sql_upsert():
    if SETUP:
        return run_sql("create table owners(device text primary key, owner text)")
    step(0 if A else 1)
    run_sql("insert into owners values ('r1', %s) on conflict (device) do update set owner = excluded.owner", f"team-{ROLE}")
    if A:
        step(2)
        check(run_sql("select owner from owners where device = 'r1'") == [("team-a",)])


@scenario("lost_update", "total")
def asyncio_connection_pool():
    import asyncio
    import redis.asyncio

    async def run_tasks():
        host, port = os.environ["REDIS"].split(":")
        client = redis.asyncio.Redis(host=host, port=int(port))
        for value in await asyncio.gather(client.get(get_key("total")), client.get(get_key("total"))):
            await client.set(get_key("total"), int(value or 0) + 1)
        return await client.get(get_key("total"))
    if A:
        check(asyncio.run(run_tasks()) == b"2")


@scenario("error", "check constraint")
def sql_check_violated_by_literal():
    if SETUP:
        return run_sql("create table link(id int primary key, mtu int check (mtu < 9999), note text); insert into link values (1, 1500)")
    with hide_errors():
        race_on(lambda: run_sql("select * from link where id = 1"),
                lambda _: run_sql("update link set " + ("mtu = 90000" if A else "note = 'spine'") + " where id = 1"))


# Failures that no footprint explains.

@scenario("external_write", "b had sent that peer: rollback", confidence="unconfirmed", quick=True)
def command_with_wider_effect():
    if not SETUP:
        step(0 if A else 1)
        send_command(f"set {NAME} mtu 9100" if A else f"rollback {NAME[:-1]}1")
        if A:
            step(2)
            check(send_command(f"show {NAME} mtu") == "mtu 9100")


@scenario("error", "Invalid input", "went on", roles="a", quick=True)
def ignored_rejection():
    if SETUP:
        return send_command(f"set {NAME} vlan 1")
    send_command(f"set {NAME} vlan 4095")
    send_command(f"set {NAME} description quarantine")
    check(send_command(f"show {NAME} vlan") == "vlan 4095")


@scenario("intermediate_read", "prefixes", "b's")
def set_read_during_rebuild():
    key = get_key("prefixes")
    if SETUP:
        return get_redis().sadd(key, "p1", "p2", "p3"), get_redis().set(get_key("minimum"), 3)
    step(1 if A else 0)
    if A:
        return check(len(get_redis().smembers(key)) >= int(get_redis().get(get_key("minimum"))))
    get_redis().delete(key)
    get_redis().sadd(key, "p1")
    step(2)
    get_redis().sadd(key, "p2")
    get_redis().sadd(key, "p3")


@scenario("unexpected_value", "field address", quick=True)
def null_field_beside_other_write():
    if SETUP:
        return call_api("PUT", "device", json={"address": None, "comment": ""})
    step(1 if A else 0)
    if B:
        return call_api("PATCH", "device", json={"comment": "racked"})
    print(call_api("GET", "device").json()["address"]["ip"])


@scenario("non_repeatable_read|check_then_act", "inventory", "b ")
def sqlite_row_renamed():
    import sqlite3
    database = sqlite3.connect(get_path("inventory"), isolation_level=None)
    if SETUP:
        return database.executescript("create table nodes(name, audited); insert into nodes values ('sw1', 0)")
    step(0 if A else 1)
    if B:
        return database.execute("update nodes set name = 'oslo'")
    ((name,),) = database.execute("select name from nodes").fetchall()
    send_command(f"version {NAME}")
    step(2)
    if not database.execute("update nodes set audited = 1 where name = ?", (name,)).rowcount:
        sys.exit("verification failed")


@scenario("non_repeatable_read|check_then_act|check_then_insert", "hosts", "b ")
def sqlite_row_inserted_after_check():
    import sqlite3
    database = sqlite3.connect(get_path("hosts"), isolation_level=None)
    if SETUP:
        write_file("names", "sw1\nsw2\n")
        return database.executescript("create table nodes(name unique)")
    with hide_errors():
        for name in read_file("names").split() if A else ["sw2"]:
            if name == "sw2":
                race_on(lambda: database.execute("select 1 from nodes where name = 'sw2'").fetchall(), lambda _: database.execute("insert into nodes values ('sw2')"))


@scenario("error", "ls (a/1) exited with 2", "unrecognized option", roles="a")
def program_with_discarded_error():
    if A and subprocess.run(["ls", "--no-such-option"], stderr=subprocess.DEVNULL).returncode:
        sys.exit("verification failed")


@scenario("script_error", "NameError", roles="a")
def traceback_only_in_log():
    import logging
    logging.basicConfig(filename=get_path("job.log"))
    if A:
        try:
            eval("undefined_name")
        except NameError:
            logging.exception("job")
            sys.exit("see the log")


# Symptoms of an earlier cause.

@scenario("overwritten_write|lost_update", "uplink", "b ", quick=True)
def stale_value_selects_query():
    key = get_key("uplink")
    if SETUP:
        return send_command(f"set {NAME} xe0 down"), send_command(f"set {NAME} xe1 up")
    step(0 if A else 1)
    get_redis().set(key, "xe1" if A else "xe0")
    if A:
        step(2)
        port = get_redis().get(key)
        if send_command(f"show {NAME} {port}") != f"{port} up":
            sys.exit("verification failed")


@scenario("write_conflict", "version", "b ")
def unchecked_conditional_update():
    if SETUP:
        return run_sql("create table peer(id int primary key, quota int, version int); insert into peer values (3, 100, 1)")
    race_on(lambda: run_sql("select version from peer where id = 3")[0][0],
            lambda version: run_sql(f"update peer set {'quota = 500,' if A else ''} version = %s where id = 3 and version = %s", version + 1, version))
    check(run_sql("select quota from peer") == [(500,)])


@scenario("error", "22001", roles="a")
def error_in_aborted_transaction():
    if SETUP:
        return run_sql("create table port(name varchar(4))")
    run_sql("begin")
    with contextlib.suppress(Exception):
        run_sql("insert into port values ('too long')")
    run_sql("insert into port values ('xe1')")


@scenario("non_repeatable_read", "current", "b ")
def link_switched_between_reads():
    if SETUP:
        for release in ("v1", "v2"):
            os.mkdir(get_path(release))
            for name in ("first", "second"):
                write_file(f"{release}/{name}", release)
        return os.symlink(get_path("v1"), get_path("current"))
    step(0 if A else 1)
    if B:
        os.symlink(get_path("v2"), get_path("next"))
        return os.rename(get_path("next"), get_path("current"))
    first = read_file("current/first")
    step(2)
    check(read_file("current/second") == first)


@scenario("unexpected_value", "admin", "b had sent that peer", quick=True)
def derived_state_after_overwritten_setting():
    if SETUP:
        return send_command(f"set {NAME}-session state active")
    step(0 if A else 1)
    send_command(f"set {NAME} admin {'up' if A else 'down'}")
    if A:
        step(2)
        if send_command(f"show {NAME}-session state") != "state established":
            sys.exit("verification failed")


@scenario("observed_write|intermediate_read", "filter", "b ")
def shared_value_copied_to_own_file():
    if SETUP:
        return run_sql("create table filter(asn int, prefix text); insert into filter values (1, 'p1')")
    step(1 if A else 0)
    if B:
        return run_sql("delete from filter where asn = 1")
    write_file("filter", "".join(prefix for prefix, in run_sql("select prefix from filter where asn = 1")) + "deny")
    if read_file("filter") == "deny":
        sys.exit("verification failed")


@scenario("unexpected_value", "had not committed", roles="a")
def forgotten_commit():
    import psycopg2
    if SETUP:
        return run_sql("create table lease(mac text)")
    connection = psycopg2.connect(os.environ["POSTGRES_URL"], options=f"-c search_path={NAME}")
    connection.cursor().execute("insert into lease values ('aa')")
    connection.close()
    check(run_sql("select mac from lease"))


@scenario("unexpected_value", "absence of", "template", roles="a")
def missing_data_file():
    if A and not os.path.isfile(get_path("template")):
        sys.exit("verification failed")


@scenario("unexpected_value", "1400", roles="a", quick=True)
def ignored_notification():
    if SETUP:
        return get_redis().set(get_key("mtu"), 1400)
    is_valid = get_redis().get(get_key("mtu")) == "9000"
    if not is_valid:
        print("verification failed", file=sys.stderr)
    try:
        socket.create_connection(os.environ["REFUSED_ADDRESS"].split(":"), 30).close()
    except OSError as error:
        print("the metrics were not sent:", error, file=sys.stderr)
    sys.exit(0 if is_valid else 1)


@scenario("error", "500", roles="a")
def parsed_error_reply():
    if A:
        call_api("GET", "broken").json()["region"]


@scenario("unexpected_value", "down", roles="a", quick=True)
def poller_remembers_reply():
    if A:
        states = [send_command("show flapping link") for _ in range(8)]
        if any(state != "up" for state in states):
            sys.exit("verification failed")


@scenario("error", "the MTU is 1400", confidence="unconfirmed", roles="a", quick=True)
def console_session_ends_by_timeout():
    if SETUP:
        return send_command(f"set {NAME} mtu 1400")
    check(subprocess.call(["bash", "-ec", f"""mtu=$(printf 'show {NAME}\\nexit\\n' | nc -w 5 127.0.0.1 "$DEVICE_PORT" | cut -d ' ' -f 2)
        [ "$mtu" = 9000 ] || {{ echo "the MTU is $mtu" >&2; exit 1; }}"""]) == 0)


@scenario("unexpected_value", "output", roles="a")
def console_exit_gets_no_reply():
    if SETUP:
        return send_command(f"set {NAME} mtu 1400")
    path = get_path("output")
    os.execvp("bash", ["bash", "-ec", f""": > {path}
        {{ echo 'show {NAME}'; until [ -s {path} ]; do sleep 0.2; done; echo exit; }} | nc -w 5 127.0.0.1 "$DEVICE_PORT" > {path}
        read -r _ mtu < {path}
        [ "$mtu" = 9000 ] || {{ echo "the MTU is $mtu" >&2; exit 1; }}"""])


@scenario("check_then_act|non_repeatable_read|phantom_read", "uplinks")
def sql_row_changed_by_predicates():
    if SETUP:
        return run_sql("create table uplinks(id int primary key, name text, vlan int); insert into uplinks values (1, 'uplink', 10)")
    step(0 if A else 1)
    if B:
        run_sql("UPDATE uplinks SET vlan = 40 WHERE name = 'uplink'")
        return run_sql("DELETE FROM uplinks WHERE vlan > 30")
    run_sql("select id, name, vlan from uplinks where id = 1")
    step(2)
    check(run_sql("select id, name, vlan from uplinks where id = 1"))


@scenario("check_then_insert", "allocations")
def sql_snapshot_precedes_lock():
    if SETUP:
        return run_sql("create table allocations(id int primary key, vlan int); insert into allocations values (1, 100)")
    step(1 if A else 0)
    run_sql("begin isolation level repeatable read")
    run_sql("select pg_advisory_xact_lock(7007)")
    vlan = run_sql("select max(vlan) from allocations")[0][0] + 1
    end_step()
    while B and not run_sql("select pid from pg_locks where objid = 7007 and not granted"):
        time.sleep(0.05)
    run_sql("insert into allocations(id, vlan) values (%s, %s)", 11 if A else 10, vlan)
    run_sql("commit")
    check(B or len(set(run_sql("select vlan from allocations where id >= 10"))) == 2)


@scenario("lost_update", "state.sh")
def state_file_with_source_extension():
    if SETUP:
        return write_file("state.sh", "NEXT_VLAN=100")
    race_on(lambda: int(read_file("state.sh").split("=")[1]), lambda vlan: write_file("state.sh", f"NEXT_VLAN={vlan + 1}"))
    check(read_file("state.sh").endswith("102"))


@scenario("unexpected_value", roles="ab", confidence="consistent|unconfirmed", quick=True)
def sql_tables_of_two_schemas():
    if SETUP:
        for schema in (NAME + "_a", NAME + "_b"):
            run_sql(f"create schema {schema}; create table {schema}.quota(id int primary key, used int); insert into {schema}.quota values (1, 1)")
        return
    query = f"select used from {NAME}_{ROLE}.quota where id = 1"
    race_on(lambda: run_sql(query)[0][0], lambda used: run_sql(f"update {NAME}_{ROLE}.quota set used = %s where id = 1", used + 1))
    check(run_sql(query)[0][0] == 3)


@scenario("write_conflict", "was then rejected", "b held", quick=True)
def sql_table_created_twice():
    if SETUP:
        return run_sql("select 1")
    step(1 if A else 0)
    run_sql("begin")
    run_sql("create table if not exists samples(value int)")
    end_step()
    while not run_sql("select pid from pg_locks where not granted and pg_backend_pid() = any(pg_blocking_pids(pid))"):
        time.sleep(0.05)
    time.sleep(3)
    run_sql("commit")


@scenario("lost_update", "counter", "b's", quick=True)
def read_of_replaced_file():
    if SETUP:
        return write_file("counter", "0")

    def replace_file(file):
        time.sleep(0.05)
        write_file(ROLE, str(int(file.read()) + 1))
        os.rename(get_path(ROLE), get_path("counter"))
    race_on(lambda: open(get_path("counter")), replace_file)
    check(read_file("counter") == "2")


def receive_after_timeout(socket_type):
    """The first wait for a message times out, and the message that then arrives fails the script."""
    server, client = socket.socket(type=socket_type), socket.socket(type=socket_type)
    server.bind(("127.0.0.1", 0))
    is_stream = socket_type == socket.SOCK_STREAM
    if is_stream:
        server.listen()

    def receive_message(timeout):
        server.settimeout(timeout)
        return (server.accept()[0] if is_stream else server).recv(100)
    with contextlib.suppress(OSError):
        receive_message(0.3)
    get_redis().set(get_key("idle"), 1)
    client.connect(server.getsockname())
    client.send(b"down")
    if receive_message(30) != b"up":
        sys.exit("verification failed")


@scenario("|script_error|unexpected_value", roles="a", confidence="|unconfirmed|consistent", quick=True)
def datagram_follows_timeout():
    if A:
        receive_after_timeout(socket.SOCK_DGRAM)


@scenario("|script_error|unexpected_value", roles="a", confidence="|unconfirmed|consistent", quick=True)
def client_follows_timeout():
    if A:
        receive_after_timeout(socket.SOCK_STREAM)


@scenario("lost_update", "quota", "b's", quick=True, confidence="confirmed")
def counter_with_unused_reread():
    key = get_key("quota")
    if SETUP:
        return get_redis().set(key, 100)

    def write_quota(value):
        print("current quota:", get_redis().get(key))
        get_redis().set(key, value - (30 if A else 25))
    race_on(lambda: int(get_redis().get(key)), write_quota)
    check(get_redis().get(key) == "45")


@scenario("|script_error|unexpected_value", confidence="|unconfirmed|consistent", quick=True)
def counter_with_used_reread():
    key = get_key("quota")
    if SETUP:
        return get_redis().set(key, 100)
    race_on(lambda: get_redis().get(key), lambda _: get_redis().set(key, int(get_redis().get(key)) - 25))
    check(get_redis().get(key) == "45")


@scenario("overwritten_write", "mode", quick=True)
def overwritten_value_causes_delete():
    mode, route = get_key("mode"), get_key("route")
    if SETUP:
        return get_redis().set(route, "10.0.0.1")
    step(0 if A else 1)
    get_redis().set(mode, "serve" if A else "drain")
    if A:
        step(2)
        if get_redis().get(mode) == "drain":
            get_redis().delete(route)
        check(get_redis().get(route))


@scenario("non_repeatable_read", "version", quick=True, confidence="confirmed")
def version_changes_during_rollout():
    version, copied = get_key("version"), set()
    if not A:
        if B:
            step(1)
        return get_redis().set(version, 2 if B else 1)
    for index in range(10):
        if index in (0, 4):
            step(index // 2)
        value = get_redis().get(version)
        get_redis().set(get_key(f"device:{index}"), value)
        copied.add(value)
    check(len(copied) == 1)


@scenario("error", "WRONGTYPE", roles="a", quick=True)
def two_changes_are_rejected():
    import redis
    failure_count = 0
    for name in ("near", "far"):
        try:
            (get_redis().set if SETUP else get_redis().rpush)(get_key(name), "ge1")
        except redis.ResponseError:
            failure_count += 1
    check(failure_count == 0)


def add_shell_check(name, source, keys=("east",), confidence="confirmed|consistent"):
    """Registers a scenario in which b overwrites the keys, and a then runs source. `get KEY` prints a value."""
    def run():
        if not SETUP:
            step(0 if A else 1)
            get_redis().mset({get_key(key): 1500 if A else 9000 for key in keys})
        if A:
            step(2)
            os.execvp("bash", ["bash", "-c", f'get() {{ redis-cli -u "redis://$REDIS" get {NAME}:$1; }}; {source} || exit 1', get_path("file")])
    run.__name__ = name
    scenario("overwritten_write", "east", quick=True, confidence=confidence)(run)


add_shell_check("value_passes_through_environment", """export MTU=$(get east); sh -c '[ $MTU = 1500 ]'""", confidence="unconfirmed")
add_shell_check("value_passes_through_here_string", "mtu=$(get east); grep -q 1500 <<<$mtu", confidence="unconfirmed")
add_shell_check("value_passes_through_file_size", 'get east | grep -v 1500 >"$0"; [ ! -s "$0" ]')
add_shell_check("value_passes_through_marker", '([ $(get east) = 1500 ] || : >"$0"); [ ! -e "$0" ]', confidence="unconfirmed")
add_shell_check("value_passes_through_exit_status", "! /usr/bin/test $(get east) != 1500")
add_shell_check("value_passes_through_renamed_file", 'get east >"$0.new"; mv "$0.new" "$0"; grep -q 1500 "$0"')
add_shell_check("value_passes_through_two_files", 'get east | tee "$0.a" >"$0.b"; [ $(cat "$0.a" "$0.b" | grep -c 1500) = 2 ]')
add_shell_check("value_passes_through_file_name", ': >"$0.1500"; mtu=$(get east); : <"$0.$mtu"')
add_shell_check("check_needs_two_keys", "[ $(get east)-$(get northeast) = 1500-1500 ]", keys=("east", "northeast"))
add_shell_check("check_needs_two_reads", "[ $(get east)-$(get east) = 1500-1500 ]")


@scenario("error", "ECONNREFUSED", roles="a", quick=True)
def two_connections_are_refused():
    if SETUP:
        return
    reservations = [socket.socket(), socket.socket()]
    failure_count = 0
    for reservation in reservations:
        reservation.bind(("127.0.0.1", 0))
    for reservation in reservations:
        try:
            socket.create_connection(reservation.getsockname()).close()
        except OSError:
            failure_count += 1
    check(failure_count == 0)


@scenario("overwritten_write", "indented", quick=True, confidence="confirmed")
def indented_document_is_read_by_line():
    if not SETUP:
        step(0 if A else 1)
        call_api("PUT", "indented", json={"id": 7, "mtu": 1500 if A else 9000})
    if A:
        step(2)
        check(["\"mtu\":", "1500"] in [line.split() for line in call_api("GET", "indented").text.splitlines()])


@scenario("overwritten_write", "port", quick=True)
def check_needs_two_values_of_one_reply():
    if not SETUP:
        step(0 if A else 1)
        get_redis().hset(get_key("port"), mapping={"mtu": 1500, "vlan": 10} if A else {"mtu": 9000, "vlan": 20})
    if A:
        step(2)
        check(get_redis().hmget(get_key("port"), "mtu", "vlan") == ["1500", "10"])


@scenario("unexpected_value", "settings", confidence="unconfirmed", roles="a", quick=True)
def captured_error_is_ignored():
    if SETUP:
        return write_file("settings", "mtu 9000\n")
    source = 'body=$(curl -s --noproxy "*" "http://127.0.0.1:$API_PORT/broken"); sleep 0; grep -q 9001 "$0" || exit 1'
    os.execvp("bash", ["bash", "-c", source, get_path("settings")])


@scenario("unexpected_value", "hold", roles="a", quick=True)
def message_has_the_word_timeout():
    if SETUP:
        return get_redis().set(get_key("hold"), 180)
    with socket.create_server(("127.0.0.1", 0)) as server, socket.create_connection(server.getsockname(), timeout=0.2) as client:
        client.sendall(b"show optics\n")
        with contextlib.suppress(TimeoutError):
            client.recv(100)
    if int(get_redis().get(get_key("hold"))) != 90:
        sys.exit("the hold timeout is wrong")


@scenario("unexpected_value|script_error", "SELECT 0", quick=True, confidence="consistent|unconfirmed")
def other_row_is_inserted():
    if SETUP:
        return run_sql("create table sites(id int primary key, name text)")
    step(1 if A else 0)
    if A:
        return check(run_sql("select name from sites where id = 2"))
    for statement in ("begin", "insert into sites values (1, 'ams')", "commit"):
        run_sql(statement)


def compare_with_default(is_limit_first):
    if SETUP:
        return get_redis().set(get_key("usage"), 3)
    if is_limit_first:
        reply = call_api("GET", "broken")
    usage = int(get_redis().get(get_key("usage")))
    if not is_limit_first:
        reply = call_api("GET", "broken")
    if usage > (reply.json().get("limit", 0) if reply.ok else 0):
        sys.exit("verification failed")


@scenario("unexpected_value", "usage", confidence="unconfirmed", roles="a", quick=True, suspect="-> 500")
def default_replaces_earlier_error():
    compare_with_default(True)


@scenario("unexpected_value", "usage", confidence="unconfirmed", roles="a", quick=True, suspect="-> 500")
def default_replaces_later_error():
    compare_with_default(False)


@scenario("overwritten_write", "overwrote a's value_passes_through_own_file", quick=True, confidence="confirmed")
def value_passes_through_own_file():
    if not SETUP:
        step(0 if A else 1)
        get_redis().set(get_key("state"), "red" if A else "blue")
    if A:
        step(2)
        write_file("new", get_redis().get(get_key("state")))
        os.rename(get_path("new"), get_path("color"))
        check(read_file("color") == "red")


@scenario("unexpected_value", "limit", roles="a", quick=True)
def message_names_a_setting_after_a_lost_change():
    if SETUP:
        return get_redis().set(get_key("limit"), -1)
    get_device().settimeout(0.2)
    with contextlib.suppress(TimeoutError):
        get_device().sendall(b"set firmware v2")  # without a line feed, it gets no reply
        get_device().recv(100)
    if int(get_redis().get(get_key("limit"))) < 0:
        sys.exit("invalid timeout setting")


def add_expiring_wait(name, wait):
    """Registers a scenario in which b overwrites a key, so that a calls wait, which raises an exception."""
    def run():
        if not SETUP:
            step(0 if A else 1)
            get_redis().set(get_key("state"), "ready" if A else "busy")
        if A:
            step(2)
            if get_redis().get(get_key("state")) != "ready":
                with hide_errors():
                    wait()
    run.__name__ = name
    scenario("overwritten_write", "state", quick=True, confidence="confirmed")(run)


def sleep_until_alarm():
    signal.signal(signal.SIGALRM, lambda *_: 1 / 0)
    signal.alarm(1)
    time.sleep(600)


add_expiring_wait("alarm_ends_sleep", sleep_until_alarm)
add_expiring_wait("futex_times_out", lambda: queue.Queue().get(timeout=0.2))


def run_harmless_race():
    """Both scripts count their runs without a lock, in the steps before 0."""
    for number in ((-4, -1) if A else (-3, -2)) if "b" in SCENARIOS[NAME][1]["roles"] else range(-4, 0):
        step(number)
        if number < -2:
            count = int(get_redis().get(get_key("runs")) or 0)
        else:
            get_redis().set(get_key("runs"), count + 1)
    end_step()


def run_bystander():
    """Uses its own key, row, document and file, before the scripts start and after its standard input has closed."""
    table = f"public.bystander{list(SCENARIOS).index(NAME)}"
    run_sql(f"create table {table}(id serial primary key, visit int)")
    for visit in range(2):
        get_redis().set("bystander", int(get_redis().get("bystander") or 0) + 1)
        run_sql(f"insert into {table}(visit) values (%s)", visit)
        call_api("PUT", "../bystander", json={"visit": visit})
        write_file("bystander", str(visit))
        print("started", flush=True)
        sys.stdin.read()


if NAME == "--list":
    print(json.dumps([description for _, description in SCENARIOS.values()]))
elif ROLE == "bystander":
    run_bystander()
else:
    if not SETUP:
        run_harmless_race()
    SCENARIOS[NAME][0]()
