"""The eighth set: timeouts in which another client takes part."""
import asyncio
import fcntl
import logging
import os
import sqlite3
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Optional

import daemons
from fleet import connect_etcd, define_django_model, get_etcd_key, open_orm_session, poll_until
from operations import NetworkScenario, apply_commands, connect_sqlite, get_port, request_json
from scenario import call_api, connect_mysql, connect_postgres, connect_redis, require_condition, run_sql, wait_slot

WAIT = "lock_wait timeout"
SWITCHES = """CREATE TABLE switches(id int PRIMARY KEY, site varchar(9), firmware varchar(9));
INSERT INTO switches VALUES (1, 'ams', '7.1'), (2, 'fra', '7.1')"""
SQLITE_SETUP = "sqlite3 state.db 'CREATE TABLE macs(port); INSERT INTO macs VALUES (1), (2), (3)'"


class FlushedRowHeldDuringInstall(NetworkScenario):
    """upgrade flushes an UPDATE of switch 1 and installs firmware before COMMIT. All three tries of main time out."""
    kinds, error, postgres, delays = WAIT, "relocation abandoned", SWITCHES, {"install": [3.5]}

    def run_upgrade(self) -> None:
        session, model = open_orm_session("switches")
        wait_slot(1)
        session.get(model, 1).firmware = "7.2"
        session.flush()
        apply_commands("install 7.2")
        session.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET lock_timeout = 400")
        wait_slot(4)
        for attempt in range(3):
            try:
                run_sql(database, "UPDATE switches SET site = %s WHERE id = %s", "lon", 1)
                return
            except database.OperationalError:
                logging.warning("attempt %d failed", attempt)
                time.sleep(0.1 * 2 ** attempt)
        raise SystemExit("relocation abandoned")


class IndexMigrationBlocksOnboarding(NetworkScenario):
    """migrate keeps the SHARE lock of CREATE INDEX until COMMIT, so main's INSERT exceeds statement_timeout."""
    kinds, error, postgres, other_run = WAIT, "onboarding failed", SWITCHES, ("migrate",)
    shell = {"migrate": "wait_slot 1; psql -1 -c 'CREATE INDEX ON switches(site)' -c 'SELECT pg_sleep(3)'",
             "main": """open_device; wait_slot 4; run_cli set hostname sw3
PGOPTIONS=-cstatement_timeout=900 query_postgres "INSERT INTO switches VALUES (3, 'ams', '7.1')" 2>>jobs.log ||
exit_with_error 'onboarding failed'"""}


class DjangoReadQueuedBehindAlter(NetworkScenario):
    """audit is idle in a transaction, migrate's ALTER waits for it, and main's SELECT waits behind the ALTER."""
    kinds, error, postgres, delays = WAIT, "statement timeout", SWITCHES, {"PUT /audit": [3.5]}
    shell = {"migrate": "wait_slot 2; query_postgres 'ALTER TABLE switches ADD rack text'"}

    def run_audit(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        call_api("PUT", "/audit", run_sql(database, "SELECT * FROM switches"))
        database.commit()

    def run_main(self) -> None:
        model = define_django_model("switches", ["site"], "-c statement_timeout=1000")
        wait_slot(5)
        for switch in model.objects.filter(site="ams"):
            apply_commands(f"set location {switch.site}")


class UplinkInsertWaitsForDecommission(NetworkScenario):
    """decommission's uncommitted DELETE of switch 2 blocks the foreign key check of main's INSERT into uplinks."""
    kinds, error, delays = WAIT, "cabling import failed", {"zeroize": [3]}
    postgres = SWITCHES + "; CREATE TABLE uplinks(switch_id int REFERENCES switches, port text)"

    def run_decommission(self) -> None:
        wait_slot(1)
        with connect_postgres(False) as database:
            run_sql(database, "DELETE FROM switches WHERE id = 2")
            apply_commands("zeroize")

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "SET statement_timeout = 900")
        wait_slot(4)
        try:
            for switch_id in (1, 2):
                run_sql(database, "INSERT INTO uplinks VALUES (%s, 'et1')", switch_id)
        except database.Error:
            request_json("PUT", "/imports/7", {"state": "partial"})
            raise SystemExit("cabling import failed")


