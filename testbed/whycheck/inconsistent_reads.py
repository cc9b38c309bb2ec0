"""Reads of a stale or inconsistent state."""
import json
import pathlib
from typing import Any, Optional

from fleet import FleetScenario, get_json, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)
from shared_steps import STALE


class WarmerRestoresOldGateway(NetworkScenario):
    """warmer reads the row before main's update and fills the cache after main's invalidation. main reads it back."""
    kinds, error = STALE + " overwritten_write lost_update", "next hop does not answer"
    postgres = "CREATE TABLE subnets(id int PRIMARY KEY, gateway text); INSERT INTO subnets VALUES (1, '10.0.0.1')"

    def run_warmer(self) -> None:
        wait_slot(1)
        gateway = run_sql(connect_postgres(), "SELECT gateway FROM subnets WHERE id = 1")[0][0]
        wait_slot(5)
        connect_redis().setex("gateway:1", 300, gateway)

    def run_main(self) -> None:
        database, cache = connect_postgres(), connect_redis()
        wait_slot(3)
        run_sql(database, "UPDATE subnets SET gateway = '10.0.0.254' WHERE id = 1")
        cache.delete("gateway:1")
        wait_slot(8)
        gateway = cache.get("gateway:1") or run_sql(database, "SELECT gateway FROM subnets WHERE id = 1")[0][0]
        require_condition(gateway.endswith(".254"), "next hop does not answer")


class AccessPointRetiredDuringBatch(NetworkScenario):
    """retire deletes an access point that main has already listed, so main's batch stops halfway with a 404."""
    kinds, error = STALE + " half_applied", "status 404"
    documents = {"/aps": [1, 2, 3], "/aps/1": {}, "/aps/2": {}, "/aps/3": {}}
    shell = {"retire": "wait_slot 3; call_api DELETE /aps/3; call_api PUT /aps '[1, 2]'"}

    def run_main(self) -> None:
        wait_slot(1)
        for index in request_json("GET", "/aps"):
            wait_slot(index * 2)
            apply_commands(f"set channel ap{index} 36")
            request_json("PATCH", f"/aps/{index}", {"channel": 36})


class BillingTagInvalidatesCircuitEtag(NetworkScenario):
    """billing patches the circuit after main read it, so main's conditional PUT fails after the device changed."""
    kinds, error, documents = STALE + " write_conflict half_applied", "status 412", {"/circuits/9": {"rate": 100}}
    shell = {"billing": """wait_slot 3; call_api PATCH /circuits/9 '{"invoiced": true}'"""}

    def run_main(self) -> None:
        wait_slot(1)
        response = call_api("GET", "/circuits/9")
        apply_commands("set shaper et9 500")
        wait_slot(6)
        headers = {"If-Match": response.headers["ETag"]}
        request_json("PUT", "/circuits/9", {**response.json(), "rate": 500}, headers=headers)


class LoginPhraseRotatedAfterFetch(NetworkScenario):
    """rotate changes the password on the device and in Redis after main fetched it, so main's login is rejected."""
    kinds, error, redis_values = STALE, "device rejected", {"login:sw1": "winter"}
    shell = {"rotate": "open_device; wait_slot 3; run_cli set password spring; call_redis set login:sw1 spring"}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% access denied" if words[0] == "login" and words[1] != state.get("password", "winter") else None

    def run_main(self) -> None:
        wait_slot(1)
        password = connect_redis().get("login:sw1")
        request_json("PUT", "/backups/sw1", {"state": "running"})
        wait_slot(6)
        apply_commands("login " + password, "get configuration")


