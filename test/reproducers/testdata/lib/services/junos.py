"""A mock of the Junos command line over TCP, with the description of interfaces as its only setting."""
import socket
import threading

CLIENT_SOURCE = r'''
import socket
connection = socket.create_connection(("127.0.0.1", PORT))
def read_reply():
    reply = b""
    while not reply.endswith((b"> ", b"# ", b"(yes) ")):
        reply += connection.recv(65536)
    return reply.decode()
def send_command(line):
    connection.sendall(line.encode() + b"\n")
    return read_reply()
read_reply()
'''


class Device:
    def __init__(self):
        self.running = {"ge-0/0/1": "initial"}
        self.candidate = dict(self.running)
        self.sessions = []
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.port = self.listener.getsockname()[1]
        self.setup_source = CLIENT_SOURCE.replace("PORT", str(self.port))
        threading.Thread(target=self.accept_connections, daemon=True).start()

    def accept_connections(self):
        while True:
            connection, _ = self.listener.accept()
            self.sessions.append(Session(self))
            threading.Thread(target=self.sessions[-1].serve_connection, args=(connection,), daemon=True).start()


class Session:
    def __init__(self, device):
        self.device, self.mode, self.private_changes = device, None, {}

    def serve_connection(self, connection):
        connection.sendall(b"--- JUNOS 21.4R3 built 2022-09-01\r\nops@edge1> ")
        for line in connection.makefile():
            output = self.execute_command(line.split())
            prompt = "" if output.endswith("(yes) ") else "\n[edit]\nops@edge1# " if self.mode else "\nops@edge1> "
            connection.sendall((line + output + prompt).replace("\n", "\r\n").encode())

    def execute_command(self, words):
        device = self.device
        other_modes = [session.mode for session in device.sessions if session is not self and session.mode]
        user_line = "  ops terminal pts/0 (pid 4711) on since 2027-01-09 10:00:00 UTC\n"
        is_modified = device.candidate != device.running
        if "show" in words:
            settings = device.running if "configuration" in words else device.candidate
            return "".join(f"set interfaces {name} description {value}\n" for name, value in settings.items())
        if words[0] == "exit" and is_modified and self.mode != "private":
            question = "Discard" if self.mode == "exclusive" else "Exit with"
            return f"The configuration has been changed but not committed\n{question} uncommitted changes? [yes,no] (yes) "
        if words[0] in ("exit", "yes"):
            if self.mode == "exclusive":
                device.candidate = dict(device.running)
            self.mode, self.private_changes = None, {}
            return "Exiting configuration mode\n"
        if "exclusive" in other_modes and words != ["configure"]:
            return "error: configuration database locked by:\n" + user_line + "      exclusive\n"
        if is_modified and (words[0] == "configure" and words[1:] or words[0] == "commit" and self.mode == "private"):
            return "error: shared configuration database modified\n"
        if words[0] == "configure":
            self.mode = (words[1:] or ["shared"])[0]
            return "Entering configuration mode\n" + ("Users currently editing the configuration:\n" + user_line if other_modes else "")
        target = self.private_changes if self.mode == "private" else device.candidate
        if words[0] == "set":
            target[words[2]] = words[4]
        elif words[0] == "rollback":
            target.clear()
            target.update({} if self.mode == "private" else device.running)
            return "load complete\n"
        elif words[0] == "commit":
            device.running.update(target)
            device.candidate, self.private_changes = dict(device.running), {}
            return "commit complete\n"
        return ""