class SiteAdvisoryLockPolledInVain(NetworkScenario):
    """rollout holds the advisory lock of the site while it pushes, and main polls for it until its deadline."""
    kinds, error, postgres, delays = WAIT, "change window missed", SWITCHES, {"commit": [1.1] * 3}

    def run_rollout(self) -> None:
        database = connect_postgres()
        wait_slot(1)
        run_sql(database, "SELECT pg_advisory_lock(hashtext(%s))", "ams")
        for index in range(3):
            apply_commands(f"load mtu et{index} 9000", "commit")

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(4)
        statement = "SELECT pg_try_advisory_lock(hashtext(%s))"
        poll_until(lambda: run_sql(database, statement, "ams")[0][0], 1, "change window missed")


class UnindexedSiteUpdateLocksAllRows(NetworkScenario):
    """stamp's open UPDATE by an unindexed column locks every row, so main's UPDATE of another row times out."""
    kinds, error, mysql, delays = WAIT, "Lock wait timeout", SWITCHES, {"PUT /cmdb": [3.5]}
    shell = {"main": """wait_slot 4; mariadb --skip-print-query-on-error "$PGDATABASE" \\
-e "SET innodb_lock_wait_timeout = 1; UPDATE switches SET firmware = '8.0' WHERE id = 2" """}

    def run_stamp(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "UPDATE switches SET firmware = '7.2' WHERE site = 'ams'")
        request_json("PUT", "/cmdb", {"site": "ams"})
        database.commit()


class NightlyTableCopyBlocksWriter(NetworkScenario):
    """An unrecorded backup holds LOCK TABLES READ, so main's UPDATE exceeds the read timeout of PyMySQL."""
    kinds, error, mysql, unrecorded = WAIT, "Lost connection", SWITCHES, ("backup",)
    shell = {"backup": "wait_slot 1; query_mysql 'LOCK TABLES switches READ; SELECT * FROM switches; DO SLEEP(3)'"}

    def run_main(self) -> None:
        database = connect_mysql(read_timeout=1)
        wait_slot(4)
        run_sql(database, "UPDATE switches SET firmware = %s WHERE id = 1", apply_commands("get version"))


class DiscoveryUpsertWaitsForOpenInsert(NetworkScenario):
    """ztp inserted switch 5 without committing, so the upsert of one of main's workers times out on that key."""
    kinds, error, mysql, delays = WAIT, "1 of 3 workers failed", SWITCHES, {"bootstrap": [3.5]}

    def run_ztp(self) -> None:
        database = connect_mysql(False)
        wait_slot(1)
        run_sql(database, "INSERT INTO switches VALUES (5, 'ams', '7.0')")
        apply_commands("bootstrap sw5")
        database.commit()

    def store_switch(self, switch_id: int) -> None:
        database = connect_mysql(init_command="SET innodb_lock_wait_timeout = 1")
        run_sql(database, "INSERT INTO switches VALUES (%s, 'ams', '7.1') ON DUPLICATE KEY UPDATE site = 'ams'",
                switch_id)

    def run_main(self) -> None:
        wait_slot(4)
        with ThreadPoolExecutor(3) as executor:
            futures = [executor.submit(self.store_switch, switch_id) for switch_id in (3, 5, 7)]
        error_count = sum(future.exception() is not None for future in futures)
        require_condition(not error_count, f"{error_count} of 3 workers failed")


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


class EtcdctlMutexHeldByRebalance(NetworkScenario):
    """rebalance holds the etcd mutex of the fabric for 3.5 s, so `timeout` ends main's `etcdctl lock`."""
    kinds, error = WAIT, "drain did not start"
    shell = {"rebalance": 'wait_slot 0; etcdctl lock "$PREFIX/fabric" sleep 3.5',
             "main": """wait_slot 4; timeout 1.5 etcdctl lock "$PREFIX/fabric" true 2>>jobs.log ||
exit_with_error 'drain did not start'"""}


