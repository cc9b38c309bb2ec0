import socketserver
import threading

from harness import IS_CONTROL, PYTHON, run_scenario

CLIENT_SOURCE = '''import asyncio, sys
async def send_command():
    reader, writer = await asyncio.open_connection("127.0.0.1", int(sys.argv[1]))
    writer.write(b"set mtu 9000\\n")
    assert await reader.readline()
    await asyncio.sleep(float(sys.argv[2]))
    writer.close()
asyncio.run(send_command())
'''


class Device(socketserver.StreamRequestHandler):
    def handle(self):
        for _ in self.rfile:
            self.wfile.write(b"done\n")


def check_scenario(workspace):
    server = socketserver.TCPServer(("127.0.0.1", 0), Device)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    port = server.server_address[1]
    workspace.record_command("run", "writer", [PYTHON, "-c", CLIENT_SOURCE, str(port), "0" if IS_CONTROL else "0.1"])
    outcomes = [request["outcome"] for request in workspace.read_json("history", "run", "--peer", f"127.0.0.1:{port}")]
    return outcomes == ["acknowledged"], "the answered request is acknowledged", f"outcomes are {outcomes}"


run_scenario(check_scenario)
