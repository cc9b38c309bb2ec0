"""A device with a line protocol on port 7000 and a JSON API on port 8080. Each serves one request at a time."""
import http.server
import json
import socketserver
import threading
import time

IDLE_TIMEOUT_SECONDS = 2.0
device_mutex = threading.Lock()
attributes: dict[tuple[str, str], str] = {}
owners: dict[str, str] = {}
documents: dict[str, bytes] = {}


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


class APIHandler(http.server.BaseHTTPRequestHandler):
    def serve_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        status, reply = 200, b"{}"
        if self.path.startswith("/reindex"):
            time.sleep(json.loads(body)["seconds"])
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
    device = socketserver.ThreadingTCPServer(("127.0.0.1", 7000), DeviceHandler)
    threading.Thread(target=device.serve_forever, daemon=True).start()
    http.server.HTTPServer(("127.0.0.1", 8080), APIHandler).serve_forever()