class ApprovalSweptBeforePoll(NetworkScenario):
    """janitor deletes the prefix that contains approver's flag before main polls for it, so main times out."""
    kinds, error = "observed_write overwritten_write write_conflict", "approval never arrived"
    bystanders = ("telemetry", "approver")
    shell = {"approver": 'wait_slot 0; etcdctl put "$PREFIX/changes/88/approved" yes',
             "janitor": 'wait_slot 3; etcdctl del --prefix "$PREFIX/changes/"'}

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(7)
        poll_until(lambda: client.get(get_etcd_key("changes/88/approved"))[0], 1, "approval never arrived")


class MacImportHoldsSqliteWriter(NetworkScenario):
    """collect keeps a SQLite write transaction open during a slow device query, past main's busy timeout."""
    kinds, error, setup, delays = WAIT, "database is locked", SQLITE_SETUP, {"get mac": [3]}
    shell = {"main": "wait_slot 4; sqlite3 -cmd '.timeout 900' state.db 'DELETE FROM macs WHERE port = 2'"}

    def run_collect(self) -> None:
        wait_slot(1)
        with sqlite3.connect("state.db") as database:
            database.execute("DELETE FROM macs")
            database.execute("INSERT INTO macs VALUES (?)", [apply_commands("get mac table")])


class LazyCursorBlocksSqliteCommit(NetworkScenario):
    """export calls the API while it iterates over a cursor, and its shared lock makes main's COMMIT time out."""
    kinds, error, setup, delays = WAIT, "database is locked", SQLITE_SETUP, {"PUT /macs": [3]}

    def run_export(self) -> None:
        wait_slot(1)
        for (port,) in connect_sqlite().execute("SELECT port FROM macs"):
            request_json("PUT", f"/macs/{port}", {})

    def run_main(self) -> None:
        wait_slot(4)
        with sqlite3.connect("state.db", timeout=0.9) as database:
            apply_commands("set admin et9 up")
            database.execute("INSERT INTO macs VALUES (9)")


class RubyExportStallsNodeLookup(NetworkScenario):
    """report's export occupies the only worker of the inventory, so main's fetch is aborted by its timeout."""
    kinds, error, is_serial, delays = WAIT, "lookup failed: ", True, {"GET /export": [3.5]}
    documents = {"/racks/4": {"units": 42}}
    shell = {"report": """wait_slot 1; ruby -rnet/http -e 'Net::HTTP.get(URI(ENV["API"] + "/export?limit=0"))'""",
             "main": """wait_slot 4; node -e 'fetch(process.env.API + "/racks/4", {signal: AbortSignal.timeout(1200)})
.then(reply => reply.json()).catch(error => { console.error("lookup failed: " + error.name); process.exit(1) })'"""}


class ExclusiveModeHeldThroughReview(NetworkScenario):
    """acl stays in exclusive configuration mode during a slow review call, and main's retries reach its deadline."""
    kinds, error, delays = WAIT, "could not start editing", {"PUT /review": [3]}
    shell = {"acl": """open_device; wait_slot 1; run_cli configure exclusive; run_cli load acl mgmt ssh
call_api PUT /review '{}'; run_cli commit; run_cli exit"""}

    def try_edit(self) -> bool:
        try:
            return bool(apply_commands("configure exclusive", "load ntp server 10.0.0.5", "commit", "exit"))
        except RuntimeError:
            return False

    def run_main(self) -> None:
        wait_slot(4)
        poll_until(self.try_edit, 1, "could not start editing", 0.3)


class PerlSupportBundleStallsAsyncPoll(NetworkScenario):
    """bundle's slow command occupies the serial device agent, so main's asyncio read times out."""
    kinds, error, is_serial, delays = WAIT, "TimeoutError", True, {"request support": [3]}
    shell = {"bundle": r"""wait_slot 2; perl -MIO::Socket::INET -e '
$s = IO::Socket::INET->new("127.0.0.1:$ENV{DEVICE_PORT}"); print $s "request support information\n"; print scalar <$s>
' >bundle.txt"""}

    async def read_optics(self) -> None:
        reader, writer = await asyncio.open_connection("127.0.0.1", get_port("DEVICE_PORT"))
        writer.write(b"get optics et1\n")
        await asyncio.wait_for(reader.readline(), 1)

    def run_main(self) -> None:
        wait_slot(4)
        asyncio.run(self.read_optics())


