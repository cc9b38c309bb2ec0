"""Exchange a message with a child in each direction. Usage: local_channels.py terminal|eventfd|semaphore"""

import ctypes
import os
import signal
import struct
import sys

import pexpect

IPC_PRIVATE, IPC_RMID = 0, 0


def use_terminal():
    signal.signal(signal.SIGINT, signal.SIG_DFL)  # a background job inherits SIG_IGN, with which bash refuses the trap
    script = 'trap "exit 0" INT; echo name; read -r name; echo "hello $name!"; while :; do sleep 0.01; done'
    child = pexpect.spawn("/bin/bash", ["-c", script], timeout=None)
    child.expect("name")
    child.sendline("bob")
    child.expect("hello bob!")
    child.sendintr()
    child.expect(pexpect.EOF)
    child.wait()


def exchange_messages(post, wait):
    if os.fork() == 0:
        wait(0)
        post(1)
        os._exit(0)
    post(0)
    wait(1)
    os.wait()


def use_eventfd():
    counters = [os.eventfd(0), os.eventfd(0)]
    exchange_messages(lambda index: os.eventfd_write(counters[index], 5), lambda index: os.read(counters[index], 8))


def use_semaphore():
    libc = ctypes.CDLL(None)
    semaphores = libc.semget(IPC_PRIVATE, 2, 0o600)

    def change_value(index, amount):
        assert libc.semop(semaphores, struct.pack("Hhh", index, amount, 0), 1) == 0

    try:
        exchange_messages(lambda index: change_value(index, 1), lambda index: change_value(index, -1))
    finally:
        libc.semctl(semaphores, 0, IPC_RMID)


{"terminal": use_terminal, "eventfd": use_eventfd, "semaphore": use_semaphore}[sys.argv[1]]()
