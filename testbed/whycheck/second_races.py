"""The second set: races with no timeout."""
import asyncio
import json
import multiprocessing
import os
import pathlib

import pymysql  # type: ignore[import]
import redis.asyncio  # type: ignore[import]
import sqlalchemy

from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


class CurlJqLostTag(Scenario):
    """security and finance both fetch /vms/8 and add a tag with jq, and finance overwrites security's."""
    kinds, error = "lost_update", "compliance scan"
    documents = {"/vms/8": {"tags": ["base"]}}
    update = ('wait_slot 0; vm=$(curl -s "$API/vms/8"); wait_slot {}\n'
              """jq -c '.tags += ["{}"]' <<<"$vm" | curl -s -X PUT -d @- "$API/vms/8" """)
    shell = {"security": update.format(3, "patched"), "finance": update.format(5, "billed"),
             "main": """wait_slot 8; curl -s "$API/vms/8" | jq -e '.tags | index("patched")' ||\n"""
                     'exit_with_error "compliance scan failed"'}


class DuplicateReceiptNumber(Scenario):
    """north and south both read the same max(number), and both insert its successor."""
    kinds, error = "check_then_insert write_skew", "tax export"
    mysql = ("CREATE TABLE receipts(id int AUTO_INCREMENT PRIMARY KEY, number int, shop text);"
             "INSERT INTO receipts(number) VALUES (700)")

    def issue_receipt(self, shop: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(0)
        number = run_sql(database, "SELECT max(number) FROM receipts")[0][0] + 1
        wait_slot(slot)
        run_sql(database, "INSERT INTO receipts(number, shop) VALUES (%s, %s)", number, shop)

    def run_north(self) -> None:
        self.issue_receipt("north", 2)

    def run_south(self) -> None:
        self.issue_receipt("south", 3)

    def run_main(self) -> None:
        wait_slot(5)
        duplicates = run_sql(connect_mysql(), "SELECT number FROM receipts GROUP BY number HAVING count(*) > 1")
        require_condition(not duplicates, "tax export refused")


class RebootLimitExceeded(Scenario):
    """one and two both find the set `rebooting` empty, and both join it."""
    kinds, error = "write_skew check_then_insert check_then_act", "quorum at risk"

    def start_reboot(self, host: str, slot: int) -> None:
        client = connect_redis()
        wait_slot(0)
        if client.scard("rebooting") < 1:
            wait_slot(slot)
            client.sadd("rebooting", host)

    def run_one(self) -> None:
        self.start_reboot("db1", 2)

    def run_two(self) -> None:
        self.start_reboot("db2", 3)

    def run_main(self) -> None:
        wait_slot(5)
        require_condition(len(connect_redis().smembers("rebooting")) <= 1, "quorum at risk")


class RepeatableReadConflict(Scenario):
    """meter updates the row after main's snapshot, so main's UPDATE is a serialization failure."""
    kinds, error = "write_conflict", "could not serialize"
    postgres = "CREATE TABLE quotas(id int PRIMARY KEY, used int, cap int); INSERT INTO quotas VALUES (1, 4, 10)"
    shell = {"meter": "wait_slot 2; psql -c 'UPDATE quotas SET used = used + 1 WHERE id = 1'"}

    def run_main(self) -> None:
        with sqlalchemy.create_engine("postgresql://", isolation_level="REPEATABLE READ").begin() as connection:
            cap = connection.execute("SELECT cap FROM quotas WHERE id = 1").scalar()
            wait_slot(6)
            connection.execute("UPDATE quotas SET cap = %s WHERE id = 1", cap * 2)


class OldSnapshotAfterNotification(Scenario):
    """main's MySQL snapshot predates producer's committed INSERT, of which Redis then notifies it."""
    kinds, error = "stale_read early_read", "IndexError"
    mysql = "CREATE TABLE builds(id int PRIMARY KEY, branch text); INSERT INTO builds VALUES (1, 'old')"

    def run_producer(self) -> None:
        wait_slot(2)
        run_sql(connect_mysql(), "INSERT INTO builds VALUES (2, 'dev')")
        connect_redis().rpush("built", 2)

    def run_main(self) -> None:
        database = connect_mysql(False)
        run_sql(database, "SELECT branch FROM builds WHERE id = 1")
        build = int(connect_redis().blpop("built", 10)[1])
        print(run_sql(database, "SELECT branch FROM builds WHERE id = %s", build)[0])


class EnqueuedBeforeCommit(Scenario):
    """web enqueues the job before it commits the row, so main looks the row up too early."""
    kinds, error = "early_read", "dropping the job"
    postgres = "CREATE TABLE uploads(id int PRIMARY KEY, name text)"

    def run_web(self) -> None:
        database = connect_postgres(False)
        wait_slot(1)
        run_sql(database, "INSERT INTO uploads VALUES (31, 'cat.png')")
        connect_redis().lpush("thumbnails", 31)
        wait_slot(4)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        upload = int(connect_redis().brpop("thumbnails", 10)[1])
        require_condition(run_sql(database, "SELECT name FROM uploads WHERE id = %s", upload), "dropping the job")


class PaginationSkipsRow(Scenario):
    """expirer deletes a row of the first page between main's two pages, so OFFSET skips a row."""
    kinds, error = "phantom_read non_repeatable_read read_skew check_then_act", "mirror is incomplete"
    postgres = "CREATE TABLE peers(id int PRIMARY KEY); INSERT INTO peers VALUES (1), (2), (3), (4)"

    def run_expirer(self) -> None:
        wait_slot(2)
        run_sql(connect_postgres(), "DELETE FROM peers WHERE id = 1")

    def run_main(self) -> None:
        database = connect_postgres()
        rows = run_sql(database, "SELECT id FROM peers ORDER BY id LIMIT 2 OFFSET 0")
        wait_slot(4)
        rows += run_sql(database, "SELECT id FROM peers ORDER BY id LIMIT 2 OFFSET 2")
        require_condition((3,) in rows, "mirror is incomplete")


class TunnelEndsInterleaved(Scenario):
    """rekey and rollback write the keys of both ends of a tunnel in opposite orders."""
    kinds, error = "write_cycle", "link stays down"

    def set_keys(self, ends: str, key: str, slot: int) -> None:
        device = Device()
        for index, end in enumerate(ends.split()):
            wait_slot(slot + 2 * index)
            device.send_command(f"set tunnel {end} psk-id {key}")

    def run_rekey(self) -> None:
        self.set_keys("near far", "k2027", 0)

    def run_rollback(self) -> None:
        self.set_keys("far near", "k2026", 1)

    def run_main(self) -> None:
        wait_slot(6)
        device = Device()
        keys = [device.send_command(f"show tunnel {end} psk-id") for end in ("near", "far")]
        require_condition(keys[0] == keys[1], "link stays down")


class ForkedWorkersReplaceManifest(Scenario):
    """Two forked children read manifest.json and rename a new version over it, and the second loses the first's."""
    kinds, error = "lost_update", "AssertionError"
    files = {"manifest.json": "[]"}

    def add_entry(self, entry: str, slot: int) -> None:
        entries = json.loads(pathlib.Path("manifest.json").read_text())
        wait_slot(slot)
        pathlib.Path(entry + ".tmp").write_text(json.dumps(entries + [entry]))
        os.replace(entry + ".tmp", "manifest.json")

    def run_main(self) -> None:
        children = [multiprocessing.Process(target=self.add_entry, args=item) for item in (("arm", 2), ("x86", 4))]
        for child in children:
            child.start()
        for child in children:
            child.join()
        assert len(json.loads(pathlib.Path("manifest.json").read_text())) == 2


class ChecksumOfOtherRelease(Scenario):
    """publisher, in another run, replaces the package and its checksum between main's reads of the two."""
    kinds, error, other_run = "read_skew", "download is corrupt", ("publisher",)
    files = {"package": "aaa", "package.length": "3"}
    shell = {"publisher": "wait_slot 2; printf bbbbb >package; printf 5 >package.length"}

    def run_main(self) -> None:
        package = pathlib.Path("package").read_text()
        wait_slot(5)
        require_condition(len(package) == int(pathlib.Path("package.length").read_text()), "download is corrupt")


class TaskClaimedTwice(Scenario):
    """first and second both select the pending task and both claim it, so both send its mail."""
    kinds, error = "lost_update check_then_act", "customer complained"
    postgres = "CREATE TABLE tasks(id int PRIMARY KEY, owner text); INSERT INTO tasks VALUES (6, NULL)"
    documents = {"/mail": []}

    def claim_task(self, owner: str, slot: int) -> None:
        database = connect_postgres()
        wait_slot(0)
        for (task,) in run_sql(database, "SELECT id FROM tasks WHERE owner IS NULL"):
            wait_slot(slot)
            run_sql(database, "UPDATE tasks SET owner = %s WHERE id = %s", owner, task)
            call_api("POST", "/mail", {"task": task})

    def run_first(self) -> None:
        self.claim_task("first", 2)

    def run_second(self) -> None:
        self.claim_task("second", 3)

    def run_main(self) -> None:
        wait_slot(6)
        require_condition(len(call_api("GET", "/mail").json()) == 1, "customer complained")


class EtcdCompareFails(Scenario):
    """scaler changes `replicas` between main's read and its transaction, whose comparison fails."""
    kinds, error = "write_conflict check_then_act", "resize not applied"
    etcd_values = {"replicas": "3"}
    shell = {"scaler": 'wait_slot 4; etcdctl put "$PREFIX/replicas" 5',
             "main": 'count=$(etcdctl get --print-value-only "$PREFIX/replicas"); wait_slot 8\n'
                     """result=$(printf 'value("%s") = "%s"\\n\\nput %s 4\\n\\n\\n' "$PREFIX/replicas" "$count" """
                     '"$PREFIX/replicas" | etcdctl txn)\n'
                     '[[ $result == SUCCESS* ]] || exit_with_error "resize not applied"'}


class CoroutinesLoseScore(Scenario):
    """Two coroutines of main read the score of `eu` in a sorted set, and the second overwrites the first's."""
    kinds, error = "lost_update", "weights do not add up"

    async def add_weights(self) -> float:
        client = redis.asyncio.Redis(host="127.0.0.1", port=int(os.environ["REDIS_PORT"]))
        await client.zadd("weights", {"eu": 10})

        async def add_weight(weight: int) -> None:
            score = await client.zscore("weights", "eu")
            await asyncio.sleep(weight / 10)
            await client.zadd("weights", {"eu": score + weight})

        await asyncio.gather(add_weight(3), add_weight(6))
        return float(await client.zscore("weights", "eu"))

    def run_main(self) -> None:
        require_condition(asyncio.run(self.add_weights()) == 19, "weights do not add up")


class SessionRemovedAfterScan(Scenario):
    """logout deletes a session between main's SCAN and its GET."""
    kinds, error = "check_then_act non_repeatable_read", "TypeError"
    redis_values = {"session:a": "{}", "session:b": "{}"}
    shell = {"logout": "wait_slot 1; call_redis unlink session:b"}

    def run_main(self) -> None:
        client = connect_redis()
        keys = sorted(client.scan_iter("session:*"))
        wait_slot(4)
        print([json.loads(client.get(key)) for key in keys])


class MySQLLockUpgradeDeadlock(Scenario):
    """main and partner both hold a shared lock on the row, and both try to update it."""
    kinds, error = "deadlock", "reservation lost"
    mysql = "CREATE TABLE seats(id int PRIMARY KEY, free int); INSERT INTO seats VALUES (1, 9)"

    def reserve_seat(self, slot: int) -> None:
        database = connect_mysql(False)
        run_sql(database, "SELECT free FROM seats WHERE id = 1 LOCK IN SHARE MODE")
        wait_slot(slot)
        run_sql(database, "UPDATE seats SET free = free - 1 WHERE id = 1")
        database.commit()

    def run_partner(self) -> None:
        self.reserve_seat(1)

    def run_main(self) -> None:
        try:
            self.reserve_seat(3)
        except pymysql.OperationalError:
            raise SystemExit("reservation lost")


class StreamEventsSwapped(Scenario):
    """closer's event reaches the Redis stream before opener's, so main ends with the ticket open."""
    kinds, error = "reordering", "backlog is not empty"
    shell = {"closer": "wait_slot 0; call_redis xadd events '*' state closed",
             "opener": "wait_slot 2; call_redis xadd events '*' state open"}

    def run_main(self) -> None:
        wait_slot(5)
        require_condition(connect_redis().xrange("events")[-1][1]["state"] == "closed", "backlog is not empty")
