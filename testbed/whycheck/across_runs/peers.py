"""A device and a JSON API on port 8080. Each serves one request at a time.

The device takes lines on port 7000, JSON lines on 7001, binary frames on 7002, and datagrams on 7003.
"""
import http.server
import json
import socketserver
import struct
import threading
import time

IDLE_TIMEOUT_SECONDS = 2.0
device_mutex = threading.Lock()
attributes: dict[tuple[str, str], str] = {}
owners: dict[str, str] = {}
documents: dict[str, bytes] = {}
tokens: dict[str, str] = {}


def run_command(verb: str, name: str = "", *operands: str) -> str:
    """Return the reply of the device to one command."""
    if verb == "ASSIGN":
        attributes[name, operands[0]] = operands[1]
    elif verb == "REPORT":
        return "= " + attributes.get((name, operands[0]), "none")
    elif verb == "SEIZE" and owners.setdefault(name, operands[0]) != operands[0]:
        return "NO 17"
    elif verb == "YIELD":
        owners.pop(name, None)
    elif verb == "CLEAR":
        attributes.pop((name, operands[0]), None)
    elif verb == "WIPE":
        attributes.clear()
    elif verb == "SELFTEST":
        time.sleep(float(operands[0]))
    return "DONE"


class DeviceHandler(socketserver.StreamRequestHandler):
    timeout = IDLE_TIMEOUT_SECONDS

    def handle(self) -> None:
        for line in self.rfile:
            with device_mutex:
                self.wfile.write(run_command(*line.decode().split()).encode() + b"\n")


class JSONHandler(socketserver.StreamRequestHandler):
    def handle(self) -> None:
        for line in self.rfile:
            request = json.loads(line)
            verb = {"fetch": "REPORT", "store": "ASSIGN", "claim": "SEIZE", "release": "YIELD"}[request["op"]]
            with device_mutex:
                result = run_command(verb, request["port"], request.get("field", ""), request.get("value", ""))
            reply = {"id": request["id"], "ok": result != "NO 17", "value": result[2:] if result[0] == "=" else None}
            self.wfile.write(json.dumps(reply).encode() + b"\n")


class FrameHandler(socketserver.StreamRequestHandler):
    """A request has an opcode, the sizes of its key and its value, and both. A reply has a status and a value."""

    def handle(self) -> None:
        while header := self.rfile.read(4):
            opcode, key_size, value_size = struct.unpack("!BBH", header)
            key, value = self.rfile.read(key_size).decode(), self.rfile.read(value_size).decode()
            with device_mutex:
                result = run_command({1: "REPORT", 2: "ASSIGN"}[opcode], key, "value", value)
            content = result[2:].encode() if result[0] == "=" else b""
            self.wfile.write(struct.pack("!BH", 0, len(content)) + content)


class DatagramHandler(socketserver.DatagramRequestHandler):
    def handle(self) -> None:
        with device_mutex:
            self.wfile.write(run_command(*self.rfile.read().decode().split("|")).encode())


class APIHandler(http.server.BaseHTTPRequestHandler):
    def serve_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, reply = 200, b"{}"
        if self.path.startswith("/reindex"):
            time.sleep(json.loads(body)["seconds"])
        elif self.path.startswith("/tokens/"):
            account = self.path.split("/")[2]
            tokens[account] = f"{time.time_ns():x}"
            reply = json.dumps({"token": tokens[account]}).encode()
        elif self.headers.get("Authorization", "").removeprefix("Bearer ") not in ("", *tokens.values()):
            status, reply = 401, b'{"error": "invalid token"}'
        elif self.command == "POST" and self.path in documents:
            status, reply = 409, b'{"error": "exists"}'
        elif self.command in ("PUT", "POST"):
            reply = documents[self.path] = body
        elif self.path not in documents:
            status = 404
        elif self.command == "DELETE":
            del documents[self.path]
        else:
            reply = documents[self.path]
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_PUT = do_POST = do_DELETE = serve_request


if __name__ == "__main__":
    for server in (socketserver.ThreadingTCPServer(("127.0.0.1", 7000), DeviceHandler),
                   socketserver.ThreadingTCPServer(("127.0.0.1", 7001), JSONHandler),
                   socketserver.ThreadingTCPServer(("127.0.0.1", 7002), FrameHandler),
                   socketserver.UDPServer(("127.0.0.1", 7003), DatagramHandler)):
        threading.Thread(target=server.serve_forever, daemon=True).start()
    http.server.HTTPServer(("127.0.0.1", 8080), APIHandler).serve_forever()
