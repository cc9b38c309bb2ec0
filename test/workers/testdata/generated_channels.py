"""Scripts take turns through channels for which the index has no edge. Arguments: seed, script index, script count, step count."""
import fcntl
import os
import random
import socket
import subprocess
import sys
import time

seed, script_index, script_count, step_count = map(int, sys.argv[1:])
open_resources = []


def format_socket_name(step):
    return f"{os.getcwd()[-60:]}-{step}-"


def read_file(path):
    with open(path) as file:
        return file.read()


def bind_socket(step):
    open_resources.append(socket.socket(socket.AF_UNIX))
    open_resources[-1].bind("\0" + format_socket_name(step))


def lock_file(step):
    fcntl.lockf(os.open("lock", os.O_RDWR), fcntl.LOCK_EX, 1, 2 * step)


def is_locked(step):
    return f":{LOCK_INODE} {2 * step} " in read_file("/proc/locks")


def is_linked(step):
    try:
        return os.readlink(f"link{step}")
    except FileNotFoundError:
        return False


def create_link(step):
    os.symlink("/bin/true", f"link{step}")


def is_executable(step):
    try:
        return subprocess.call([f"./link{step}"]) == 0
    except FileNotFoundError:
        return False


def wait_until(condition, step):
    while not condition(step):
        time.sleep(0.03)


LOCK_INODE = os.stat("lock").st_ino
CHANNELS = [(bind_socket, lambda step: format_socket_name(step) in read_file("/proc/net/unix")), (lock_file, is_locked),
            (create_link, is_linked), (create_link, is_executable)]
generator = random.Random(seed)
steps = [(generator.randrange(script_count), *generator.choice(CHANNELS)) for _ in range(step_count)]
for step, (owner, send_signal, _) in enumerate(steps):
    if owner == script_index:
        if step > 0:
            wait_until(steps[step - 1][2], step - 1)
        sum(range(500_000 * script_index))  # takes time in a replay too
        os.write(1, b"step %d\n" % step)
        send_signal(step)
create_link(f"-end{script_index}")
for index in range(script_count):
    wait_until(is_linked, f"-end{index}")
