"""Writes that depend on a stale read of another key."""
from typing import Any, Optional

from fleet import FleetScenario, get_json
from operations import NetworkScenario, apply_commands, request_json
from scenario import (Device, Scenario, call_api, connect_mysql, connect_postgres, connect_redis, require_condition,
                      run_sql, wait_slot)


class NextVniAllocatedTwice(NetworkScenario):
    """tenant and main read the same MAX(vni) and insert the same successor, so the device rejects main's segment."""
    kinds, error = "write_skew check_then_insert check_then_act", "device rejected"
    mysql = "CREATE TABLE segments(vni int, owner text); INSERT INTO segments VALUES (5000, 'core')"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% already exists" if words[0] == "set" and " ".join(words[1:-1]) in state else None

    def create_segment(self, owner: str, slot: int) -> None:
        database = connect_mysql()
        wait_slot(2)
        vni = run_sql(database, "SELECT MAX(vni) + 1 FROM segments")[0][0]
        wait_slot(slot)
        run_sql(database, "INSERT INTO segments VALUES (%s, %s)", vni, owner)
        apply_commands(f"set vni {vni} {owner}")

    def run_tenant(self) -> None:
        self.create_segment("red", 4)

    def run_main(self) -> None:
        self.create_segment("blue", 6)


class BothSpinesDrainedAfterPrecheck(NetworkScenario):
    """main and optics each see two active spines and drain a different one, which leaves none."""
    kinds, error = "write_skew", "pod is isolated"
    postgres = "CREATE TABLE spines(id int PRIMARY KEY, active bool); INSERT INTO spines VALUES (1, true), (2, true)"
    template = """count_active() {{ query_postgres 'SELECT count(*) FROM spines WHERE active'; }}
wait_slot 1; (($(count_active) > 1)) || exit 0
wait_slot {0}; query_postgres 'UPDATE spines SET active = false WHERE id = {1}'
"""
    shell = {"optics": template.format(4, 1),
             "main": template.format(6, 2) + "(($(count_active) > 0)) || exit_with_error 'pod is isolated'"}


class PgBothUplinksDrained(FleetScenario):
    """main and optics each see two active uplinks and drain a different one, so the site has none left."""
    kinds, error = "write_skew", "site is isolated"
    postgres = ("CREATE TABLE uplinks(name text PRIMARY KEY, is_active bool);"
                "INSERT INTO uplinks VALUES ('xe0', true), ('xe1', true)")

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "ping":
            return "100% loss" if state.get("admin xe0") == state.get("admin xe1") == "down" else "0% loss"
        return None

    def drain_uplink(self, name: str, read_slot: int, write_slot: int) -> None:
        with connect_postgres(False) as database:
            wait_slot(read_slot)
            if run_sql(database, "SELECT count(*) FROM uplinks WHERE is_active")[0][0] > 1:
                wait_slot(write_slot)
                run_sql(database, "UPDATE uplinks SET is_active = false WHERE name = %s", name)
                Device().send_command(f"set admin {name} down")

    def run_optics(self) -> None:
        self.drain_uplink("xe1", 0, 4)

    def run_main(self) -> None:
        self.drain_uplink("xe0", 2, 6)
        require_condition(Device().send_command("ping core") == "0% loss", "site is isolated")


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


class PoeBudgetOversubscribed(NetworkScenario):
    """main and cameras both check the sum of allocations and then insert one, so the total exceeds the budget."""
    kinds, error = "write_skew check_then_insert", "post-check failed"
    mysql = "CREATE TABLE allocations(port int PRIMARY KEY, watts int); INSERT INTO allocations VALUES (1, 300)"

    def allocate_power(self, port: int) -> Any:
        database = connect_mysql()
        wait_slot(1)
        if run_sql(database, "SELECT sum(watts) FROM allocations")[0][0] + 60 <= 370:
            wait_slot(port)
            run_sql(database, "INSERT INTO allocations VALUES (%s, 60)", port)
        return database

    def run_cameras(self) -> None:
        self.allocate_power(4)

    def run_main(self) -> None:
        rows = run_sql(self.allocate_power(7), "SELECT port, watts FROM allocations")
        require_condition(sum(watts for _, watts in rows) <= 370, "post-check failed")


class BothRouteReflectorsDrained(NetworkScenario):
    """main and patcher each see two active reflectors and drain a different one, so none remains active."""
    kinds, error = "write_skew", "traffic loss detected"
    postgres = "CREATE TABLE reflectors(id int PRIMARY KEY, up bool); INSERT INTO reflectors VALUES (1, 't'), (2, 't')"

    def drain_reflector(self, reflector_id: int, slot: int) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            if run_sql(database, "SELECT count(*) FROM reflectors WHERE up")[0][0] > 1:
                wait_slot(slot)
                run_sql(database, "UPDATE reflectors SET up = false WHERE id = %s", reflector_id)

    def run_patcher(self) -> None:
        self.drain_reflector(2, 4)

    def run_main(self) -> None:
        self.drain_reflector(1, 5)
        wait_slot(8)
        require_condition(run_sql(connect_postgres(), "SELECT 1 FROM reflectors WHERE up"), "traffic loss detected")


class CacheRefilledWithOldAddress(NetworkScenario):
    """portal caches the address that it read before main's update and invalidation, so main uses the old address."""
    kinds, error = "stale_write lost_update overwritten_write", "device rejected"
    documents = {"/hosts/7": {"ip": "old"}, "route new": "reachable"}

    def get_address(self, slot: int) -> str:
        client = connect_redis()
        if not (address := client.get("cache:host:7")):
            address = get_json("/hosts/7")["ip"]
            wait_slot(slot)
            client.setex("cache:host:7", 300, address)
        return address

    def run_portal(self) -> None:
        wait_slot(0)
        self.get_address(6)

    def run_main(self) -> None:
        wait_slot(3)
        request_json("PATCH", "/hosts/7", {"ip": "new"})
        connect_redis().delete("cache:host:7")
        wait_slot(9)
        apply_commands("show route " + self.get_address(9))
