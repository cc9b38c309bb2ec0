"""Usage: wal_client.py DIRECTORY ROLE [ARGUMENT]. The two balances of the database always add up to 0."""
import ctypes, mmap, os, random, select, signal, struct, sys, time

if sys.argv[-1] == "memory_without_mutexes":
    assert ctypes.CDLL("libsqlite3.so.0").sqlite3_config(1) == 0  # SQLITE_CONFIG_SINGLETHREAD
import sqlite3


def open_connection():
    connection = sqlite3.connect("accounts.db", timeout=600, isolation_level=None)
    connection.execute("PRAGMA synchronous=OFF")
    return connection


def create_database():
    open_connection().executescript("""PRAGMA journal_mode=WAL; CREATE TABLE credit AS SELECT 0 AS balance;
        CREATE TABLE debit AS SELECT 0 AS balance; CREATE TABLE jobs(id); INSERT INTO jobs VALUES (1), (2), (3)""")
    open("committed", "w").close()


def read_balance(connection):
    credit, debit = connection.execute("SELECT * FROM credit, debit").fetchall()[0]
    assert credit == -debit, (credit, debit)
    return credit


def commit_transfer(connection):
    """The size of the file "committed" is a lower bound of the number of commits."""
    connection.executescript("BEGIN IMMEDIATE; UPDATE credit SET balance = balance + 1; UPDATE debit SET balance = balance - 1; COMMIT")
    with open("committed", "a") as file:
        file.write("x")


def repeat_until_eof(seed, step):
    random.seed(seed)
    connections = open_connection(), open_connection()
    for connection in connections:
        read_balance(connection)  # loads the schema
    print("ready", flush=True)
    for _ in range(400):  # keeps the WAL index within its first region on a slow machine
        if select.select([0], [], [], random.random() * 0.004)[0]:
            break
        step(*connections)
    assert connections[0].execute("PRAGMA integrity_check").fetchall() == [("ok",)]
    print(read_balance(connections[0]))


def write_once(connection, checkpointer):
    commit_transfer(connection)
    if random.random() < 0.1:
        checkpointer.execute("PRAGMA busy_timeout=10")
        checkpointer.execute("PRAGMA wal_checkpoint(%s)" % random.choice(["PASSIVE", "FULL", "RESTART", "TRUNCATE"])).fetchall()


def read_once(first, second):
    cursor = first.execute("SELECT * FROM jobs")
    for _ in range(random.randrange(100)):
        committed_count = os.stat("committed").st_size
        assert read_balance(second) >= committed_count, "outdated read"
    cursor.close()


def await_commit(channel):
    """Learns of a child's commit through channel, while an open cursor holds the read lock of both connections."""
    signal.alarm(30)
    flag = mmap.mmap(-1, 1) if channel.startswith("memory") else bytearray(1)
    source, sink = os.pipe()
    if not os.fork():
        os.read(source, 1)
        time.sleep(0.05)
        commit_transfer(open_connection())
        flag[0] = 1
        os._exit(0)
    first, second = open_connection(), open_connection()
    first.execute("INSERT INTO jobs VALUES (4)")  # with an empty log each query would call fstat
    cursor = first.execute("SELECT * FROM jobs")
    read_balance(second)
    os.write(sink, b"x")
    is_committed = {"file": lambda: os.stat("committed").st_size, "none": lambda: read_balance(second), "memory": lambda: flag[0]}[channel.split("_")[0]]
    while not is_committed():
        sum(range(10000))
    print(read_balance(second))
    cursor.close()


def read_beside_writer(commit_count=300):
    """Has shared memory, and prints each balance that it sees while a child commits."""
    signal.alarm(120)
    unused_memory, (source, sink) = mmap.mmap(-1, 1), os.pipe()
    if not os.fork():
        os.read(source, 1)
        connection = open_connection()
        for _ in range(int(commit_count)):
            commit_transfer(connection)
        os._exit(0)
    connections = open_connection(), open_connection()
    os.write(sink, b"%d" % sum(map(read_balance, connections)))
    while not os.waitpid(-1, os.WNOHANG)[0]:
        print([read_balance(connection) for connection in connections])


def map_files():
    read_balance(open_connection())
    with open("data", "wb") as file:
        file.write(struct.pack("ii8x", 2, 120))  # as a database of nscd starts
    for name in "accounts.db", "data":
        with open(name, "rb") as file:
            print(mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)[:16])


os.chdir(sys.argv[1])
{"create": create_database, "await_commit": await_commit, "map_files": map_files, "read_beside_writer": read_beside_writer,
 "write": lambda seed: repeat_until_eof(seed, write_once), "read": lambda seed: repeat_until_eof(seed, read_once)}[sys.argv[2]](*sys.argv[3:])
