"""The first set: races with no timeout."""
import json
import pathlib
import threading

import redis  # type: ignore[import]
import sqlalchemy
import sqlalchemy.orm

from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


class OrmLostUpdate(Scenario):
    """picker and packer both read stock 1 through the ORM, and packer overwrites picker's decrement."""
    kinds, error = "lost_update", "cycle count is off"
    postgres = "CREATE TABLE stock(id int PRIMARY KEY, quantity int); INSERT INTO stock VALUES (1, 50), (2, 9)"

    def remove_stock(self, count: int, slot: int) -> None:
        engine = sqlalchemy.create_engine("postgresql://")
        item_class = type("Item", (), {})
        table = sqlalchemy.Table("stock", sqlalchemy.MetaData(), autoload_with=engine)
        sqlalchemy.orm.registry().map_imperatively(item_class, table)
        with sqlalchemy.orm.Session(engine) as session:
            wait_slot(1)
            item = session.get(item_class, 1)
            wait_slot(slot)
            item.quantity -= count
            session.commit()

    def run_picker(self) -> None:
        self.remove_stock(3, 3)

    def run_packer(self) -> None:
        self.remove_stock(5, 4)

    def run_main(self) -> None:
        wait_slot(6)
        require_condition(run_sql(connect_postgres(), "SELECT sum(quantity) FROM stock")[0][0] == 51,
                          "cycle count is off")


class MySQLCheckThenInsert(Scenario):
    """signup and main both find the login free, and main's INSERT violates the unique index."""
    kinds, error = "check_then_insert", "onboarding aborted"
    mysql = "CREATE TABLE logins(id int AUTO_INCREMENT PRIMARY KEY, name varchar(20) UNIQUE)"

    def create_login(self, slot: int) -> None:
        database = connect_mysql()
        wait_slot(0)
        if not run_sql(database, "SELECT id FROM logins WHERE name = %s", "ravi"):
            wait_slot(slot)
            run_sql(database, "INSERT INTO logins(name) VALUES (%s)", "ravi")

    def run_signup(self) -> None:
        self.create_login(2)

    def run_main(self) -> None:
        try:
            self.create_login(3)
        except Exception:
            raise SystemExit("onboarding aborted")


class UplinkWriteSkew(Scenario):
    """left and right each see the other uplink enabled and drain their own, over HTTP."""
    kinds, error = "write_skew", "site is isolated"
    documents = {"/uplinks/a": {"enabled": True}, "/uplinks/b": {"enabled": True}}

    def drain_uplink(self, own: str, other: str, slot: int) -> None:
        wait_slot(0)
        if call_api("GET", f"/uplinks/{other}").json()["enabled"]:
            wait_slot(slot)
            call_api("PUT", f"/uplinks/{own}", {"enabled": False})

    def run_left(self) -> None:
        self.drain_uplink("a", "b", 2)

    def run_right(self) -> None:
        self.drain_uplink("b", "a", 3)

    def run_main(self) -> None:
        wait_slot(5)
        require_condition(any(call_api("GET", f"/uplinks/{name}").json()["enabled"] for name in "ab"),
                          "site is isolated")


class PostgresDeadlock(Scenario):
    """main and refund update wallets 1 and 2 in opposite orders, and main is the victim of the deadlock."""
    kinds, error = "deadlock", "transfer rolled back"
    postgres = "CREATE TABLE wallets(id int PRIMARY KEY, cents int); INSERT INTO wallets VALUES (1, 90), (2, 90)"

    def transfer_cents(self, source: int, target: int, slot: int) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "UPDATE wallets SET cents = cents - 5 WHERE id = %s", source)
        wait_slot(slot)
        run_sql(database, "UPDATE wallets SET cents = cents + 5 WHERE id = %s", target)
        database.commit()

    def run_refund(self) -> None:
        self.transfer_cents(2, 1, 4)

    def run_main(self) -> None:
        try:
            self.transfer_cents(1, 2, 2)
        except Exception:
            raise SystemExit("transfer rolled back")


