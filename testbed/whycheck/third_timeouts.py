"""The third set: timeouts in network management scripts that another client causes."""
import asyncio
import os
import select
import telnetlib
import time
from typing import Any, Optional

import psycopg2
import requests  # type: ignore[import]
import tenacity

import daemons
from scenario import (Device, Scenario, call_api, connect_postgres, require_condition, run_sql, wait_slot)


class FirmwareMirrorConnectionLimit(Scenario):
    """prefetch's slow download holds nginx's only permitted connection, so main gets 503 until its deadline."""
    kinds, error = "lock_wait timeout", "image was not staged"
    setup = "head -c 50000 /dev/zero >spine.bin; echo image >leaf.bin"
    server = daemons.format_nginx_server(r"limit_conn_zone \$server_port zone=mirror:1m;",
                                         "limit_conn mirror 1; limit_rate 10k;")
    shell = {"prefetch": 'wait_slot 0; wget -q -O /dev/null "http://127.0.0.1:$SERVER_PORT/spine.bin"',
             "main": 'for slot in 3 5 7; do wait_slot $slot\n'
                     'curl -sf "http://127.0.0.1:$SERVER_PORT/leaf.bin" && exit\n'
                     'done; exit_with_error "image was not staged before the deadline"'}


class RateLimiterQueueFilled(Scenario):
    """crawler's burst fills the queue of nginx's rate limiter, so main's request is delayed past its timeout."""
    kinds, error = "timeout lock_wait", "source of truth is unreachable"
    files = {"devices.json": "[]", "circuits.json": "[]"}
    server = daemons.format_nginx_server(r"limit_req_zone \$server_port zone=api:1m rate=2r/s;",
                                         "limit_req zone=api burst=20;")
    shell = {"crawler": 'wait_slot 0; curl -sf -Z --parallel-immediate '
                        '"http://127.0.0.1:$SERVER_PORT/devices.json?page=[1-8]"'}

    def run_main(self) -> None:
        wait_slot(3)
        try:
            requests.get(daemons.get_server_url("/circuits.json"), timeout=1)
        except requests.Timeout:
            raise SystemExit("source of truth is unreachable")


class ConcurrentIndexWaitsForCollector(Scenario):
    """main's CREATE INDEX CONCURRENTLY waits for collector's open transaction, which inserted into `flows`."""
    kinds, error, postgres = "lock_wait", "maintenance overran", "CREATE TABLE flows(source inet, octets int)"
    shell = {"main": "wait_slot 3; PGOPTIONS='-c statement_timeout=900' psql -c "
                     "'CREATE INDEX CONCURRENTLY ON flows(source)' 2>/dev/null "
                     "|| exit_with_error 'maintenance overran'"}

    def run_collector(self) -> None:
        import psycopg  # type: ignore[import]
        with psycopg.connect("") as database:
            for slot in (0, 6, 12):
                wait_slot(slot)
                database.execute("INSERT INTO flows VALUES (%s, %s)", (f"192.0.2.{slot}", 1500))


class InterfaceInsertWaitsForDeviceRow(Scenario):
    """The foreign key check of main's INSERT waits for the row of `devices` that rma locked, and asyncpg times out."""
    kinds, error = "lock_wait", "TimeoutError"
    postgres = ("CREATE TABLE devices(id int PRIMARY KEY, serial text); INSERT INTO devices VALUES (4, 'a'), (5, 'b');"
                "CREATE TABLE interfaces(device_id int REFERENCES devices, name text)")

    def run_rma(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "SELECT serial FROM devices WHERE id = 4 FOR UPDATE")
        wait_slot(12)
        database.commit()

    def run_discovery(self) -> None:
        wait_slot(2)
        run_sql(connect_postgres(), "INSERT INTO interfaces VALUES (5, 'xe0')")

    async def insert_interface(self) -> None:
        import asyncpg  # type: ignore[import]
        database = await asyncpg.connect(command_timeout=0.8)
        wait_slot(3)
        await database.execute("INSERT INTO interfaces VALUES ($1, $2)", 4, "xe1")

    def run_main(self) -> None:
        asyncio.run(self.insert_interface())


