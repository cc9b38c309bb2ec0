"""A request after an overflow must not be attributed to the peer that its descriptor had before the overflow."""
from fleet import Fleet, SetupError, run_scenario
from scripts import pause_agent_for_step, read_rows, resume_script, run_python, start_python, wait_for_success


def check_peer(is_control):
    with Fleet(agent_settings='' if is_control else 'ring_quota = "2MiB"') as fleet:
        staging_port, production_port = fleet.start_redis(), fleet.start_redis()
        writer = start_python(fleet, "host1", "writer", f"""
connection = connect_to({staging_port})
send_request(connection, "SET", "mtu", "for-staging")
wait_for_harness()
fill_ring()
connection.close()
connection = connect_to({production_port})
wait_for_harness()
send_request(connection, "SET", "mtu", "for-production")
""")
        pause_agent_for_step(fleet, "host1", writer)
        resume_script(writer)
        wait_for_success(writer)
        for name, port in (("staging", staging_port), ("production", production_port)):
            run_python(fleet, "host1", f"{name}-reader", f"assert b'for-{name}' in send_request(connect_to({port}), 'GET', 'mtu')")
        print(f"staging has port {staging_port}, and production {production_port}")
        for arguments in (["history", "job", "mtu"], ["edges", "job"]):
            print(fleet.run_command(*arguments).stdout)
        if not is_control and not read_rows(fleet, "ps", "job", "-p", "writer")[0]["gap_count"]:
            raise SetupError("the ring did not overflow")
        dump = fleet.run_checked("dump", "job", "-p", "writer").stdout
        line = [line for line in dump.splitlines() if "for-production" in line and "sendto(" in line][-1]
        return f":{staging_port}>" not in line, f"the second SET has port {production_port} or an unknown peer", f"dump shows {line}"


run_scenario(check_peer)
