"""Usage: job.py ROLE NAME END_TIME RATE SPEEDUP ROW. A Python script of the mixed run.

A planted failure uses the ROW of its table, and begins at END_TIME.
"""
import random
import socket
import sys
import threading
import time

from job_client import API_URL, Client, list_addresses, print_line

role, name, end_time, rate = sys.argv[1], sys.argv[2], float(sys.argv[3]), float(sys.argv[4])
speedup, row = float(sys.argv[5]), int(sys.argv[6])
# Child processes per second of each thread of a poller, at the real pace.
CHILD_RATE = 0.02


def sleep_after_end(delay: float) -> None:
    time.sleep(max(0, end_time + delay - time.time()))


def serve_relay() -> None:
    owners: dict[str, str] = {}
    lock = threading.Lock()

    def serve_connection(connection: socket.socket) -> None:
        with connection:
            try:
                for line in connection.makefile("rb"):
                    _, rank, value = line.decode().split()
                    with lock:
                        previous, owners[rank] = owners.get(rank, "none"), value
                    connection.sendall(f"previous {previous}\n".encode())
                    if rank == "1":
                        print_line(f"claim {previous} {value}")
            except OSError as error:
                print_line(f"error {error!r}")
    listener = socket.create_server(("", 9000), backlog=256)
    listener.settimeout(1)
    while time.time() < end_time + 3:
        try:
            threading.Thread(target=serve_connection, args=(listener.accept()[0],), daemon=True).start()
        except TimeoutError:
            pass
    print_line(f"owners {len(owners)}")


def poll_in_threads() -> None:
    import redis  # type: ignore[import]  # noqa: F401 (concurrent first imports of a package can deadlock)
    weights = {"request_redis": 60, "request_device": 30, "request_relay": 10}
    arguments = (weights, rate / 6, end_time, CHILD_RATE * speedup)
    threads = [threading.Thread(target=Client(f"{name}.t{index}").run_requests, args=arguments) for index in range(3)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def use_console(client: Client) -> None:
    """Uses a router. A device connection, a database session and an unused connection stay idle meanwhile."""
    device_address = random.choice(list_addresses("DEVICES"))
    with socket.create_connection(device_address):
        client.exchange_line(device_address, "counters")
        client.request_sql(2, name)
        client.run_requests({"request_router": 70, "request_redis": 30}, rate / 10, end_time)
        client.exchange_line(device_address, "counters")


def add_vlan(client: Client, vlan: str, read_delay: float, write_delay: float) -> None:
    sleep_after_end(read_delay)
    vlans, = client.execute_sql("SELECT vlans FROM trunks WHERE id = %s", row)
    client.database.commit()
    sleep_after_end(write_delay)
    client.execute_sql("UPDATE trunks SET vlans = %s WHERE id = %s", f"{vlans},{vlan}", row)
    client.database.commit()
    sleep_after_end(6)
    vlans, = client.execute_sql("SELECT vlans FROM trunks WHERE id = %s", row)
    if vlan not in vlans.split(","):
        sys.exit(f"VLAN {vlan} is missing from the trunk: {vlans}")


def configure_ports(client: Client) -> None:
    weights = {"request_sql": 45.0, "request_api": 15, "request_redis": 30, "request_device": 5, "request_relay": 5}
    client.run_requests(weights, rate / 3, end_time)
    if role == "race_loser":
        add_vlan(client, "120", 3, 4)
    elif role == "race_winner":
        add_vlan(client, "130", 3.3, 5)
    elif role == "lock_holder":
        sleep_after_end(5)
        client.execute_sql("UPDATE sites SET state = 'audit' WHERE id = %s", row)
        client.api.get(f"{API_URL}/reports/full", timeout=30)
        client.database.commit()
    elif role == "lock_waiter":
        sleep_after_end(6)
        client.execute_sql("SET lock_timeout = '2s'")
        client.execute_sql("UPDATE sites SET state = 'push' WHERE id = %s", row)


if role == "relay":
    serve_relay()
elif role == "inventory":
    Client(name).run_requests({"request_redis": 80, "request_device": 10, "request_relay": 10}, rate, end_time)
elif role == "poller":
    poll_in_threads()
elif role == "console":
    use_console(Client(name))
else:
    configure_ports(Client(name))
