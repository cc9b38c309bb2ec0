"""Changes that were retried, half applied or answered late: SQL databases."""
import logging
import pathlib
import sqlite3
import sys
from typing import Any, Optional

import pymysql  # type: ignore[import]

from fleet import FleetScenario
from operations import NetworkScenario, apply_commands, connect_sqlite, request_json
from scenario import Scenario, connect_mysql, connect_postgres, require_condition, run_sql, wait_slot


class PgDeleteReinsertRead(FleetScenario):
    """sync deletes and reinserts the prefix list without a transaction, and main reads the empty table in between."""
    kinds, error = "half_applied", "generated filter is too small"
    postgres = "CREATE TABLE irr(asn int, prefix cidr); INSERT INTO irr VALUES (64500, '192.0.2.0/24')"
    shell = {"sync": """wait_slot 1; query_postgres 'DELETE FROM irr WHERE asn = 64500'; wait_slot 8
query_postgres "INSERT INTO irr VALUES (64500, '192.0.2.0/24'), (64500, '198.51.100.0/24')" """}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(4)
        with open("filter.cfg", "w") as filter_file:
            for prefix, in run_sql(database, "SELECT prefix FROM irr WHERE asn = %s", 64500):
                print("permit", prefix, file=filter_file)
            print("deny any", file=filter_file)
        require_condition(len(pathlib.Path("filter.cfg").read_text().splitlines()) > 1, "generated filter is too small")


class DebitRetriedAfterLockWait(Scenario):
    """main's UPDATE times out behind auditor's lock but runs later, and main's retry debits a second time."""
    kinds, error = "duplicate_retry", "statement does not reconcile"
    mysql = "CREATE TABLE cards(id int PRIMARY KEY, cents int); INSERT INTO cards VALUES (1, 900)"

    def run_auditor(self) -> None:
        database = connect_mysql(False)
        run_sql(database, "SELECT cents FROM cards WHERE id = 1 FOR UPDATE")
        wait_slot(4)
        database.commit()

    def run_main(self) -> None:
        debit = "UPDATE cards SET cents = cents - 100 WHERE id = 1"
        wait_slot(1)
        try:
            run_sql(connect_mysql(read_timeout=0.5), debit)
        except pymysql.OperationalError:
            run_sql(connect_mysql(), debit)
        wait_slot(7)
        require_condition(run_sql(connect_mysql(), "SELECT cents FROM cards WHERE id = 1")[0][0] == 800,
                          "statement does not reconcile")


class PasswordStoredBeforeDevice(NetworkScenario):
    """rotate stores the new password before it sets it on the device, and main logs in with it in between."""
    kinds, error = "half_applied early_read", "backup failed"
    mysql = "CREATE TABLE credentials(secret text); INSERT INTO credentials VALUES ('winter')"
    documents = {"password": "winter"}
    shell = {"rotate": """wait_slot 1; query_mysql "UPDATE credentials SET secret = 'spring'"; open_device
wait_slot 9; run_cli set password spring"""}

    def handle_command(self, state: dict[str, Any], words: list[str]) -> Optional[str]:
        return "% access denied" if words[0] == "login" and words[1] != state["password"] else None

    def run_main(self) -> None:
        wait_slot(4)
        secret = run_sql(connect_mysql(), "SELECT secret FROM credentials")[0][0]
        try:
            apply_commands(f"login {secret}", "archive running-config")
        except RuntimeError as error:
            logging.info("session error: %s", error)
            sys.exit("backup failed")


class CrashedWriterLeavesHalfPeering(NetworkScenario):
    """peering's child exits after it inserts the session and before the policy, so main finds no policy."""
    kinds, error = "half_applied observed_write", "NoneType"
    postgres = "CREATE TABLE peers(asn int PRIMARY KEY); CREATE TABLE policies(asn int, name text)"
    files = {"add.sql": "INSERT INTO peers VALUES (64501);\nINSERT INTO policies VALUES ('AS64501', 'transit');\n"}
    shell = {"peering": "wait_slot 1; psql -v ON_ERROR_STOP=1 -f add.sql 2>>peering.log || echo 'will retry tomorrow'"}

    def run_main(self) -> None:
        wait_slot(5)
        for asn, policy in run_sql(connect_postgres(), "SELECT asn, name FROM peers LEFT JOIN policies USING (asn)"):
            apply_commands(f"set import {asn} {policy.upper()}")


class SqliteTableDroppedForRebuild(NetworkScenario):
    """rebuild drops the SQLite table and creates it later, and main queries it in between."""
    kinds, error = "half_applied intermediate_read", "lookup unavailable"
    setup = "sqlite3 state.db 'CREATE TABLE oui(prefix, vendor)'"
    shell = {"rebuild": """wait_slot 1; sqlite3 state.db 'DROP TABLE oui'; wait_slot 9
sqlite3 state.db 'CREATE TABLE oui(prefix, vendor)'"""}

    def run_main(self) -> None:
        wait_slot(5)
        try:
            connect_sqlite().execute("SELECT vendor FROM oui WHERE prefix = ?", (apply_commands("get mac"),))
        except sqlite3.Error:
            sys.exit("lookup unavailable")


class PrefixListReadDuringRefill(NetworkScenario):
    """irrsync deletes and reinserts the prefixes without a transaction, and main pushes the partial list."""
    kinds, error = "half_applied intermediate_read", "received routes dropped by more than half"
    postgres = "CREATE TABLE filters(prefix text); INSERT INTO filters VALUES ('p1'), ('p2'), ('p3')"
    shell = {"irrsync": """wait_slot 1; query_postgres 'DELETE FROM filters'
query_postgres "INSERT INTO filters VALUES ('p1')"; wait_slot 9
query_postgres "INSERT INTO filters VALUES ('p2'), ('p3')" """}

    def run_main(self) -> None:
        import jinja2
        wait_slot(5)
        rows = run_sql(connect_postgres(), "SELECT prefix FROM filters")
        apply_commands(jinja2.Template("set filter in {{ rows | join(',', 0) }}").render(rows=rows))
        request_json("PUT", "/changes/77", {"state": "pushed"})
        require_condition("," in apply_commands("show filter in"), "received routes dropped by more than half")
