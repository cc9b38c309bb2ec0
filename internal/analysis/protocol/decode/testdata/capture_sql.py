#!/usr/bin/python3
"""Rewrite mysql_*.capture and postgres_{orm,errors}.capture, like capture.py.

Also needs libmariadb-dev, mariadb-server, python3-pymysql and python3-sqlalchemy.
"""

import contextlib
import glob
import os
import socket
import struct
import subprocess
import tempfile

import psycopg2
import pymysql
import sqlalchemy
from sqlalchemy import orm

from capture import HOST, capture_traffic, find_free_port, run_client, run_server

SCHEMA = """
CREATE TABLE devices (id int PRIMARY KEY, name varchar(20) UNIQUE);
CREATE TABLE ports (id serial PRIMARY KEY, device_id int, vlan int, owner varchar(20), seen date,
    FOREIGN KEY (device_id) REFERENCES devices (id));
INSERT INTO devices VALUES (1, 'core'), (2, 'edge');
INSERT INTO ports (device_id, vlan, owner, seen) VALUES (1, 10, NULL, '2020-01-02'), (1, 20, 'b', NULL);
"""

# Each must fail while another session holds port 1.
REJECTED_STATEMENTS = [
    "INSERT INTO devices (id, name) VALUES (1, 'x')", "INSERT INTO devices (id, name) VALUES (3, 'core')",
    "INSERT INTO ports (device_id) VALUES (9)", "DELETE FROM devices WHERE id = 1",
    "SELECT vlan FROM ports WHERE id = 1 FOR UPDATE NOWAIT", "SELECT FROM WHERE",
]

MYSQL_SCRIPT = r"""
USE fleet
SELECT * FROM ports WHERE id = 1;
INSERT INTO ports (vlan, owner) VALUES (30, 'it\'s');
UPDATE ports SET vlan = 30 WHERE id = 3;
UPDATE ports SET vlan = last_insert_id(vlan + 1) WHERE id = 3;
INSERT INTO ports (id, vlan) VALUES (3, 5) ON DUPLICATE KEY UPDATE vlan = VALUES(vlan);
INSERT INTO ports (vlan) VALUES (40) RETURNING id;
BEGIN;
UPDATE ports SET owner = "a" WHERE id = 1;
SELECT vlan FROM ports WHERE id = 2;
SELECT vlan FROM ports WHERE id = 3 FOR UPDATE;
CREATE TABLE notes (line text);
LOAD DATA LOCAL INFILE '/proc/sys/kernel/ostype' INTO TABLE notes;
SELECT GET_LOCK('Change', 1);
DELIMITER //
CREATE PROCEDURE list_ports() BEGIN SELECT 1; SELECT 2; END//
CALL list_ports(); DELETE FROM ports WHERE id = 4; SELECT nothing; DELETE FROM ports//
"""


class Port(orm.declarative_base()):
    __tablename__ = "ports"
    id, vlan = sqlalchemy.Column(sqlalchemy.Integer, primary_key=True), sqlalchemy.Column(sqlalchemy.Integer)
    owner = sqlalchemy.Column(sqlalchemy.String)


def run_orm(url):
    engine = sqlalchemy.create_engine(url)
    with orm.Session(engine) as session:
        session.get(Port, 1).vlan = 11
        session.add(Port(vlan=50, owner="orm"))
        session.commit()
        claimed = session.query(Port).filter_by(vlan=50).with_for_update(skip_locked=True).first()
        with session.begin_nested():
            claimed.owner = "worker"
        session.query(Port).filter(Port.id.in_([1, 99])).all()
        session.delete(claimed)
        session.commit()
    engine.dispose()


def run_rejected_statements(connect, port, server_port, begin_statement):
    with contextlib.closing(connect(server_port)) as other, contextlib.closing(connect(port)) as connection:
        other.cursor().execute("SELECT 1 FROM ports WHERE id = 1 FOR UPDATE")
        for statement in REJECTED_STATEMENTS:
            with contextlib.suppress(psycopg2.Error, pymysql.Error):
                connection.cursor().execute(statement)
            connection.rollback()
        connection.cursor().execute(begin_statement)
        connection.cursor().execute("SELECT vlan FROM ports WHERE id = 1")
        other.cursor().execute("UPDATE ports SET vlan = 12 WHERE id = 1")
        other.commit()
        with contextlib.suppress(psycopg2.Error, pymysql.Error):
            connection.cursor().execute("UPDATE ports SET vlan = 13 WHERE id = 1")
        connection.commit()


