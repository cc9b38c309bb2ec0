# ZeroMQ, the transport of Salt, decides by rdtsc when to poll.
import threading

import zmq

import fleet

REQUEST_COUNT = 200
context = zmq.Context()
server, client = context.socket(zmq.REP), context.socket(zmq.REQ)
client.connect(f"tcp://127.0.0.1:{server.bind_to_random_port('tcp://127.0.0.1')}")


def serve_requests():
    for _ in range(REQUEST_COUNT):
        server.send_string(server.recv_string() + fleet.create_stamp())


thread = threading.Thread(target=serve_requests)
thread.start()
for index in range(REQUEST_COUNT):
    client.send_string(f"{index} ")
    reply = client.recv_string()
thread.join()
print(reply)
