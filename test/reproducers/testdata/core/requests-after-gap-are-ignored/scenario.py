"""A recorded request on a connection that was opened inside a gap must keep the order that passes through it."""
from fleet import Fleet, SetupError, run_scenario
from scripts import check_replay_order, pause_agent_for_step, read_rows, resume_script, run_python, start_python, wait_for_success


def check_order(is_control):
    with Fleet(agent_settings='ring_quota = "2MiB"') as fleet:
        port = fleet.start_redis()
        relay = start_python(fleet, "host1", "relay", f"""
wait_for_harness()
fill_ring()
connection = None if {is_control} else connect_to({port})
wait_for_harness()
connection = connection or connect_to({port})
assert b"vlan-12" in send_request(connection, "GET", "request")
send_request(connection, "SET", "result", "created")
""")
        pause_agent_for_step(fleet, "host1", relay)
        run_python(fleet, "host1", "writer", f"print_first()\nsend_request(connect_to({port}), 'SET', 'request', 'vlan-12')")
        resume_script(relay)
        wait_for_success(relay)
        run_python(fleet, "host1", "reader", f"assert b'created' in send_request(connect_to({port}), 'GET', 'result')\nprint_second()")
        if not read_rows(fleet, "ps", "job", "-p", "relay")[0]["gap_count"]:
            raise SetupError("the ring did not overflow")
        print(fleet.run_checked("dump", "job", "-p", "relay").stdout[-900:])
        for arguments in (["edges", "job"], ["history", "job", "--key", "result"]):
            result = fleet.run_checked(*arguments)
            print(result.stdout + result.stderr)
        return check_replay_order(fleet, "-p", "writer", "-p", "reader")


run_scenario(check_order)
