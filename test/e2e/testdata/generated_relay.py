"""Usage: relay.py SEED INDEX SCRIPT_COUNT STEP_COUNT. The scripts print the step numbers in turn, and signal each other in ways that SEED selects."""

import os
import random
import select
import socket
import struct
import subprocess
import sys
import threading
import time

own_address = "127.0.0.1"


def wait_until(get_result):
    while True:
        try:
            if result := get_result():
                return result
        except OSError:
            pass
        time.sleep(0.005)


def bind_port(name, socket_type):
    server = socket.socket(type=socket_type)
    server.bind((own_address, 0))
    os.symlink(f"{own_address}:{server.getsockname()[1]}", name)  # readlink makes no edge
    return server


def read_address(name):
    address, port = wait_until(lambda: os.readlink(name)).split(":")
    return address, int(port)


def connect_with_retries(name):
    client = socket.socket()
    client.settimeout(120)
    wait_until(lambda: client.connect_ex(read_address(name)) == 0)
    return client


def accept_client(name):
    server = bind_port(name, socket.SOCK_STREAM)
    time.sleep(0.02)
    server.listen()
    return server.accept()[0]


def reset_connection(name):
    with connect_with_retries(name) as client:
        client.recv(1)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def wait_for_reset(name):
    with accept_client(name) as connection:
        connection.send(b"x")
        select.select([connection], [], [])


def receive_with_timeouts(name):
    server = bind_port(name, socket.SOCK_DGRAM)
    server.settimeout(0.01)
    wait_until(lambda: server.recvfrom(1))


def run_shell(command):
    subprocess.run(["/bin/sh", "-c", command], check=True)


def run_in_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments)
    thread.start()
    thread.join()


# Each has a function that sends a signal, and one that waits for it.
CHANNELS = [
    (lambda name: connect_with_retries(name).send(b"x"), lambda name: accept_client(name).recv(1)),
    (accept_client, connect_with_retries),
    (reset_connection, wait_for_reset),
    (lambda name: socket.socket(type=socket.SOCK_DGRAM).sendto(b"x", read_address(name)), receive_with_timeouts),
    (lambda name: run_shell(f"touch {name}"), lambda name: run_shell(f"until [ -e {name} ]; do sleep 0.05; done")),
    (lambda name: run_shell(f"mkfifo {name}; echo x >{name}"), lambda name: wait_until(lambda: open(name).read())),
]
PRINTERS = [
    lambda step: os.write(1, b"%d\n" % step),
    lambda step: run_in_thread(os.write, 1, b"%d\n" % step),
    lambda step: run_shell(f"/bin/echo {step} | cat"),
]

if __name__ == "__main__":
    seed, own_index, script_count, step_count = map(int, sys.argv[1:])
    generator, sender = random.Random(seed), 0
    for step in range(step_count):
        receiver = (sender + generator.randrange(1, script_count)) % script_count
        (send_signal, wait_for_signal), print_step = generator.choice(CHANNELS), generator.choice(PRINTERS)
        if own_index == sender:
            sum(range(1_000_000))  # a replay without a gate then prints the next step first
            print_step(step)
            send_signal(f"signal{step}")
        elif own_index == receiver:
            run_in_thread(wait_for_signal, f"signal{step}")
        sender = receiver
