import os
import re
import socketserver
import threading

from harness import IS_CONTROL, PYTHON, Workspace, check_setup, run_scenario

CLIENT_SOURCE = r"""
import queue, socket, sys, threading, time
def read_replies(connection, replies):
    while reply := connection.recv(4096):
        replies.put(reply)
def run_session(first_index):
    connection, replies = socket.create_connection(("127.0.0.1", int(sys.argv[1]))), queue.Queue()
    read_reply = lambda: connection.recv(4096)
    if sys.argv[2] == "device":
        read_reply()
    if sys.argv[3] == "thread":
        reader = threading.Thread(target=read_replies, args=(connection, replies), daemon=True)
        reader.start()
        read_reply = replies.get
    for index in range(first_index, first_index + 500):
        connection.sendall(b"show key%d\n" % index)
        print(b"value key%d" % index in read_reply())
    # The script ends only when the reader waits in recvfrom, which is call 45.
    while sys.argv[3] == "thread" and not open(f"/proc/self/task/{reader.native_id}/syscall").read().startswith("45 "):
        time.sleep(0.01)
for first_index in 0, 500, 1000:
    threading.Thread(target=run_session, args=(first_index,)).start()
"""


class Handler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        prompt = self.server.prompt
        self.wfile.write(prompt)
        for line in self.rfile:
            self.wfile.write((line if prompt else b"") + b"value " + line.split()[1] + b"\r\n" + prompt)


def count_wrong_rows(workspace: Workspace, decoder: str, prompt: bytes) -> int:
    server = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Handler)
    server.prompt, server.daemon_threads, port = prompt, True, server.server_address[1]
    threading.Thread(target=server.serve_forever, daemon=True).start()
    output = workspace.record_command(decoder, "client", [PYTHON, "-c", CLIENT_SOURCE, str(port), decoder, "direct" if IS_CONTROL else "thread"])
    check_setup(output.count("True") == 1500, "the client did not get the right replies")
    history = workspace.run_checked([workspace.binary, "history", decoder, "--peer", f"127.0.0.1:{port}"])
    check_setup("key" in history, "history lists no command")
    wrong_rows = [row for row in history.splitlines() if "key" in row and not re.search(r"acknowledged +show (key\d+) -> value \1$", row.rstrip())]
    print("\n".join(wrong_rows[:4]))
    return len(wrong_rows)


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
    row_counts = {"device": count_wrong_rows(workspace, "device", b"ops@edge1> "), "opaque": count_wrong_rows(workspace, "opaque", b"")}
    return not any(row_counts.values()), "each of 1500 commands has its own reply", f"wrong rows by decoder: {row_counts}"


run_scenario(check_scenario)