def capture_mysql(directory):
    server_port, options = find_free_port(), f"--no-defaults --user=root --datadir={directory}/mysql"
    run_client(f"mariadb-install-db {options} --skip-test-db 2>&1")
    client = f"mariadb --no-defaults -S {directory}/socket"
    with run_server(f"mariadbd {options} --bind-address={HOST} --port={server_port} --socket={directory}/socket",
                    f"{client} -e 'SELECT 1'"):
        run_client(client, "CREATE USER admin IDENTIFIED BY 'secret'; GRANT ALL ON *.* TO admin;"
                   "CREATE DATABASE fleet; USE fleet;" + SCHEMA)
        with capture_traffic("mysql_client", server_port) as port:
            for password, script in ("secret", MYSQL_SCRIPT), ("wrong", ""):
                run_client(f"mariadb --no-defaults --force --local-infile -h {HOST} -P {port} -u admin -p{password} 2>&1",
                           script)
        with capture_traffic("mysql_orm", server_port) as port:
            run_orm(f"mysql+pymysql://admin:secret@{HOST}:{port}/fleet")
        with capture_traffic("mysql_errors", server_port) as port:
            run_rejected_statements(
                lambda port: pymysql.connect(host=HOST, port=port, user="admin", password="secret", database="fleet"),
                port, server_port, "SET innodb_snapshot_isolation = ON")
        with capture_traffic("mysql_prepared", server_port) as port:
            source = os.path.join(os.path.dirname(os.path.abspath(__file__)), "mysql_prepared.c")
            run_client(f"cc -o {directory}/client {source} $(mariadb_config --cflags --libs) && {directory}/client {port}")


def encode_message(kind, body):
    return kind + struct.pack("!I", len(body) + 4) + body


def run_postgres_messages(port):
    """Ask for a later minor version, fail in Parse, and abandon a COPY after its error."""
    statement = b"\0SELECT speed FROM missing WHERE id = 1\0\0\0"
    steps = [encode_message(b"", struct.pack("!HH", 3, 9999) + b"user\0postgres\0\0"),
             encode_message(b"P", statement) + encode_message(b"B", bytes(8)) + encode_message(b"E", bytes(5))
             + encode_message(b"S", b""),
             encode_message(b"Q", b"COPY devices FROM STDIN\0"), encode_message(b"d", b"bad\n"),
             encode_message(b"Q", b"UPDATE ports SET vlan = 1 WHERE id = ANY('{1,2}')\0")]
    with socket.create_connection((HOST, port)) as client:
        for step in steps:
            client.sendall(step)
            reply = client.recv(65536)
            while reply[:1] != b"G" and reply[-6:-5] != b"Z":
                reply += client.recv(65536)


def capture_postgres(directory):
    programs, server_port = sorted(glob.glob("/usr/lib/postgresql/*/bin"))[-1], find_free_port()
    user = "postgres" if os.getuid() == 0 else None
    subprocess.run(f"{programs}/initdb -U postgres -A trust postgres", shell=True, user=user, cwd=directory, check=True,
                   stdout=subprocess.DEVNULL)
    with run_server(f"{programs}/postgres -D {directory}/postgres -h {HOST} -p {server_port} -k {directory}",
                    f"{programs}/pg_isready -h {HOST} -p {server_port}", user):
        url = "postgresql://postgres@" + HOST + ":{}/postgres?sslmode=disable&gssencmode=disable"
        run_client(f"psql -X '{url.format(server_port)}'", SCHEMA)
        with capture_traffic("postgres_orm", server_port) as port:
            run_orm(url.format(port))
        with capture_traffic("postgres_errors", server_port) as port:
            run_rejected_statements(lambda port: psycopg2.connect(url.format(port)), port, server_port,
                                    "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ")
            run_postgres_messages(port)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as temporary_directory:
        os.chmod(temporary_directory, 0o777)
        capture_mysql(temporary_directory)
        capture_postgres(temporary_directory)
