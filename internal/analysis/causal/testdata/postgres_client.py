"""Read and write rows with few distinct values. Print the version of each read and committed write.

Usage: postgres_client.py INDEX SCRIPT_COUNT REQUEST_COUNT URL, or postgres_client.py URL to create the table.
"""

import contextlib
import random
import sys
import time

import psycopg2

ROW_COUNT, VALUE_COUNT = 4, 4
SCHEMA = f"""CREATE TABLE ports (id int PRIMARY KEY, vlan int DEFAULT 0, version int DEFAULT 0);
INSERT INTO ports (id) SELECT generate_series(1, {ROW_COUNT});
CREATE FUNCTION count_version() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN NEW.version = OLD.version + 1; RETURN NEW; END';
CREATE TRIGGER count_version BEFORE UPDATE ON ports FOR EACH ROW EXECUTE FUNCTION count_version()"""


def read_row(row):
    cursor.execute("SELECT vlan, version + 0 FROM ports WHERE id = %s", (row,))
    print("read", row, cursor.fetchone()[1])


def write_row(row):
    cursor.execute("UPDATE ports SET vlan = %s WHERE id = %s RETURNING version + 0", (random.randrange(VALUE_COUNT), row))
    return f"write {row} {cursor.fetchone()[0]}"


def run_transaction(first, second, third):
    """Lock rows in any order, so that some transactions end in a deadlock or a serialization failure."""
    cursor.execute(random.choice(["BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"]))
    try:
        writes = [write_row(first)]
        read_row(third)
        cursor.execute("SAVEPOINT s")
        writes.append(write_row(second))
        if random.random() < 0.2:
            cursor.execute("ROLLBACK TO s")
            writes.pop()
        if random.random() < 0.8:
            cursor.execute("COMMIT")
            print(*writes, sep="\n")
            return
    except psycopg2.extensions.TransactionRollbackError:
        pass
    cursor.execute("ROLLBACK")


connection = psycopg2.connect(sys.argv[-1], options="-c deadlock_timeout=5")
connection.autocommit = True
cursor = connection.cursor()
if len(sys.argv) == 2:
    cursor.execute(SCHEMA)
    sys.exit()
random.seed(sys.argv[1])
print(flush=True)
sys.stdin.read()  # ends when every script has connected
for _ in range(int(sys.argv[3])):
    time.sleep(random.expovariate(1000))
    rows, choice = random.sample(range(1, ROW_COUNT + 1), 3), random.random()
    if choice < 0.7:
        read_row(rows[0])
    elif choice < 0.9:
        with contextlib.suppress(psycopg2.extensions.TransactionRollbackError):
            print(write_row(rows[0]))
    else:
        run_transaction(*rows)
connection.close()
