"""A script waits for a second notification of a gNMI subscription until SIGALRM ends it."""
import concurrent.futures
import threading
from typing import Iterator

import grpc

from harness import PYTHON, Workspace, run_scenario
from why import explain_failure

# The request is a subscription to /state in the mode ON_CHANGE.
CLIENT_SOURCE = r"""
import grpc, signal, sys
subscribe = grpc.insecure_channel(sys.argv[1]).stream_stream("/gnmi.gNMI/Subscribe")
responses = subscribe(iter([b"\x0a\x0f\x12\x0d\x0a\x09\x1a\x07\x0a\x05state\x10\x01"]))
next(responses), next(responses)
signal.alarm(3)
next(responses)
"""
UPDATE_RESPONSE = b"\x0a\x19\x08\x01\x22\x15\x0a\x09\x1a\x07\x0a\x05state\x1a\x08\x5a\x06\"DOWN\""
SYNC_RESPONSE = b"\x18\x01"


def serve_subscription(requests: Iterator[bytes], context: grpc.ServicerContext) -> Iterator[bytes]:
    has_ended = threading.Event()
    context.add_callback(has_ended.set)
    next(requests)
    yield UPDATE_RESPONSE
    yield SYNC_RESPONSE
    has_ended.wait()


def check_scenario(workspace: Workspace) -> tuple[bool, str, str]:
    server = grpc.server(concurrent.futures.ThreadPoolExecutor(1))
    handlers = {"Subscribe": grpc.stream_stream_rpc_method_handler(serve_subscription)}
    server.add_generic_rpc_handlers([grpc.method_handlers_generic_handler("gnmi.gNMI", handlers)])
    address = f"127.0.0.1:{server.add_insecure_port('127.0.0.1:0')}"
    server.start()
    cause = explain_failure(workspace, "link", [PYTHON, "-c", CLIENT_SOURCE, address])
    server.stop(0).wait()
    description = cause.get("description", "")
    print(cause.get("kind"), description)
    is_named = address in description and "own process" not in description
    return is_named, f"a wait for {address}", "that wait" if is_named else "the device is not named"


run_scenario(check_scenario)