class HalfWrittenFile(Scenario):
    """main reads topology.json between two writes of generator."""
    kinds, error = "intermediate_read early_read", "JSONDecodeError"
    files = {"topology.json": '{"nodes": []}'}
    shell = {"generator": """wait_slot 0; { echo '{"nodes": ['; wait_slot 4; echo '"a", "b"]}'; } >topology.json"""}

    def run_main(self) -> None:
        wait_slot(2)
        print(json.loads(pathlib.Path("topology.json").read_text())["nodes"])


class EtcdEarlyRead(Scenario):
    """main reads the etcd key `primary` before elector writes it."""
    kinds, error = "early_read", "nowhere to send"
    shell = {"elector": 'wait_slot 5; etcdctl put "$PREFIX/primary" db-2',
             "main": 'wait_slot 0; host=$(etcdctl get --print-value-only "$PREFIX/primary"); wait_slot 8\n'
                     '[[ -n $host ]] || exit_with_error "nowhere to send the dump"'}


class QueueOrder(Scenario):
    """attacher's job reaches the Redis list before creator's, so main attaches a volume that does not exist."""
    kinds, error = "reordering", "KeyError"
    shell = {"creator": "wait_slot 2; call_redis rpush jobs create:vol9",
             "attacher": "wait_slot 0; call_redis rpush jobs attach:vol9"}

    def run_main(self) -> None:
        client, volumes = connect_redis(), {}
        wait_slot(5)
        while job := client.lpop("jobs"):
            action, volume = job.split(":")
            if action == "create":
                volumes[volume] = 0
            else:
                volumes[volume] += 1


class ThreadsLoseHashUpdate(Scenario):
    """Two threads of main read the field `used` of pool:v4, and the second overwrites the first's increment."""
    kinds, error = "lost_update", "leaked an address"

    def run_main(self) -> None:
        client = connect_redis()

        def allocate_address(slot: int) -> None:
            used = int(client.hget("pool:v4", "used") or 0)
            wait_slot(slot)
            client.hset("pool:v4", "used", used + 1)

        threads = [threading.Thread(target=allocate_address, args=(slot,)) for slot in (2, 3)]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        require_condition(client.hget("pool:v4", "used") == "2", "leaked an address")


class DeviceOverwrittenAcrossRuns(Scenario):
    """baseline, in another run, sets the port's VLAN between main's write and its verification."""
    kinds, error, other_run = "overwritten_write", "verification failed", ("baseline",)

    def run_baseline(self) -> None:
        wait_slot(2)
        Device().send_command("set port eth3 vlan 1")

    def run_main(self) -> None:
        device = Device()
        wait_slot(0)
        device.send_command("set port eth3 vlan 310")
        device.send_command("set port eth4 vlan 320")
        wait_slot(4)
        vlans = [device.send_command(f"show port {port} vlan") for port in ("eth3", "eth4")]
        require_condition(vlans == ["310", "320"], "verification failed")


class ListedThenDeleted(Scenario):
    """janitor deletes spool/b.msg between main's listing and its open."""
    kinds, error = "check_then_act", "batch incomplete"
    files = {"spool/a.msg": "one", "spool/b.msg": "two"}
    shell = {"janitor": "wait_slot 2; rm spool/b.msg"}

    def run_main(self) -> None:
        wait_slot(0)
        paths = sorted(pathlib.Path("spool").iterdir())
        wait_slot(4)
        try:
            print([path.read_text() for path in paths])
        except OSError:
            raise SystemExit("batch incomplete")


class ShellCounterFile(Scenario):
    """Two background subshells of main read the file `serial`, and the second overwrites the first's increment."""
    kinds, error = "lost_update", "zone would not propagate"
    files = {"serial": "2040\n"}
    shell = {"main": 'increment_serial() { local n; n=$(cat serial); wait_slot "$1"; echo $((n + 1)) >serial; }\n'
                     'increment_serial 2 & increment_serial 4 & wait\n'
                     '[[ $(cat serial) == 2042 ]] || exit_with_error "zone would not propagate"'}


