# A gRPC server and its client. gRPC's core has its own threads, and reads rdtsc.
from concurrent.futures import ThreadPoolExecutor

import grpc

import fleet

handler = grpc.unary_unary_rpc_method_handler(lambda request, _: request + fleet.create_stamp().encode())
server = grpc.server(ThreadPoolExecutor(2), [grpc.method_handlers_generic_handler("Device", {"Get": handler})])
port = server.add_insecure_port("127.0.0.1:0")
server.start()
with grpc.insecure_channel(f"127.0.0.1:{port}") as channel:
    for future in [channel.unary_unary("/Device/Get").future(b"%d " % index, timeout=60) for index in range(10)]:
        print(future.result())
server.stop(None).wait()
