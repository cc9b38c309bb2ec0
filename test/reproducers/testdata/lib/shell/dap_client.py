"""A minimal synchronous client of `reprise dap`."""
import json
import os
import queue
import subprocess
import threading


class Client:
    def __init__(self, **launch):
        self.process = subprocess.Popen([os.environ["REPRISE"], "dap"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        self.messages, self.sequence, self.stops = queue.Queue(), 0, []
        threading.Thread(target=self.read_messages, daemon=True).start()
        self.send_request("initialize", adapterID="reprise", linesStartAt1=True, columnsStartAt1=True, pathFormat="path")
        response = self.send_request("launch", **launch)
        assert response["success"], response

    def read_messages(self):
        while header := self.process.stdout.readline():
            self.process.stdout.readline()
            self.messages.put(json.loads(self.process.stdout.read(int(header.split(b":")[1]))))
        self.messages.put({"type": "eof"})

    def receive_message(self, timeout):
        message = self.messages.get(timeout=timeout)
        if message["type"] == "eof":
            raise EOFError("the adapter has exited")
        if message.get("event") == "stopped":
            self.stops.append(message["body"])
        return message

    def send_request(self, command, timeout=120, **arguments):
        self.sequence += 1
        body = json.dumps({"seq": self.sequence, "type": "request", "command": command, "arguments": arguments}).encode()
        self.process.stdin.write(b"Content-Length: %d\r\n\r\n%s" % (len(body), body))
        self.process.stdin.flush()
        while (message := self.receive_message(timeout)).get("request_seq") != self.sequence:
            pass
        return message

    def run_move(self, command, timeout=120, **arguments):
        """Returns the body of the stopped event that ends the move."""
        self.stops.clear()
        self.send_request(command, **arguments)
        while not self.stops:
            self.receive_message(timeout)
        return self.stops[-1]

    def set_breakpoints(self, path, *lines):
        return self.send_request("setBreakpoints", source={"path": path}, breakpoints=[{"line": line} for line in lines])["body"]["breakpoints"]

    def get_frames(self, thread_id):
        return self.send_request("stackTrace", threadId=thread_id)["body"].get("stackFrames")

    def get_thread_name(self, thread_id):
        return {thread["id"]: thread["name"] for thread in self.send_request("threads")["body"]["threads"]}.get(thread_id)

    def close_session(self):
        self.send_request("disconnect")
        self.process.wait(120)
