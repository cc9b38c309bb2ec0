"""An unrecorded device with a command line and an HTTP interface. Usage: device.py CLI_PORT HTTP_PORT [RULES_JSON].

A rule has "match" (a regular expression), and optionally "skip" and "count" (of matches), "delay" (seconds), "reply", "status" and "apply".
"""
import http.server
import json
import re
import socketserver
import sys
import threading
import time

rules = json.loads(sys.argv[3]) if len(sys.argv) > 3 else []
state = {}


def find_rule(text):
    for rule in rules:
        if re.search(rule["match"], text):
            rule["seen"] = rule.get("seen", 0) + 1
            if 0 < rule["seen"] - rule.get("skip", 0) <= rule.get("count", 10**9):
                return rule
    return {}


class CliHandler(socketserver.StreamRequestHandler):
    def handle(self):
        for line in self.rfile:
            words, reply, rule = line.decode().split() or [""], "OK", find_rule(line.decode())
            if rule.get("apply", "reply" not in rule):
                if words[0] == "set":
                    state[" ".join(words[1:-1])] = words[-1]
                elif words[0] == "show":
                    reply = "\n".join(f"{key} {value}" for key, value in state.items() if key.startswith(" ".join(words[1:]))) or "none"
                elif words[0] in ("delete", "no"):
                    state.pop(" ".join(words[1:]), None)
                elif words[0] == "rollback":
                    state.clear()
            time.sleep(rule.get("delay", 0))
            self.wfile.write(rule.get("reply", reply).replace("@N", str(rule.get("seen"))).encode() + b"\n")


class HttpHandler(http.server.BaseHTTPRequestHandler):
    wbufsize = -1

    def do_GET(self):
        body = self.rfile.read(int(self.headers.get("Content-Length", 0))).decode()
        status, reply, rule = 200, "{}", find_rule(f"{self.command} {self.path} {body}")
        if rule.get("apply", "reply" not in rule):
            if self.command == "GET":
                status, reply = (200, state[self.path]) if self.path in state else (404, '{"error": "not found"}')
            elif self.command == "PUT":
                state[self.path] = body
            elif self.command == "POST":
                state[self.path] = json.dumps(json.loads(state.get(self.path, "[]")) + [json.loads(body or "{}")])
            else:
                state.pop(self.path, None)
        time.sleep(rule.get("delay", 0))
        reply = rule.get("reply", reply).replace("@N", str(rule.get("seen"))).encode()
        self.send_response(rule.get("status", status))
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    do_POST = do_PUT = do_DELETE = do_GET


socketserver.ThreadingTCPServer.daemon_threads = True
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[2])), HttpHandler).serve_forever, daemon=True).start()
socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), CliHandler).serve_forever()
