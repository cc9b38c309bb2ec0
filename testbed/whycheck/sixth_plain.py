"""The sixth set: failures with no race."""
import asyncio
import contextlib
import socket
import sys
import urllib.request
from typing import Any, Optional

import psycopg2
import requests  # type: ignore[import]

import daemons
from fleet import get_json, open_orm_session, poll_until
from operations import NetworkScenario, apply_commands, get_port, request_json
from scenario import Device, connect_postgres, connect_redis, run_sql, wait_slot


class AgentRestartsMidChange(NetworkScenario):
    """The device agent closes the connection on main's second command."""
    kinds, error, has_race = "network_error", "session closed", False

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        if words[:2] == ["set", "macsec"]:
            raise ConnectionError
        return None

    def run_main(self) -> None:
        wait_slot(2)
        apply_commands("set keychain k1 on", "set macsec et1 k1", "commit")


class NullPrimaryAddressInInventory(NetworkScenario):
    """A device has had no primary address from the start, and main subscripts the null value."""
    kinds, error, has_race = "script_error unexpected_value", "not subscriptable", False
    documents = {"/devices": [{"primary_ip": {"address": "10.0.0.1"}}, {"primary_ip": None}]}

    def run_main(self) -> None:
        wait_slot(2)
        for device in get_json("/devices"):
            apply_commands("ping " + device["primary_ip"]["address"])


class ReadOnlyTokenForbidden(NetworkScenario):
    """main's token permits only reads, so the inventory refuses the PATCH that follows the change of the device."""
    kinds, error, has_race, documents = "error_reply", "status 403", False, {"/interfaces/4": {"mtu": 1500}}

    def handle_http(self, state: dict[str, Any], method: str, path: str, body: Any) -> Optional[tuple[int, Any]]:
        return (403, {"detail": "permission denied"}) if method == "PATCH" else None

    def run_main(self) -> None:
        wait_slot(2)
        if get_json("/interfaces/4")["mtu"] != 9000:
            apply_commands("set mtu ge4 9000")
            request_json("PATCH", "/interfaces/4", {"mtu": 9000})


class SwallowedErrorAbortsTransaction(NetworkScenario):
    """main ignores the error for a description that is too long, so the next statement of its transaction fails."""
    kinds, error, has_race = "error_reply", "transaction is aborted", False
    postgres = "CREATE TABLE descriptions(body varchar(8))"

    def run_main(self) -> None:
        wait_slot(2)
        with connect_postgres(False) as database:
            with contextlib.suppress(psycopg2.DataError):
                run_sql(database, "INSERT INTO descriptions VALUES (%s)", "uplink to the core")
            apply_commands("set description ge1 uplink")
            run_sql(database, "SELECT count(*) FROM descriptions")


class ColumnMissingAfterRelease(NetworkScenario):
    """main's query uses a column that the schema has never had."""
    kinds, error, has_race = "error_reply", "billing export failed", False
    mysql = "CREATE TABLE bills(id int, quota int)"
    shell = {"main": """wait_slot 2
query_mysql 'SELECT id, commit_rate FROM bills' 2>export.log >bills.tsv || exit_with_error 'billing export failed'"""}


class CollectorPortRefuses(NetworkScenario):
    """Nothing listens on the port of the flow collector, so main's Perl client is refused."""
    kinds, error, has_race = "network_error error", "registration failed", False
    files = {"register.pl": """use IO::Socket::INET;
IO::Socket::INET->new("127.0.0.1:$ENV{CLOSED_PORT}") or die "registration failed\\n";"""}
    shell = {"main": "open_device; wait_slot 2; run_cli set sflow collector c1; perl register.pl"}


class CounterDeltaDividesByZero(NetworkScenario):
    """An idle port has a packet count of 0, and main divides by it."""
    kinds, error, has_race = "script_error unexpected_value", "ZeroDivisionError", False
    documents, redis_values = {"packets ge8": "0", "errors ge8": "0"}, {"threshold": "0.01"}

    def run_main(self) -> None:
        wait_slot(2)
        threshold = float(connect_redis().get("threshold"))
        print(int(apply_commands("show errors ge8")) / int(apply_commands("show packets ge8")) > threshold)


