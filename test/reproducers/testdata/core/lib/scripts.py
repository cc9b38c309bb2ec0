"""Runs inline Python scripts on a Fleet, and reads the order of their output from a replay."""
import signal
import subprocess

from fleet import SetupError, parse_json_lines

PRELUDE = r'''
import os, socket, sys, time
def connect_to(port):
    connection = socket.socket()
    connection.connect((os.environ["REDIS_ADDRESS"], port))
    return connection
def encode_request(*words):
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(word), word.encode()) for word in words)
def send_request(connection, *words):
    connection.sendall(encode_request(*words))
    return connection.recv(4096)
def print_first():
    sum(range(60_000_000))  # without a gate, a replay prints SECOND meanwhile
    os.write(1, b"FIRST\n")
def print_second():
    os.write(1, b"SECOND\n")
def wait_for_harness():
    os.write(1, b"waiting\n")
    os.read(0, 1)
null_descriptor = os.open("/dev/null", os.O_WRONLY)
def fill_ring():
    for _ in range(30000):
        os.write(null_descriptor, b"x" * 100)
'''


def start_python(fleet, host, name, source, run="job"):
    return fleet.start_script(host, run, name, ["/usr/bin/python3", "-S", "-c", PRELUDE + source], flags=["--required"],
                              stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)


def wait_for_success(script):
    output = script.communicate(timeout=60)[0]
    if script.returncode != 0:
        raise SetupError(f"a script exited with {script.returncode}")
    return output


def run_python(fleet, host, name, source, run="job"):
    wait_for_success(start_python(fleet, host, name, source, run))


def wait_for_script(script):
    """Returns once the script has called wait_for_harness."""
    if script.stdout.readline() != b"waiting\n":
        raise SetupError("the script did not call wait_for_harness")


def resume_script(script):
    script.stdin.write(b"\n")


def pause_agent_for_step(fleet, host, script):
    """Keeps the agent stopped between the script's next two calls of wait_for_harness, and leaves the script in the second."""
    wait_for_script(script)
    fleet.run_checked("ps", "job")
    fleet.signal_node(host, signal.SIGSTOP)
    resume_script(script)
    wait_for_script(script)
    fleet.signal_node(host, signal.SIGCONT)
    fleet.run_checked("ps", "job")


def read_rows(fleet, *arguments):
    return parse_json_lines(fleet.run_checked(*arguments, "--json").stdout)


def check_replay_order(fleet, *flags):
    """Returns the result of a scenario in which FIRST was printed before SECOND."""
    result = fleet.run_command("replay", "job", *flags)
    words = [word for word in result.stdout.split() if word in ("FIRST", "SECOND")]
    print(result.stderr.strip())
    return (result.returncode, words) == (0, ["FIRST", "SECOND"]), "replay prints FIRST SECOND", f"it prints {' '.join(words)} with status {result.returncode}"
