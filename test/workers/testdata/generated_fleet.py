"""Usage: generated_fleet.py SEED INDEX SCRIPT_COUNT STEP_COUNT. It is generated_relay.py on two hosts, which INDEX alternates, with more ways to signal and print."""

import ctypes
import fcntl
import os
import random
import socket
import subprocess
import sys

import generated_relay as relay

seed, own_index, script_count, step_count = map(int, sys.argv[1:])
relay.own_address = f"10.89.0.{1 + own_index % 2}"
libc, children = ctypes.CDLL(None), []


def send_after_timeout(name):
    with relay.connect_with_retries(name) as client:
        client.settimeout(0.02)
        try:
            client.recv(1)
        except TimeoutError:
            relay.connect_with_retries(name).send(b"x")


def accept_retry(name):
    server = relay.bind_port(name, socket.SOCK_STREAM)
    server.listen()
    [server.accept()[0], server.accept()[0]][1].recv(1)


def fill_connection(name):
    with relay.connect_with_retries(name) as client:
        client.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 8192)
        client.sendall(bytes(500_000))


def watch_directory(name):
    os.mkdir(f"{name}.events")
    watcher = libc.inotify_init()
    libc.inotify_add_watch(watcher, f"{name}.events".encode(), 0x100)
    os.symlink("x", name)
    os.read(watcher, 4096)
    os.close(watcher)


def create_entry(name):
    relay.wait_until(lambda: os.readlink(name))
    os.mkdir(f"{name}.events/flag")


def lock_file(name):
    with open(f"{name}.lock", "a") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)


def print_beside_child(step):
    children.append(subprocess.Popen([sys.executable, "-I", "-S", "-c", "import os; sum(range(3_000_000)); os.write(2, b'child\\n'); sum(range(3_000_000))"]))
    os.write(1, b"%d\n" % step)


NETWORK_CHANNELS = [
    *relay.CHANNELS[:4],
    (send_after_timeout, accept_retry),
    (lambda name: relay.connect_with_retries(name).close(), lambda name: relay.accept_client(name).recv(1)),
    (fill_connection, lambda name: relay.accept_client(name).makefile("rb").read()),
]
LOCAL_CHANNELS = [
    *relay.CHANNELS[4:],
    (create_entry, watch_directory),
    (lambda name: (lock_file(name), os.symlink("x", name)), lambda name: (relay.wait_until(lambda: os.readlink(name)), lock_file(name))),
    (lambda name: relay.wait_until(lambda: open(name)).close(), lambda name: relay.run_shell(f"mkfifo {name}; : >{name}")),
]

generator, sender = random.Random(seed), 0
for step in range(step_count):
    receiver = (sender + generator.randrange(1, script_count)) % script_count
    send_signal, wait_for_signal = generator.choice(NETWORK_CHANNELS if (sender - receiver) % 2 else NETWORK_CHANNELS + 2 * LOCAL_CHANNELS)
    print_step = generator.choice([*relay.PRINTERS, print_beside_child])
    if own_index == sender:
        sum(range(1_000_000))
        print_step(step)
        send_signal(f"signal{step}")
    elif own_index == receiver:
        relay.run_in_thread(wait_for_signal, f"signal{step}")
    sender = receiver
for child in children:
    child.wait()
