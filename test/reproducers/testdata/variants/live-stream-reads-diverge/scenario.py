"""A live replay of Redis stream consumers diverges on an identical server."""
import time

from clients import replay_live
from harness import IS_CONTROL, run_scenario, wait_until


def check_scenario(workspace):
    port, scratch_port = workspace.start_redis(), workspace.start_redis()
    setup_source = f"import redis; client = redis.Redis(port={port})"
    consumer, producer = (workspace.start_client("explicit", name, setup_source) for name in ("consumer", "producer"))
    consumer.start_step("client.xread({'events': '$'}, block=0)")
    wait_until(lambda: "blocked_clients:1" in workspace.run_checked(["redis-cli", "-p", str(port), "INFO"]), "a blocked XREAD")
    producer.run_step("client.xadd('events', {'vlan': 1}, id=%r)" % ("*" if IS_CONTROL else "5-0"))
    assert "vlan" in consumer.finish_step()

    worker = workspace.start_client("claim", "worker", setup_source)
    worker.run_step("client.xadd('jobs', {'vlan': 1}); client.xgroup_create('jobs', 'group', 0); client.xreadgroup('group', 'first', {'jobs': '>'})")
    time.sleep(2.1)
    worker.run_step(f"client.xautoclaim('jobs', 'group', 'second', {0 if IS_CONTROL else 2000})", "vlan")
    for client in consumer, producer, worker:
        client.stop_process()
    print(workspace.run_reprise("edges", "explicit").stdout)
    statuses = [replay_live(workspace, run_name, port, scratch_port) for run_name in ("explicit", "claim")]
    return statuses == [0, 0], "exit statuses [0, 0] on an empty scratch Redis", f"exit statuses {statuses}"


run_scenario(check_scenario)