class ArpReloadBlocksLookup(Scenario):
    """reloader, in another run, truncated `arp` in an open transaction, so timeout(1) ends main's psql SELECT."""
    kinds, error, other_run = "lock_wait", "host cannot be located", ("reloader",)
    postgres = "CREATE TABLE arp(address inet, port text); INSERT INTO arp VALUES ('192.0.2.9', 'ge3')"
    shell = {"reloader": """wait_slot 0; { echo 'BEGIN; TRUNCATE arp;'; wait_slot 13
echo "INSERT INTO arp VALUES ('192.0.2.9', 'ge3'); COMMIT;"; } | psql""",
             "main": """wait_slot 4; timeout 1.2 psql -Atc "SELECT port FROM arp WHERE address = '192.0.2.9'" ||
exit_with_error 'host cannot be located'"""}


class GitIndexLockedDuringHook(Scenario):
    """archiver's `git commit -a` holds index.lock during a slow hook, so main's retries of `git add` run out."""
    kinds, error = "lock_wait", "snapshot was not taken"
    setup = daemons.GIT_SETUP + r"printf '#!/bin/sh\nsleep 3.5\n' | install /dev/stdin configs/.git/hooks/pre-commit"
    shell = {"archiver": "cd configs; echo 'ntp on' >>edge1.cfg; wait_slot 0; git commit -qam Archive",
             "main": "cd configs; wait_slot 3; echo 'hostname edge3' >edge3.cfg\n"
                     "for slot in 4 6 8; do wait_slot $slot; git add edge3.cfg 2>/dev/null && exit; done\n"
                     "exit_with_error 'snapshot was not taken in time'"}


class ConsoleLineOccupied(Scenario):
    """logger's idle session occupies the console server's only line, so main's command gets no reply."""
    kinds, error = "timeout lock_wait", "switch looks dead"
    documents = {"uptime": "41d", "logging": "empty"}
    server = ('exec socat "TCP-LISTEN:$SERVER_PORT,bind=127.0.0.1,reuseaddr,fork,max-children=1" '
              'TCP:127.0.0.1:$DEVICE_PORT')

    def run_logger(self) -> None:
        wait_slot(0)
        with telnetlib.Telnet("127.0.0.1", int(os.environ["SERVER_PORT"])) as console:
            console.write(b"show logging\n")
            console.read_until(b"\n")
            wait_slot(12)

    def run_main(self) -> None:
        wait_slot(3)
        with telnetlib.Telnet("127.0.0.1", int(os.environ["SERVER_PORT"])) as console:
            console.write(b"show uptime\n")
            require_condition(console.read_until(b"\n", 1), "switch looks dead")


class ConfirmTimerExpiresDuringLockWait(Scenario):
    """main waits for approver's row lock between `commit confirmed` and `confirm`, so the device's timer expires."""
    kinds, error = "lock_wait", "change did not persist"
    postgres = "CREATE TABLE changes(id int PRIMARY KEY, state text); INSERT INTO changes VALUES (31, 'open')"

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[0] == "commit":
            state["deadline"] = time.monotonic() + int(words[2])
        return "% rolled back" if words[0] == "confirm" and time.monotonic() > state["deadline"] else None

    def run_approver(self) -> None:
        database = connect_postgres(False)
        wait_slot(0)
        run_sql(database, "SELECT state FROM changes WHERE id = 31 FOR UPDATE")
        wait_slot(11)
        database.commit()

    def run_main(self) -> None:
        database, device = connect_postgres(), Device()
        wait_slot(2)
        device.send_command("commit confirmed 1")
        run_sql(database, "UPDATE changes SET state = 'applied' WHERE id = 31")
        require_condition(device.send_command("confirm") == "ok", "change did not persist")


