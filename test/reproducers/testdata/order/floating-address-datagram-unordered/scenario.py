import os
import subprocess

from fleet import Fleet, run_scenario

ADDRESS = "198.51.100.7"
RECEIVER = f"""
import socket
receiver = socket.socket(type=socket.SOCK_DGRAM)
input("started\\n")
receiver.bind(("{ADDRESS}", 5000))
print("bound", flush=True)
print(receiver.recv(100).decode())
"""
SENDER = f"""
import socket
input("started\\n")
sum(range(20_000_000))
print("sending", flush=True)
socket.socket(type=socket.SOCK_DGRAM).sendto(b"received", ("{ADDRESS}", 5000))
"""


def add_address() -> None:
    subprocess.run(["ip", "address", "replace", ADDRESS + "/32", "dev", "lo"], check=True)


def check_order(is_control: bool) -> tuple[bool, str, object]:
    with Fleet() as fleet:
        if is_control:
            add_address()
        scripts = [fleet.start_script("host1", "job", name, ["/usr/bin/python3", "-S", "-c", script], ["--required"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
                   for name, script in (("receiver", RECEIVER), ("sender", SENDER))]
        for process in scripts:
            process.stdout.readline()
        add_address()
        for process in scripts:
            os.write(process.stdin.fileno(), b"\n")
            process.stdout.readline()
        for process in scripts:
            process.communicate(timeout=30)
        result = fleet.run_checked("replay", "job")
        words = [word for word in result.stdout.split() if word in ("sending", "received")]
        return words == ["sending", "received"], "sending, then received", f"{words}, {result.stderr.splitlines()[-1]}"


run_scenario(check_order)
