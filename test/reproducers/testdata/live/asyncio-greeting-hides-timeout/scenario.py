import socketserver
import threading

from harness import IS_CONTROL, PYTHON, run_scenario

CLIENT_SOURCE = '''import asyncio, sys
async def send_command():
    reader, writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[1]))
    writer.write(b"set mtu 9000\\n")
    await asyncio.wait_for(reader.readline(), float(sys.argv[2]))
    await asyncio.wait_for(reader.readline(), 1)
asyncio.run(send_command())
'''


class Device(socketserver.StreamRequestHandler):
    def handle(self):
        threading.Event().wait(0.1)  # the latency of the greeting
        self.wfile.write(b"agent ready\n")
        self.rfile.read()


def check_scenario(workspace):
    server = socketserver.TCPServer(("127.0.0.1", 0), Device)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    port = server.server_address[1]
    workspace.run_reprise("record", "--required", "--run", "run", "--name", "writer", "--", PYTHON, "-c", CLIENT_SOURCE, str(port), "1" if IS_CONTROL else "10")
    outcomes = [request["outcome"] for request in workspace.read_json("history", "run", "--peer", f"127.0.0.1:{port}")]
    print(workspace.run_reprise("why", "run").stdout)
    return outcomes == ["unknown"], "the outcome of the unanswered request is unknown", f"outcomes are {outcomes}"


run_scenario(check_scenario)
