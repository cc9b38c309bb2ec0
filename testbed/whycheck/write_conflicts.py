"""Writes that are rejected because of another."""
import os
import pathlib
import shutil
import socket
import sqlite3
import sys
import time
from typing import Any, Optional

import psycopg2
import redis  # type: ignore[import]
import sqlalchemy

import daemons
from fleet import FleetScenario, connect_etcd, get_etcd_key, get_json, open_orm_session, poll_until, run_command
from operations import NetworkScenario, apply_commands
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


class FileSharedTemporaryName(FleetScenario):
    """east writes and renames the same temporary file as main, so main's own rename finds no file."""
    kinds, error = "write_conflict overwritten_write", "zone was not published"
    job = """wait_slot {}; call_api GET /records | jq -r '.[]' >zone.tmp; wait_slot {}
mv zone.tmp {}.zone 2>/dev/null || exit_with_error 'zone was not published'"""
    documents = {"/records": ["edge1 A 192.0.2.1"]}
    shell = {"main": job.format(0, 7, "west"), "east": job.format(2, 4, "east")}


class RestDeletedBetweenListAndGet(FleetScenario):
    """reaper, in another run, deletes a tunnel after main listed it, so main's GET returns an error body."""
    kinds, error, other_run = "write_conflict", "KeyError: 'peer'", ("reaper",)
    documents = {f"/tunnels/{index}": {"peer": f"192.0.2.{index}"} for index in (1, 2, 3)}
    shell = {"reaper": "wait_slot 3; call_api DELETE /tunnels/3"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (200, [key for key in state if key.startswith("/tunnels/")]) if path == "/tunnels" else None

    def run_main(self) -> None:
        device = Device()
        for index, url in enumerate(get_json("/tunnels")):
            wait_slot(index * 3)
            device.send_command("ping " + call_api("GET", url).json()["peer"])


class RestEtagConflictHalfApplied(FleetScenario):
    """autoscaler changes the pool after main read its ETag, so main's second PUT gets 412 after its first succeeded."""
    kinds, error = "write_conflict", "manual cleanup is required"
    documents = {"/pools/web": {"members": ["a"], "port": 80}, "/listeners/web": {"port": 80}}
    shell = {"autoscaler": """wait_slot 3; call_api PATCH /pools/web '{"members": ["a", "b"]}'"""}

    def run_main(self) -> None:
        responses = {path: call_api("GET", path) for path in ("/listeners/web", "/pools/web")}
        wait_slot(6)
        for path, response in responses.items():
            if not call_api("PUT", path, {**response.json(), "port": 443},
                            headers={"If-Match": response.headers["ETag"]}).ok:
                raise RuntimeError("manual cleanup is required")


class RedisScanThenGet(FleetScenario):
    """acknowledger deletes an alarm between main's SCAN and its GET, so main passes None to json.loads."""
    kinds, error = "write_conflict", "not NoneType"
    redis_values = {f"alarm:{index}": '{"severity": 2}' for index in (1, 2, 3)}
    shell = {"acknowledger": "wait_slot 3; call_redis get alarm:3; call_redis del alarm:3"}

    def run_main(self) -> None:
        import json
        client = connect_redis()
        for index, key in enumerate(sorted(client.scan_iter("alarm:*"))):
            wait_slot(index * 3)
            call_api("PUT", f"/incidents/{index}", json.loads(client.get(key)))


class PgParentDeleted(FleetScenario):
    """pruner deletes the empty LAG after main loaded it, so main's insert of a member violates the foreign key."""
    kinds, error = "write_conflict", "bundle was configured but not recorded"
    postgres = ("CREATE TABLE lags(id int PRIMARY KEY, name text); INSERT INTO lags VALUES (3, 'ae3');"
                "CREATE TABLE members(id serial PRIMARY KEY, lag_id int REFERENCES lags, port text)")
    shell = {"pruner": "wait_slot 4; query_postgres 'DELETE FROM lags WHERE id NOT IN (SELECT lag_id FROM members)'"}

    def run_main(self) -> None:
        session, model = open_orm_session("lags")
        wait_slot(1)
        lag = session.query(model).filter_by(name="ae3").one()
        Device().send_command(f"set lag xe2 {lag.name}")
        wait_slot(7)
        try:
            session.execute("INSERT INTO members(lag_id, port) VALUES (:id, 'xe2')", {"id": lag.id})
            session.commit()
        except Exception:
            session.rollback()
            raise SystemExit("bundle was configured but not recorded")


class RestJobSuperseded(FleetScenario):
    """compliance submits a deployment that supersedes main's job, so that job never reaches `success`."""
    kinds, error = "write_conflict timeout", "deployment timed out"
    shell = {"compliance": """wait_slot 3; call_api POST /deployments '{"target": "fw1"}'"""}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        start_times = state.setdefault("start_times", [])
        if path == "/deployments":
            start_times.append(time.monotonic())
            return 202, {"url": f"/deployments/{len(start_times)}"}
        if path.startswith("/deployments/"):
            if int(path.split("/")[2]) < len(start_times):
                return 200, {"status": "superseded"}
            return 200, {"status": "success" if time.monotonic() > start_times[-1] + 1.4 else "running"}
        return None

    def run_main(self) -> None:
        wait_slot(0)
        url = call_api("POST", "/deployments", {"target": "fw1"}).json()["url"]
        poll_until(lambda: get_json(url)["status"] in ("success", "failed"), 2.2, "deployment timed out", 0.3)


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


class DeviceContextInterleaved(FleetScenario):
    """labeler selects another interface on the shared console between main's `interface` and `shutdown` commands."""
    kinds, error = "write_conflict overwritten_write", "port is still forwarding"
    documents = {"status ge1": "up", "status ge2": "up"}
    shell = {"labeler": "open_device; wait_slot 3; send_command interface ge2; send_command description printer",
             "main": """open_device; wait_slot 0; send_command interface ge1; send_command description quarantined
wait_slot 6; send_command shutdown; send_command end
[[ $(send_command show status ge1) == down ]] || exit_with_error 'port is still forwarding'"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "interface":
            state["context"] = words[1]
        if words[0] == "shutdown":
            state["status " + state["context"]] = "down"
        return None


class FileCleanupRemovesStaging(FleetScenario):
    """janitor, in another run, deletes empty directories, and with them the one that main made and has not filled."""
    kinds, error, other_run = "write_conflict", "backup aborted: errno 2", ("janitor",)
    files = {"backups/old/edge1.cfg": "hostname edge1"}
    shell = {"janitor": "wait_slot 3; find backups -mindepth 1 -type d -empty -delete"}

    def run_main(self) -> None:
        os.makedirs("backups/today", exist_ok=True)
        pathlib.Path("download.cfg").write_text(Device().send_command("show system uptime"))
        wait_slot(6)
        try:
            shutil.copy("download.cfg", "backups/today/edge1.cfg")
        except OSError as error:
            raise SystemExit(f"backup aborted: errno {error.errno}")


class PgSerializationHalfApplied(FleetScenario):
    """poller updates the row after main's repeatable-read snapshot, so main's UPDATE fails after the device changed."""
    kinds, error = "write_conflict", "device and inventory now differ"
    postgres = "CREATE TABLE ports(name text PRIMARY KEY, speed int, polls int); INSERT INTO ports VALUES ('e1', 10, 0)"
    shell = {"poller": """wait_slot 3; query_postgres "UPDATE ports SET polls = polls + 1" """}

    def run_main(self) -> None:
        database = connect_postgres(False)
        database.set_session(isolation_level="REPEATABLE READ")
        wait_slot(0)
        speed = run_sql(database, "SELECT speed FROM ports WHERE name = 'e1'")[0][0] * 10
        Device().send_command(f"set speed e1 {speed}")
        wait_slot(6)
        try:
            with database:
                run_sql(database, "UPDATE ports SET speed = %s WHERE name = 'e1'", speed)
        except psycopg2.Error:
            raise SystemExit("device and inventory now differ")


class MariaVersionCheckIgnored(FleetScenario):
    """annotator raises the row's version, so main's conditional UPDATE matches nothing, which main does not check."""
    kinds, error = "write_conflict lost_update", "drift detected after the change"
    mysql = ("CREATE TABLE peers(id int PRIMARY KEY, max_prefix int, note text, version int);"
             "INSERT INTO peers VALUES (3, 100, '', 1)")
    shell = {"annotator": """wait_slot 2
query_mysql "UPDATE peers SET note = 'ix', version = version + 1 WHERE id = 3" """}

    def run_main(self) -> None:
        database, device = connect_mysql(), Device()
        version = run_sql(database, "SELECT version FROM peers WHERE id = 3")[0][0]
        device.send_command("set max-prefix 3 500")
        wait_slot(5)
        run_sql(database, "UPDATE peers SET max_prefix = 500, version = %s WHERE id = 3 AND version = %s",
                version + 1, version)
        wait_slot(7)
        for peer_id, limit in run_sql(database, "SELECT id, max_prefix FROM peers"):
            require_condition(device.send_command(f"show max-prefix {peer_id}") == str(limit),
                              "drift detected after the change")


class EtcdCompareFails(FleetScenario):
    """failover puts the key between main's read and its compare-and-swap, after main has changed the device."""
    kinds, error, etcd_values = "write_conflict", "switchover is half applied", {"vrrp/master": "gw1"}

    def run_failover(self) -> None:
        wait_slot(3)
        run_command("etcdctl", "put", get_etcd_key("vrrp/master"), "gw3")

    def run_main(self) -> None:
        client, key = connect_etcd(), get_etcd_key("vrrp/master")
        wait_slot(0)
        master, _ = client.get(key)
        Device().send_command("set priority gw2 200")
        wait_slot(7)
        require_condition(client.replace(key, master, "gw2"), "switchover is half applied")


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


class EtcdTransactionIsRejected(Scenario):
    """scaler changes `replicas` between main's read and its transaction, whose comparison fails."""
    kinds, error = "write_conflict check_then_act", "resize not applied"
    etcd_values = {"replicas": "3"}
    shell = {"scaler": 'wait_slot 4; etcdctl put "$PREFIX/replicas" 5',
             "main": 'count=$(etcdctl get --print-value-only "$PREFIX/replicas"); wait_slot 8\n'
                     """result=$(printf 'value("%s") = "%s"\\n\\nput %s 4\\n\\n\\n' "$PREFIX/replicas" "$count" """
                     '"$PREFIX/replicas" | etcdctl txn)\n'
                     '[[ $result == SUCCESS* ]] || exit_with_error "resize not applied"'}


class GitPushBehindOtherBackup(NetworkScenario):
    """nightly pushes to the shared repository after main cloned it, so main's push is not a fast-forward."""
    kinds, error = "write_conflict lost_update check_then_act", "archive was not published"
    setup = daemons.GIT_SETUP + """git clone -q --bare configs origin.git; for name in main nightly; do
git clone -q origin.git $name; git -C $name config user.name backup; git -C $name config user.email backup@test; done"""
    shell = {"nightly": "cd nightly; echo ntp >>edge2.cfg; git commit -qam Backup; wait_slot 4; git push -q",
             "main": """cd main; wait_slot 0; git pull -q; echo lldp >>edge1.cfg; git commit -qam Backup; wait_slot 10
git push -q 2>../push.log || exit_with_error 'archive was not published'"""}


class VersionCheckMissesAfterTagging(NetworkScenario):
    """tagger increments the row's version after main read it, so main's conditional UPDATE changes no row."""
    kinds, error = "write_conflict check_then_act", "change could not be recorded"
    mysql = "CREATE TABLE trunks(id int PRIMARY KEY, vlans text, version int); INSERT INTO trunks VALUES (1, '10', 4)"
    shell = {"tagger": "wait_slot 4; query_mysql 'UPDATE trunks SET version = version + 1 WHERE id = 1'"}

    def run_main(self) -> None:
        cursor = connect_mysql().cursor()
        wait_slot(1)
        cursor.execute("SELECT vlans, version FROM trunks WHERE id = 1")
        vlans, version = cursor.fetchone()
        apply_commands(f"set trunk ae1 {vlans},20")
        wait_slot(7)
        row_count = cursor.execute("UPDATE trunks SET vlans = %s, version = version + 1 WHERE id = 1 AND version = %s",
                                   (vlans + ",20", version))
        require_condition(row_count, "change could not be recorded")


class WatchedPoolChangesOnce(NetworkScenario):
    """release modifies the set that main watches, so main's EXEC is aborted and main does not retry."""
    kinds, error = "write_conflict", "WatchError"
    setup = 'redis-cli -p "$REDIS_PORT" sadd vni:free 5001 5002'
    shell = {"release": "wait_slot 4; call_redis sadd vni:free 5009"}

    def run_main(self) -> None:
        with connect_redis().pipeline() as pipeline:
            wait_slot(1)
            pipeline.watch("vni:free")
            vni = min(pipeline.smembers("vni:free"))
            apply_commands(f"load vni blue {vni}")
            wait_slot(7)
            pipeline.multi()
            pipeline.smove("vni:free", "vni:used", vni).execute()


class PreconditionFailsAfterComment(NetworkScenario):
    """annotate changes the pool after main read its ETag, so main's PUT fails after the device was changed."""
    kinds, error, documents = "write_conflict", "left partially applied", {"/pools/web": {"members": ["w1"]}}
    shell = {"annotate": "wait_slot 4; call_api PATCH /pools/web '{\"owner\": \"noc\"}'"}

    def run_main(self) -> None:
        wait_slot(1)
        response = call_api("GET", "/pools/web")
        apply_commands("set admin w2 up")
        wait_slot(7)
        result = call_api("PUT", "/pools/web", {"members": ["w1", "w2"]},
                          headers={"If-Match": response.headers["ETag"]})
        call_api("PUT", "/tickets/31", {"note": "attempted"})
        require_condition(result.ok, "change left partially applied")


class SubnetSwapLosesComparison(NetworkScenario):
    """allocator advances the next subnet in etcd after main read it, so main's compare-and-swap fails."""
    kinds, error, etcd_values = "write_conflict check_then_act", "allocation failed", {"subnets/next": "8"}

    def allocate_subnet(self, read_slot: int, write_slot: int) -> None:
        client, key = connect_etcd(), get_etcd_key("subnets/next")
        wait_slot(read_slot)
        value = client.get(key)[0]
        wait_slot(write_slot)
        require_condition(client.replace(key, value, str(int(value) + 1)), "allocation failed")

    def run_allocator(self) -> None:
        self.allocate_subnet(3, 4)

    def run_main(self) -> None:
        self.allocate_subnet(1, 8)


class SerializationFailureAfterPush(NetworkScenario):
    """meter updates the row after main's REPEATABLE READ snapshot, so main's update fails after the device changed."""
    kinds, error = "write_conflict", "could not serialize"
    postgres = "CREATE TABLE policers(id int PRIMARY KEY, rate int, drops int); INSERT INTO policers VALUES (1, 5, 0)"
    shell = {"meter": "wait_slot 4; query_postgres 'UPDATE policers SET drops = drops + 9 WHERE id = 1'"}

    def run_main(self) -> None:
        session, model = open_orm_session("policers", isolation_level="REPEATABLE READ")
        wait_slot(1)
        policer = session.get(model, 1)
        apply_commands(f"set policer gold {policer.rate * 2}")
        wait_slot(7)
        policer.rate *= 2
        try:
            session.commit()
        except Exception as error:
            sys.exit(f"rate change failed: {error.__cause__}")


class GitPushBehindRemote(Scenario):
    """nightly pushes to the shared repository between main's pull and its push, which is then rejected."""
    kinds, error = "write_conflict", "backup was not published"
    setup = daemons.GIT_SETUP + """git clone -q --bare configs origin.git
for name in main nightly; do git clone -q -c user.name=$name -c user.email=$name@test origin.git $name; done"""
    shell = {"nightly": "cd nightly; echo 'ntp on' >>edge1.cfg; git commit -qam Save; wait_slot 4; git push -q",
             "main": "cd main; git pull -q; echo 'lldp on' >>edge2.cfg; git commit -qam Save; wait_slot 10\n"
                     "git push -q 2>/dev/null || exit_with_error 'backup was not published'"}


class FirewallRuleIndexShifted(Scenario):
    """blocker inserts a rule at index 0 between main's listing and its DELETE by index, which removes another rule."""
    kinds, error = "write_conflict lost_update", "management access would be lost"
    documents = {"/firewall/rules": ["permit ssh", "permit telnet"]}
    shell = {"blocker": """wait_slot 2; curl -sf -d '"deny scanner"' "$API/firewall/rules" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if method == "POST":
            state[path].insert(0, body)
            return 201, {}
        if method == "DELETE":
            del state["/firewall/rules"][int(path.rsplit("/", 1)[1])]
            return 200, {}
        return None

    def run_main(self) -> None:
        index = call_api("GET", "/firewall/rules").json().index("permit telnet")
        wait_slot(5)
        call_api("DELETE", f"/firewall/rules/{index}")
        require_condition("permit ssh" in call_api("GET", "/firewall/rules").json(), "management access would be lost")


class SqliteDeviceRenamed(Scenario):
    """renamer changes the hostname in SQLite between main's SELECT and its UPDATE, which then matches no row."""
    kinds, error = "write_conflict overwritten_write", "audit result was dropped"
    setup = """sqlite3 inventory.db "CREATE TABLE nodes(name, audited); INSERT INTO nodes VALUES ('sw1', 0)" """
    shell = {"renamer": """wait_slot 2; sqlite3 inventory.db "UPDATE nodes SET name = 'oslo-sw1'" """}

    def run_main(self) -> None:
        database = sqlite3.connect("inventory.db", isolation_level=None)
        ((name,),) = database.execute("SELECT name FROM nodes WHERE NOT audited").fetchall()
        Device().send_command("show version")
        wait_slot(6)
        require_condition(database.execute("UPDATE nodes SET audited = 1 WHERE name = ?", (name,)).rowcount,
                          "audit result was dropped")


class UnixSocketPathStillBound(Scenario):
    """old still has the Unix socket, so main's bind fails."""
    kinds, error = "write_conflict lock_wait", "control socket"

    def run_old(self) -> None:
        with socket.create_server("control.sock", family=socket.AF_UNIX):
            wait_slot(6)

    def run_main(self) -> None:
        wait_slot(2)
        try:
            socket.create_server("control.sock", family=socket.AF_UNIX)
        except OSError:
            raise SystemExit("control socket")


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