class RebootInterruptsPortRollout(NetworkScenario):
    """patch reboots the device between two of main's commands, so the second has no reply before its timeout."""
    kinds, error = "timeout half_applied observed_write", "timed out"
    shell = {"patch": "open_device; wait_slot 3; run_cli request reboot"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        time.sleep(max(0, state.get("boot_deadline", 0) - time.monotonic()))
        if words == ["request", "reboot"]:
            state["boot_deadline"] = time.monotonic() + 3
        return None

    def run_main(self) -> None:
        for slot in (1, 6):
            wait_slot(slot)
            apply_commands(f"set vlan et{slot} 40", timeout=1)
            request_json("PUT", f"/ports/et{slot}", {"vlan": 40})


class BackgroundCompressorInheritsFlock(NetworkScenario):
    """rotate exits, but its background child inherited the flock descriptor, so main polls until its deadline."""
    kinds, error = WAIT, "archive is busy"
    shell = {"rotate": "wait_slot 1; exec 9>archive.lock; flock 9; (sleep 3; gzip <jobs.log >old.gz) 2>&- &"}

    def try_lock(self, lock_file: Any) -> bool:
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            return False
        return True

    def run_main(self) -> None:
        wait_slot(4)
        with open("archive.lock", "w") as lock_file:
            poll_until(lambda: self.try_lock(lock_file), 1, "archive is busy")


class DhcpLockDirectoryHeldForReload(NetworkScenario):
    """leases holds the lock directory during a slow reload, so main's mkdir retries run out."""
    kinds, error, delays = WAIT, "reservation not added", {"PUT /dhcp": [3]}
    shell = {"leases": "wait_slot 1; mkdir dhcp.lock; call_api PUT /dhcp/reload '{}'; rmdir dhcp.lock",
             "main": """wait_slot 4; attempt=0
until mkdir dhcp.lock 2>/dev/null; do ((++attempt < 5)) || exit_with_error 'reservation not added'; sleep 0.2; done
echo 'host sw9' >>dhcpd.conf; rmdir dhcp.lock"""}


class RemotePackageLockStallsParamiko(NetworkScenario):
    """update's SSH command holds a lock on the device for 5 s, so the read of main's SSH command times out."""
    kinds, error, setup, server = WAIT, "[Tt]imeout", daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"update": f'wait_slot 0; {daemons.SSH_COMMAND} "flock $PWD/packages.lock sleep 5"'}

    def run_main(self) -> None:
        client = daemons.connect_ssh("current_key")
        wait_slot(8)
        client.exec_command(f"flock {os.getcwd()}/packages.lock echo installed", timeout=2)[1].read()


class SlowSensorOidStallsSnmpd(NetworkScenario):
    """sensors queries an OID whose handler blocks the single thread of snmpd, so main's snmpget times out."""
    kinds, error, server = WAIT, "Timeout", daemons.SNMP_SERVER
    files = {"sensor.sh": "sleep 3; echo $2; echo integer; echo 41\n"}
    setup = 'printf "rocommunity public 127.0.0.1\\npass .1.3.6.1.4.1.8072.9 /bin/sh $PWD/sensor.sh\\n" >snmpd.conf'
    shell = {"sensors": f"wait_slot 1; snmpget -t 8 -r 0 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.4.1.8072.9.1",
             "main": f"wait_slot 4; snmpget -t 0.5 -r 1 -c public {daemons.SNMP_OPTIONS} 1.3.6.1.2.1.1.3.0"}


class DrainNoticePublishedBeforeSubscribe(NetworkScenario):
    """drain publishes its completion before main subscribes, so main waits for a message that it has missed."""
    kinds, error, control_slots = "timeout early_read lost_wakeup", "traffic still present", {"drain": 5}
    shell = {"drain": "open_device; wait_slot 2; run_cli set cost et1 65535; call_redis publish events:drained sw1"}

    def run_main(self) -> None:
        subscription = connect_redis().pubsub(ignore_subscribe_messages=True)
        wait_slot(5)
        subscription.subscribe("events:drained")
        poll_until(subscription.get_message, 1.5, "traffic still present")
