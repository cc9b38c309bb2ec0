"""Unrecorded device stubs. Usage: devices.py PORT cli|binary|http."""
import http.server
import socketserver
import struct
import sys
import time

state = {}


class CliHandler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            words, reply = line.decode().split(), "OK"
            if words[0] == "copy":
                self.wfile.write(b"Copying image..." + (b"\n" if words[1] == "tftp" else b""))
                time.sleep(30)
                reply = "Done"
            elif words[0] == "configure":
                if state.get("editing"):
                    reply = "ERROR user admin is editing the configuration" if words[1] == "terminal" else "ERROR busy"
                state["editing"] = True
            elif words[0] == "backup":
                if state.get("tftp_is_down"):
                    reply = "ERROR tftp server unreachable"
                state["tftp_is_down"] = True
            elif words[0] in ("lock", "unlock"):
                if words[0] == "lock" and state.get(words[-1]):
                    reply = "ERROR locked"
                state[words[-1]] = words[0] == "lock"
            self.wfile.write(reply.encode() + b"\n")


class BinaryHandler(socketserver.StreamRequestHandler):
    """Serves 8-byte frames: opcode (1 reads, 2 writes) or status, register and value."""

    def handle(self):
        while frame := self.rfile.read(8):
            opcode, register, value = struct.unpack(">HHI", frame)
            if opcode == 2:
                state[register] = value
            self.wfile.write(struct.pack(">HHI", 0, register, state.get(register, 0)))


class HttpHandler(http.server.BaseHTTPRequestHandler):
    wbufsize = -1

    def do_GET(self):
        text = self.path + self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        if state.get("rebooting"):
            return time.sleep(30)
        state["rebooting"] = "reboot" in text
        self.send_response(200)
        self.send_header("Content-Length", "0")
        self.end_headers()

    do_POST = do_PUT = do_GET


socketserver.ThreadingTCPServer.daemon_threads = True
handler = {"cli": CliHandler, "binary": BinaryHandler, "http": HttpHandler}[sys.argv[2]]
socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), handler).serve_forever()