class RerunHitsExistingCable(NetworkScenario):
    """The cable exists from the start, and main inserts it without a check."""
    kinds, error, has_race = "error_reply", "patch plan rejected", False
    postgres = "CREATE TABLE cables(label text PRIMARY KEY); INSERT INTO cables VALUES ('C-2')"

    def run_main(self) -> None:
        from sqlalchemy.exc import IntegrityError
        session, model = open_orm_session("cables")
        wait_slot(2)
        try:
            for label in ("C-1", "C-2"):
                session.add(model(label=label))
                session.commit()
        except IntegrityError:
            sys.exit("patch plan rejected")


class TaskRemainsQueuedOnController(NetworkScenario):
    """The controller never starts main's task, so main's polling reaches its deadline."""
    kinds, error, has_race = "timeout", "discovery did not complete", False

    def run_main(self) -> None:
        wait_slot(1)
        request_json("PUT", "/tasks/88", {"state": "queued"})
        poll_until(lambda: get_json("/tasks/88")["state"] == "done", 1.5, "discovery did not complete")


class RetriedPostCreatesTwoCircuits(NetworkScenario):
    """main's POST takes effect but its reply is late, so main's retry creates a second circuit."""
    kinds, error, has_race = "duplicate_retry timeout", "too many values", False
    documents, delays = {"/circuits": []}, {"POST /circuits": [2]}

    def run_main(self) -> None:
        wait_slot(2)
        for _ in range(3):
            with contextlib.suppress(requests.Timeout):
                request_json("POST", "/circuits", {"cid": "LN-4"}, timeout=0.7)
                break
        apply_commands("set admin xe2 up")
        circuit, = get_json("/circuits")
        print(circuit)


class LateReplyShiftsAnswers(NetworkScenario):
    """main ignores a timeout and then takes the late reply as the answer to its next command."""
    kinds, error, has_race = "misattributed_reply timeout", "ValueError", False
    documents, delays = {"temperature": "41"}, {"ping": [1.5]}

    def run_main(self) -> None:
        device = Device(1)
        wait_slot(2)
        with contextlib.suppress(socket.timeout):
            device.send_command("ping gateway")
        request_json("PUT", "/sensors/1", int(device.send_command("show temperature")))


class CartesianReportTimesOut(NetworkScenario):
    """main's own query lacks a join condition and exceeds statement_timeout. It waits for no lock."""
    kinds, error, has_race = "timeout", "statement timeout", False
    postgres = "CREATE TABLE flows AS SELECT generate_series(1, 3000) AS id"
    shell = {"main": """wait_slot 2; export PGOPTIONS='-c statement_timeout=600'
query_postgres 'SELECT count(*) FROM flows a, flows b, flows c' >report.txt"""}


class ProxyGivesUpOnUpstream(NetworkScenario):
    """nginx answers 504 because the inventory behind it is slower than proxy_read_timeout."""
    kinds, error, has_race, delays = "timeout error_reply", "504", False, {"GET /topology": [3]}
    server = daemons.format_nginx_server("", "location / { proxy_pass $API; proxy_read_timeout 1s; }")

    def run_main(self) -> None:
        wait_slot(2)
        urllib.request.urlopen(daemons.get_server_url("/topology"), timeout=10)


class CommitSlowerThanReadTimeout(NetworkScenario):
    """The device answers main's commit after 3 s, beyond main's 1 s timeout. No other client is involved."""
    kinds, error, has_race, delays = "timeout", "timed out", False, {"commit": [3]}

    def run_main(self) -> None:
        wait_slot(2)
        apply_commands("configure exclusive", "load ospf area 0", "commit", "exit", timeout=1)


class OneSlowMemberExceedsGather(NetworkScenario):
    """One of three stack members answers slowly, so main's asyncio deadline for all of them passes."""
    kinds, error, has_race, delays = "timeout", "TimeoutError", False, {"inventory member2": [3]}

    def run_main(self) -> None:
        async def query_member(index: int) -> bytes:
            reader, writer = await asyncio.open_connection("127.0.0.1", get_port("DEVICE_PORT"))
            writer.write(f"inventory member{index}\n".encode())
            return await reader.readline()

        async def query_stack() -> None:
            await asyncio.wait_for(asyncio.gather(*map(query_member, (1, 2, 3))), 1)
        wait_slot(2)
        asyncio.run(query_stack())
