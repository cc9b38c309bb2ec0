"""An unrecorded HTTP stub that runs one export at a time, and stores a tree of documents. Usage: api_server.py PORT."""
import http.server
import os
import sys
import time

documents = {}


class Handler(http.server.BaseHTTPRequestHandler):
    wbufsize = -1

    def send_status(self, status):
        self.send_response(status)
        self.send_header("Content-Length", "0")
        self.end_headers()

    def do_GET(self):
        self.send_status(200 if self.path in documents or self.path == "/health" else 404)

    def do_PUT(self):
        documents[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_status(200)

    def do_DELETE(self):
        for path in [path for path in documents if path.startswith(self.path)]:
            del documents[path]
        self.send_status(200)

    def do_POST(self):
        if os.path.exists("exporting"):
            return self.send_status(503)
        open("exporting", "w").close()
        while not os.path.exists("release"):
            time.sleep(0.05)
        time.sleep(1)
        self.send_status(200)


http.server.ThreadingHTTPServer(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