class RemoteLockHeldOverSSH(Scenario):
    """upgrader's ssh command holds apply.lock on the router, so main's paramiko command for that lock times out."""
    kinds, error = "lock_wait", "router did not acknowledge"
    setup, server = daemons.SSH_SETUP, daemons.SSH_SERVER
    shell = {"upgrader": f'wait_slot 0; {daemons.SSH_COMMAND} "flock $PWD/apply.lock sleep 4"'}

    def run_main(self) -> None:
        client = daemons.connect_ssh("current_key")
        wait_slot(8)
        try:
            client.exec_command(f"flock {os.getcwd()}/apply.lock echo applied", timeout=1.2)[1].read()
        except OSError:
            raise SystemExit("router did not acknowledge")


class PollersExhaustConnectionLimit(Scenario):
    """east and west hold both connections that the role may open, so main's retries reach their deadline."""
    kinds, error = "lock_wait timeout", "RetryError"
    setup = 'psql -d postgres -c "CREATE ROLE poller_$PGDATABASE LOGIN CONNECTION LIMIT 2"'
    postgres = "SELECT 1"

    def poll_database(self, end_slot: int = 12) -> None:
        database = psycopg2.connect(user="poller_" + os.environ["PGDATABASE"])
        run_sql(database, "SELECT now()")
        wait_slot(end_slot)
        database.close()

    run_east = run_west = poll_database

    def run_main(self) -> None:
        wait_slot(3)
        tenacity.Retrying(stop=tenacity.stop_after_delay(1), wait=tenacity.wait_fixed(0.3))(self.poll_database, 0)


class AbandonedShutdownAppliesLate(Scenario):
    """drainer's PUT times out but is applied later, after main enabled the peer, and so disables it again."""
    kinds, error = "unknown_outcome overwritten_write", "traffic was not restored"
    documents = {"/bgp/peers/7": {"enabled": True}}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        if body == {"enabled": False}:
            time.sleep(2)
        return None

    def run_drainer(self) -> None:
        wait_slot(0)
        try:
            call_api("PUT", "/bgp/peers/7", {"enabled": False}, timeout=0.5)
        except requests.Timeout:
            print("drain skipped")

    def run_main(self) -> None:
        wait_slot(5)
        call_api("PUT", "/bgp/peers/7", {"enabled": True})
        wait_slot(12)
        require_condition(call_api("GET", "/bgp/peers/7").json()["enabled"], "traffic was not restored")


class SNMPAgentBusyWithOptics(Scenario):
    """optics requests an OID whose handler blocks the single-threaded snmpd, so main's snmpget times out."""
    kinds, error = "timeout lock_wait", "node marked down"
    files = {"snmpd.conf": "rocommunity lab 127.0.0.1\npass .1.3.6.1.4.1.8072.9999 /bin/sh optics_handler\n",
             "optics_handler": 'sleep 3.5; echo "$2"; echo integer; echo 7\n'}
    setup = 'sed -i "s|optics_handler|$PWD/&|" snmpd.conf'
    server = daemons.SNMP_SERVER
    shell = {"optics": f"wait_slot 0; snmpget -c lab -t 9 -r 0 {daemons.SNMP_OPTIONS} .1.3.6.1.4.1.8072.9999.1",
             "main": f"wait_slot 4; snmpget -c lab -t 0.5 -r 1 {daemons.SNMP_OPTIONS} .1.3.6.1.2.1.1.3.0 2>/dev/null "
                     "|| exit_with_error 'node marked down'"}


class NotificationHeldByOpenTransaction(Scenario):
    """provisioner's NOTIFY is in a transaction that commits only after main's wait for it has timed out."""
    kinds, error, postgres = "timeout early_read lock_wait", "turn-up stalled", "SELECT 1"

    def run_provisioner(self) -> None:
        database = connect_postgres(False)
        wait_slot(3)
        run_sql(database, "NOTIFY circuit_ready, 'c81'")
        wait_slot(11)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        run_sql(database, "LISTEN circuit_ready")
        wait_slot(1)
        require_condition(select.select([database], [], [], 1.3)[0], "turn-up stalled")