class DoubleBookedRoom(Scenario):
    """first and second both count no booking of room 5, and both insert one."""
    kinds, error = "check_then_insert write_skew", "calendar is inconsistent"
    postgres = "CREATE TABLE bookings(id serial PRIMARY KEY, room int, guest text)"

    def book_room(self, guest: str, slot: int) -> None:
        with sqlalchemy.create_engine("postgresql://").begin() as connection:
            wait_slot(0)
            if not connection.execute("SELECT count(*) FROM bookings WHERE room = 5").scalar():
                wait_slot(slot)
                connection.execute("INSERT INTO bookings(room, guest) VALUES (5, %s)", guest)

    def run_first(self) -> None:
        self.book_room("ana", 2)

    def run_second(self) -> None:
        self.book_room("bo", 3)

    def run_main(self) -> None:
        wait_slot(5)
        rooms = run_sql(connect_postgres(), "SELECT room FROM bookings")
        require_condition(len(rooms) == len(set(rooms)), "calendar is inconsistent")


class MySQLOnCallSkew(Scenario):
    """ana and bo each count two engineers on call, and each goes off call."""
    kinds, error = "write_skew", "IndexError"
    mysql = "CREATE TABLE rota(name char(3) PRIMARY KEY, active int); INSERT INTO rota VALUES ('ana', 1), ('bo', 1)"

    def leave_rota(self, name: str, slot: int) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        if run_sql(database, "SELECT count(*) FROM rota WHERE active = 1")[0][0] > 1:
            wait_slot(slot)
            run_sql(database, "UPDATE rota SET active = 0 WHERE name = %s", name)
        database.commit()

    def run_ana(self) -> None:
        self.leave_rota("ana", 2)

    def run_bo(self) -> None:
        self.leave_rota("bo", 3)

    def run_main(self) -> None:
        wait_slot(5)
        print(run_sql(connect_mysql(), "SELECT name FROM rota WHERE active = 1")[0])


class EtcdLostMember(Scenario):
    """joiner, in another run, overwrites main's addition to the etcd key `members` after a stale read."""
    kinds, error, other_run = "lost_update overwritten_write", "not registered", ("joiner",)
    etcd_values = {"members": "n1"}
    read = 'wait_slot 0; members=$(etcdctl get --print-value-only "$PREFIX/members")\n'
    shell = {"joiner": read + 'wait_slot 7; etcdctl put "$PREFIX/members" "$members,n3"',
             "main": read + 'wait_slot 4; etcdctl put "$PREFIX/members" "$members,n2"; wait_slot 11\n'
                            '[[ $(etcdctl get "$PREFIX/members") == *n2* ]] || exit_with_error "not registered"'}


class StaleCacheFill(Scenario):
    """filler reads the price, editor changes it and clears the cache, and filler then caches the old price."""
    kinds, error = "stale_write", "storefront disagrees"
    postgres = "CREATE TABLE prices(sku int PRIMARY KEY, cents int); INSERT INTO prices VALUES (1, 1999)"

    def run_filler(self) -> None:
        cents = run_sql(connect_postgres(), "SELECT cents FROM prices WHERE sku = 1")[0][0]
        wait_slot(4)
        connect_redis().set("cache:price:1", cents)

    def run_editor(self) -> None:
        wait_slot(2)
        run_sql(connect_postgres(), "UPDATE prices SET cents = 2499 WHERE sku = 1")
        connect_redis().delete("cache:price:1")

    def run_main(self) -> None:
        wait_slot(6)
        cents = run_sql(connect_postgres(), "SELECT cents FROM prices WHERE sku = 1")[0][0]
        require_condition(connect_redis().get("cache:price:1") in (None, str(cents)), "storefront disagrees")


class EtagConflict(Scenario):
    """tagger patches /zones/lab between main's GET and its conditional PUT, which gets 412."""
    kinds, error = "write_conflict check_then_act", "record not saved"
    documents = {"/zones/lab": {"ttl": 60}}
    shell = {"tagger": """wait_slot 2; curl -s -X PATCH -d '{"owner": "net"}' "$API/zones/lab" """}

    def run_main(self) -> None:
        reply = call_api("GET", "/zones/lab")
        wait_slot(4)
        reply = call_api("PUT", "/zones/lab", {**reply.json(), "ttl": 5}, headers={"If-Match": reply.headers["ETag"]})
        require_condition(reply.ok, "record not saved")


