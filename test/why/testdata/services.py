"""The services that the scenarios need besides Redis and PostgreSQL. Prints their ports as JSON, and runs until stdin closes."""

import contextlib
import json
import os
import socket
import socketserver
import sys
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qs, urlparse

BLOCKING_STEP_SECONDS = 0.7
condition = threading.Condition()
finished_steps = set()
documents = {}
versions = {}
settings = {}
backup_started = threading.Event()
queued_client_disconnected = threading.Event()


def finish_step(step):
    with condition:
        finished_steps.add(step)
        condition.notify_all()


def wait_until_update_blocks():
    import psycopg2
    with contextlib.closing(psycopg2.connect(os.environ["POSTGRES_URL"])) as connection:
        connection.autocommit = True
        cursor = connection.cursor()
        while cursor.rowcount < 1:
            time.sleep(0.02)
            cursor.execute("select from pg_locks waiting join pg_locks held using (pid) "
                           "where not waiting.granted and held.relation = 'sql_deadlock.ports'::regclass")


# A client that polls a lock in Redis never blocks, and either order of the two polls is a deadlock.
WAIT_FUNCTIONS = [None, lambda: None, wait_until_update_blocks, backup_started.wait]


def finish_blocking_step(step, blocks_at):
    WAIT_FUNCTIONS[blocks_at]()
    time.sleep(BLOCKING_STEP_SECONDS)
    finish_step(step)


class Sequencer(socketserver.StreamRequestHandler):
    """A line "SCENARIO STEP BLOCKS_AT" ends the client's previous step, and is answered when all earlier steps have ended."""

    def handle(self):
        step = None
        try:
            for line in self.rfile:
                finish_step(step)
                scenario, number, blocks_at = map(int, line.split())
                step = (scenario, number)
                with condition:
                    condition.wait_for(lambda: number == 0 or (scenario, number - 1) in finished_steps)
                if blocks_at:
                    threading.Thread(target=finish_blocking_step, args=(step, blocks_at), daemon=True).start()
                self.wfile.write(b"1\n")
        finally:
            finish_step(step)


class API(BaseHTTPRequestHandler):
    """JSON documents with entity tags, and collections of them whose names are unique."""

    protocol_version = "HTTP/1.1"

    def log_message(self, *arguments):
        pass

    def send_json(self, status, value, path=None):
        body = json.dumps(value, indent=2 if "indented" in self.path else None).encode()
        self.send_response(status)
        if path:
            self.send_header("ETag", f'"{versions[path]}"')
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)

    def store_document(self, path, value, status=200):
        documents[path], versions[path] = value, versions.get(path, 0) + 1
        if "slow" in path and versions[path] == 1 and path.endswith("/1"):
            time.sleep(2)
        self.send_json(status, value, path)

    def read_json(self):
        return json.loads(self.rfile.read(int(self.headers["Content-Length"])))

    def list_collection(self, path):
        return [value for key, value in sorted(documents.items()) if key.startswith(path)]

    def do_GET(self):
        url = urlparse(self.path)
        if "broken" in url.path:
            self.send_json(500, {"error": "internal server error"})
        elif url.path.endswith("/"):
            offset = int(parse_qs(url.query).get("offset", [0])[0])
            self.send_json(200, self.list_collection(url.path)[offset:offset + 2 if url.query else None])
        elif url.path in documents:
            self.send_json(200, documents[url.path], url.path)
        else:
            self.send_json(404, {"detail": "not found"})

    def do_PUT(self):
        value = self.read_json()
        if self.headers["If-Match"] not in (None, f'"{versions.get(self.path)}"'):
            return self.send_json(412, {"detail": "precondition failed"})
        self.store_document(self.path, value)

    def do_PATCH(self):
        value = self.read_json()
        if self.path not in documents:
            return self.send_json(404, {"detail": "not found"})
        self.store_document(self.path, {**documents[self.path], **value})

    def do_POST(self):
        value, elements = self.read_json(), self.list_collection(self.path)
        if value.get("mtu", 0) > 9216:
            return self.send_json(400, {"mtu": "must be at most 9216"})
        if "name" in value and any(element.get("name") == value["name"] for element in elements):
            return self.send_json(409, {"detail": "that name is taken"})
        self.store_document(f"{self.path}{len(elements) + 1}", {"id": len(elements) + 1, **value}, 201)

    def do_DELETE(self):
        self.send_json(200 if documents.pop(self.path, None) else 404, {})


class Device(socketserver.StreamRequestHandler):
    """A command line that answers no other command during a backup, which lasts until a client has timed out."""

    def handle(self):
        for line in self.rfile:
            verb, *words = line.decode().split()
            if verb == "exit":  # a console server keeps the connection open
                continue
            if backup_started.is_set() and not queued_client_disconnected.is_set():
                self.rfile.read()
                return queued_client_disconnected.set()
            self.wfile.write(self.execute_command(verb, words).encode() + b"\n")

    def execute_command(self, verb, words):
        if verb == "backup":
            backup_started.set()
            time.sleep(3)
            queued_client_disconnected.wait()
        elif words[0] == "flapping":
            versions["flapping"] = versions.get("flapping", 0) + 1
            return "down" if versions["flapping"] == 2 else "up"
        elif verb == "show":
            return " ".join(f"{key[-1]} {value}" for key, value in settings.items() if list(key[:len(words)]) == words) or "none"
        elif verb == "reserve":
            if settings.setdefault(("reserved", words[0]), words[1]) != words[1]:
                return "ERROR resource busy"
        elif verb == "rollback":
            for key in [key for key in settings if key[0].startswith(words[0][:-1])]:
                settings[key] = "1500"
        elif verb == "crash":
            self.connection.shutdown(socket.SHUT_RDWR)
        elif verb in ("set", "mtu") and words[-1] != "4095":
            settings[tuple(words[:-1])] = words[-1]
        else:
            return "% Invalid input detected"
        return "ok"


def main():
    socketserver.ThreadingTCPServer.daemon_threads = True
    socketserver.TCPServer.request_queue_size = 128
    socketserver.BaseServer.handle_error = lambda *arguments: None
    servers = {
        "SEQUENCER_PORT": socketserver.ThreadingTCPServer(("127.0.0.1", 0), Sequencer),
        "API_PORT": ThreadingHTTPServer(("127.0.0.1", 0), API),
        "DEVICE_PORT": socketserver.ThreadingTCPServer(("127.0.0.1", 0), Device),
    }
    for server in servers.values():
        threading.Thread(target=server.serve_forever, daemon=True).start()
    print(json.dumps([f"{name}={server.server_address[1]}" for name, server in servers.items()]), flush=True)
    sys.stdin.read()


main()
