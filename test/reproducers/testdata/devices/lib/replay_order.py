"""Compares the order of two accesses in the trace of a replay, and serves scripted peers."""
import json
import socket
import threading

from harness import PYTHON, check_setup

# A computation without calls. It delays a script in replay too, so that only a gate keeps another script behind it.
COMPUTATION = "sum(range(60_000_000))"
CONNECT_SOURCE = '''import socket
def open_connection(port):
    return socket.create_connection(("127.0.0.1", port), 30)
def read_until(connection, delimiter):
    content = b""
    while delimiter not in content and (part := connection.recv(65536)):
        content += part
    return content
def send_request(connection, request, delimiter):
    connection.sendall(request)
    return read_until(connection, delimiter)
'''


def start_server(serve_connection):
    """Calls serve_connection(socket) in a thread for each connection, and returns the port."""
    listener = socket.create_server(("127.0.0.1", 0))

    def accept_connections():
        while True:
            threading.Thread(target=serve_connection, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept_connections, daemon=True).start()
    return listener.getsockname()[1]


def find_access(workspace, run_name, script_name, pattern):
    """Returns (process, access) of the first transfer of script_name on a socket whose payload matches pattern."""
    matches = [match for match in workspace.read_json("grep", "--reveal", pattern, run_name)
               if match["process"].split("/")[0] == script_name and match.get("target", "").startswith("127.")]
    check_setup(matches, f"{script_name} transferred nothing that matches {pattern!r}")
    return matches[0]["process"], matches[0]["access"]


def check_replay_order(workspace, run_name, cause, effect):
    """Returns the result of a scenario: whether replay enters the access cause before the access effect returns."""
    for peer in workspace.read_json("peers", run_name):
        print(workspace.run_reprise("history", run_name, "--peer", peer["peer"]).stdout, end="")
    print(workspace.run_reprise("edges", run_name, "--inferred").stdout, end="")
    workspace.run_checked([workspace.binary, "replay", run_name, "--trace", workspace.get_path("trace")])
    with open(workspace.get_path("trace")) as lines:
        events = [(event["process"], event["access"], event["phase"]) for event in map(json.loads, lines)]
    is_ordered = events.index((*cause, "entry")) < events.index((*effect, "exit"))
    cause_name, effect_name = "%s:%d" % cause, "%s:%d" % effect
    actual = "that order" if is_ordered else f"{effect_name} returned before {cause_name} was entered"
    return is_ordered, f"replay enters {cause_name} before {effect_name} returns its effect", actual


def find_output(workspace, run_name, script_name, pattern):
    """Returns (process, access) of the first write of script_name to its standard output or error that matches pattern."""
    matches = [match for match in workspace.read_json("grep", "--reveal", pattern, run_name)
               if match["process"].split("/")[0] == script_name and match.get("target") in ("stdout", "stderr")]
    check_setup(matches, f"{script_name} printed nothing that matches {pattern!r}")
    return matches[0]["process"], matches[0]["access"]


def record_script(workspace, name, command):
    """Records command in the run "run", and returns its CompletedProcess whatever its exit status."""
    return workspace.run_reprise("record", "--required", "--run", "run", "--name", name, "--", *command, input="")


def prepend_computation(command):
    """Returns a command that runs COMPUTATION and then command."""
    return [PYTHON, "-c", f"import os, sys; {COMPUTATION}; os.execvp(sys.argv[1], sys.argv[1:])", *command]