class AuditReadSkew(Scenario):
    """mover's transaction commits between main's reads of the two accounts."""
    kinds, error = "read_skew", "money vanished"
    postgres = "CREATE TABLE accounts(id int PRIMARY KEY, cents int); INSERT INTO accounts VALUES (1, 500), (2, 500)"

    def run_mover(self) -> None:
        database = connect_postgres(False)
        wait_slot(2)
        run_sql(database, "UPDATE accounts SET cents = cents + 70 WHERE id = 1")
        run_sql(database, "UPDATE accounts SET cents = cents - 70 WHERE id = 2")
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        total = run_sql(database, "SELECT cents FROM accounts WHERE id = 1")[0][0]
        wait_slot(4)
        total += run_sql(database, "SELECT cents FROM accounts WHERE id = 2")[0][0]
        require_condition(total == 1000, "money vanished")


class LateSubscriber(Scenario):
    """builder publishes on `ready` before main subscribes."""
    kinds, error = "missed_message", "no image after"
    shell = {"builder": "wait_slot 0; call_redis publish ready image-77"}

    def run_main(self) -> None:
        subscription = connect_redis().pubsub()
        wait_slot(2)
        subscription.subscribe("ready")
        subscription.get_message(timeout=1)
        require_condition(subscription.get_message(timeout=0.8), "no image after waiting")


class SharedTemporaryFile(Scenario):
    """west overwrites rendered.cfg between main's write and its read, so main uploads west's configuration."""
    kinds, error = "overwritten_write", "wrong site"
    shell = {"west": "wait_slot 2; echo site=west >rendered.cfg",
             "main": 'wait_slot 0; echo site=east >rendered.cfg; wait_slot 4\n'
                     'grep -q east rendered.cfg || exit_with_error "refusing to upload for the wrong site"'}


class ForeignKeyParentDeleted(Scenario):
    """cleanup deletes the empty project between main's check and its INSERT of a task."""
    kinds, error = "check_then_act write_conflict write_skew", "import rejected"
    postgres = ("CREATE TABLE projects(id int PRIMARY KEY); INSERT INTO projects VALUES (4);"
                "CREATE TABLE tasks(id serial, project int REFERENCES projects)")
    shell = {"cleanup": "wait_slot 1; psql -c 'DELETE FROM projects WHERE id = 4'"}

    def run_main(self) -> None:
        database = connect_postgres()
        if run_sql(database, "SELECT 1 FROM projects WHERE id = 4"):
            wait_slot(5)
            try:
                run_sql(database, "INSERT INTO tasks(project) VALUES (4)")
            except Exception:
                raise SystemExit("import rejected")


class ThreadReadsBeforeUpload(Scenario):
    """main's first thread requests /artifacts/app before its second thread uploads it."""
    kinds, error = "early_read", "KeyError"

    def run_main(self) -> None:
        def upload_artifact() -> None:
            wait_slot(3)
            call_api("PUT", "/artifacts/app", {"digest": "ab12"})

        thread = threading.Thread(target=upload_artifact)
        thread.start()
        wait_slot(1)
        artifact = call_api("GET", "/artifacts/app").json()
        thread.join()
        print(artifact["digest"])


class WatchAborted(Scenario):
    """topup changes the watched key `credits`, so main's EXEC is aborted."""
    kinds, error = "write_conflict", "purchase declined"
    redis_values = {"credits": "10"}
    shell = {"topup": "wait_slot 2; call_redis incrby credits 5"}

    def run_main(self) -> None:
        with connect_redis().pipeline() as pipeline:
            pipeline.watch("credits")
            credits = int(pipeline.get("credits"))
            wait_slot(4)
            pipeline.multi()
            pipeline.set("credits", credits - 1)
            try:
                pipeline.execute()
            except redis.WatchError:
                raise SystemExit("purchase declined")
