"""OWNER reads the state of a lock. CONTROL=1 declares UNLOCK, which nobody sends, as a delete."""
import socketserver
import threading

from harness import IS_CONTROL, Workspace, check_setup, run_scenario

GRAMMAR = r"""[[service]]
addresses = [":%d"]
protocol = "line"
[service.line]
error = '^ERR'
absent = '^NONE'
command = [
  { kind = "read", request = '^OWNER (?P<key>\S+)', reply = '^HELD' },
  { kind = "lock", request = '^LOCK (?P<key>\S+)', reply = '^OK' },
  { kind = "%s", request = '^UNLOCK (?P<key>\S+)', reply = '^OK' },
]
"""


class Handler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        for line in self.rfile:
            self.wfile.write(b"OK\n" if line.startswith(b"LOCK") else b"HELD\n")


def check_scenario(workspace: Workspace) -> tuple[bool, str, str]:
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.daemon_threads, port = True, server.server_address[1]
    threading.Thread(target=server.serve_forever, daemon=True).start()
    workspace.write_file("home/inference.toml", GRAMMAR % (port, "delete" if IS_CONTROL else "unlock"))
    setup = f"import os, socket; connection = socket.create_connection(('127.0.0.1', {port}))"
    holder, checker = [workspace.start_client("change", name, setup) for name in ("holder", "checker")]
    holder.run_step(r"connection.send(b'LOCK switch1\n'), connection.recv(9)", "OK")
    checker.run_step(r"connection.send(b'OWNER switch1\n'), connection.recv(9)", "HELD")
    checker.start_step("os._exit(1)")
    checker.stop_process()
    holder.stop_process()
    edges = [edge for edge in workspace.read_json("edges", "change") if edge["from"].startswith("holder:")]
    print(*edges, sep="\n")
    check_setup(workspace.read_json("history", "change", "--key", "*switch1*"), "the grammar has not decoded a key")
    has_edge = any(edge["rule"] == "write_read" for edge in edges)
    return has_edge, "a write_read edge from LOCK to OWNER", "that edge" if has_edge else "no such edge"


run_scenario(check_scenario)