class RestOffsetPagination(FleetScenario):
    """retire deletes a device between main's requests for two pages, so the second page skips another device."""
    kinds, error = "read_skew write_conflict", "topology has a dangling link"
    documents = {"names": ["leaf1", "leaf2", "spine1", "spine2"]}
    shell = {"retire": "wait_slot 3; call_api DELETE /devices/leaf1"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.startswith("/devices?"):
            offset = int(path.rsplit("=", 1)[1])
            return 200, {"count": len(state["names"]), "results": state["names"][offset:offset + 2]}
        if method == "DELETE":
            state["names"].remove(path.split("/")[2])
            return 200, {}
        return None

    def run_main(self) -> None:
        names = []
        for offset in (0, 2):
            wait_slot(offset * 3)
            names += get_json(f"/devices?limit=2&offset={offset}")["results"]
        require_condition({"leaf2", "spine1"} <= set(names), "topology has a dangling link")


class PgTwoReadsSkew(FleetScenario):
    """builder commits a VRF and its interface between main's two SELECTs, so main has an interface with no VRF."""
    kinds, error = "read_skew", "StopIteration"
    postgres = ("CREATE TABLE vrfs(id int, name text); INSERT INTO vrfs VALUES (1, 'red');"
                "CREATE TABLE units(name text, vrf_id int); INSERT INTO units VALUES ('xe0.1', 1)")
    shell = {"builder": """wait_slot 3
query_postgres "INSERT INTO vrfs VALUES (2, 'blue'); INSERT INTO units VALUES ('xe0.2', 2)" """}

    def run_main(self) -> None:
        database, device = connect_postgres(False), Device()
        vrfs = run_sql(database, "SELECT id, name FROM vrfs")
        wait_slot(6)
        for unit, vrf_id in run_sql(database, "SELECT name, vrf_id FROM units"):
            device.send_command(f"set vrf {unit} {next(name for key, name in vrfs if key == vrf_id)}")


class MariaStaleSnapshot(FleetScenario):
    """main's repeatable-read snapshot predates registrar's commit, so main does not see the row that it is told of."""
    kinds, error, control_slots = "stale_read early_read", "unknown access point", {"registrar": 0, "main": 6}
    mysql = "CREATE TABLE access_points(id int PRIMARY KEY, channel int); INSERT INTO access_points VALUES (1, 6)"
    shell = {"registrar": "wait_slot 3; query_mysql 'INSERT INTO access_points VALUES (2, 11)'; call_redis rpush new 2"}

    def run_main(self) -> None:
        database = connect_mysql(False)
        wait_slot(0)
        print(run_sql(database, "SELECT count(*) FROM access_points"))
        _, point_id = connect_redis().blpop("new", 10)
        if not run_sql(database, "SELECT channel FROM access_points WHERE id = %s", int(point_id)):
            raise LookupError("unknown access point")


class HalfWrittenFile(Scenario):
    """main reads topology.json between two writes of generator."""
    kinds, error = "intermediate_read early_read", "JSONDecodeError"
    files = {"topology.json": '{"nodes": []}'}
    shell = {"generator": """wait_slot 0; { echo '{"nodes": ['; wait_slot 4; echo '"a", "b"]}'; } >topology.json"""}

    def run_main(self) -> None:
        wait_slot(2)
        print(json.loads(pathlib.Path("topology.json").read_text())["nodes"])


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


class SymlinkSwitchedMidDeploy(FleetScenario):
    """publisher switches the link `current` between main's reads of the variables and of the template."""
    kinds, error = "read_skew half_applied", "UndefinedError"
    files = {"v1/vars.json": '{"ntp": "a"}', "v1/base.j2": "set ntp {{ ntp }}",
             "v2/vars.json": '{"time": {"server": "a"}}', "v2/base.j2": "set ntp {{ time.server }}"}
    setup = "ln -s v1 current"
    shell = {"publisher": "wait_slot 3; ln -s v2 next; mv -T next current"}

    def run_main(self) -> None:
        import jinja2
        variables = json.loads(pathlib.Path("current/vars.json").read_text())
        device = Device()
        device.send_command("show system uptime")
        wait_slot(6)
        environment = jinja2.Environment(loader=jinja2.FileSystemLoader("current"))
        device.send_command(environment.get_template("base.j2").render(variables))


class RestTokenRotated(FleetScenario):
    """rotator replaces the API token after main read it from Redis, so main's second change is rejected with 403."""
    kinds, error = "stale_read write_conflict", "applied 1 of 2 changes"
    redis_values, documents = {"secrets:controller": "k1"}, {"key": "k1"}
    shell = {"rotator": """wait_slot 4; key=$(call_api POST /keys/rotate | jq -r .key)
call_redis set secrets:controller "$key" """}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path == "/keys/rotate":
            state["key"] = "k2"
            return 200, {"key": "k2"}
        return (403, {"error": "forbidden"}) if method == "PUT" and body["key"] != state["key"] else None

    def run_main(self) -> None:
        key = connect_redis().get("secrets:controller")
        applied_count = 0
        for slot, name in ((1, "guest"), (7, "staff")):
            wait_slot(slot)
            applied_count += call_api("PUT", f"/ssids/{name}", {"key": key, "band": 5}).ok
        require_condition(applied_count == 2, f"applied {applied_count} of 2 changes")


class RedisStaleCacheFill(FleetScenario):
    """lookup fills the cache with a row that it read before main's update and invalidation; main then reads that."""
    kinds, error = "stale_read lost_update", "new uplink does not answer"
    postgres = "CREATE TABLE uplinks(site text, port text); INSERT INTO uplinks VALUES ('ams', 'xe0')"
    documents = {"link xe0": "down", "link xe1": "up"}

    def get_uplink(self, fill_slot: int) -> str:
        client = connect_redis()
        if not (port := client.get("cache:uplink:ams")):
            port = run_sql(connect_postgres(), "SELECT port FROM uplinks WHERE site = 'ams'")[0][0]
            wait_slot(fill_slot)
            client.setex("cache:uplink:ams", 300, port)
        return str(port)

    def run_lookup(self) -> None:
        wait_slot(0)
        print(self.get_uplink(6))

    def run_main(self) -> None:
        wait_slot(3)
        run_sql(connect_postgres(), "UPDATE uplinks SET port = 'xe1' WHERE site = 'ams'")
        connect_redis().delete("cache:uplink:ams")
        wait_slot(9)
        require_condition(Device().send_command(f"show link {self.get_uplink(9)}") == "up",
                          "new uplink does not answer")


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


class ChecksumOfOtherRelease(Scenario):
    """publisher, in another run, replaces the package and its checksum between main's reads of the two."""
    kinds, error, other_run = "read_skew", "download is corrupt", ("publisher",)
    files = {"package": "aaa", "package.length": "3"}
    shell = {"publisher": "wait_slot 2; printf bbbbb >package; printf 5 >package.length"}

    def run_main(self) -> None:
        package = pathlib.Path("package").read_text()
        wait_slot(5)
        require_condition(len(package) == int(pathlib.Path("package.length").read_text()), "download is corrupt")


class OffsetPageSkipsDevice(NetworkScenario):
    """retire deletes a device between main's two pages, so the offset skips another device."""
    kinds, error = "phantom_read read_skew non_repeatable_read", "inventory is incomplete"
    documents = {"names": ["a1", "a2", "a3", "a4"]}
    shell = {"retire": "wait_slot 4; call_api DELETE /devices/a1"}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if path.startswith("/devices?offset="):
            offset = int(path[-1])
            return 200, {"count": len(state["names"]), "results": state["names"][offset:offset + 2]}
        if method == "DELETE":
            state["names"].remove(path[-2:])
            return 200, {}
        return None

    def run_main(self) -> None:
        pages = []
        for slot, offset in ((1, 0), (7, 2)):
            wait_slot(slot)
            pages.append(get_json(f"/devices?offset={offset}"))
        names = [name for page in pages for name in page["results"]]
        require_condition(len(names) == pages[0]["count"], "inventory is incomplete")


class TunnelEndsReadAcrossRekey(NetworkScenario):
    """rekey changes both tunnel ends in one transaction between main's two reads, so main pushes unequal keys."""
    kinds, error = "read_skew", "negotiation failed"
    postgres = "CREATE TABLE ends(side text PRIMARY KEY, psk text); INSERT INTO ends VALUES ('a', 'k1'), ('z', 'k1')"
    shell = {"rekey": "wait_slot 4; query_postgres \"UPDATE ends SET psk = 'k2'\"",
             "main": """open_device; slot=1; for side in a z; do wait_slot $slot; slot=7
run_cli set psk $side "$(query_postgres "SELECT psk FROM ends WHERE side = '$side'")"; done
run_cli negotiate || exit_with_error 'negotiation failed'"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% no proposal chosen" if words == ["negotiate"] and state["psk a"] != state["psk z"] else None


class SnapshotHidesCompletion(NetworkScenario):
    """main polls inside a REPEATABLE READ transaction that began before worker's update, so it never sees it."""
    kinds, error, control_slots = "stale_read early_read", "upgrade was not confirmed", {"worker": -6}
    mysql = "CREATE TABLE tasks(id int PRIMARY KEY, done int); INSERT INTO tasks VALUES (6, 0)"
    shell = {"worker": "wait_slot 5; query_mysql 'UPDATE tasks SET done = 1 WHERE id = 6'"}

    def run_main(self) -> None:
        database = connect_mysql(False)
        wait_slot(2)
        poll_until(lambda: run_sql(database, "SELECT done FROM tasks WHERE id = 6")[0][0], 2,
                   "upgrade was not confirmed")
