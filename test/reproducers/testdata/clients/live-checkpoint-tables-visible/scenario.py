from clients import replay_live
from harness import IS_CONTROL, check_setup, format_psql_command, run_scenario


def check_scenario(workspace):
    port, scratch_port = workspace.start_postgres(), workspace.start_postgres()
    for server_port in port, scratch_port:
        workspace.run_checked(format_psql_command(server_port, "CREATE TABLE ports (id int PRIMARY KEY, vlan int)"))
    condition = "= 'public'" if IS_CONTROL else "NOT IN ('pg_catalog', 'information_schema')"
    workspace.record_command("run", "writer", format_psql_command(port, "INSERT INTO ports VALUES (1, 10)"))
    output = workspace.record_command("run", "lister", format_psql_command(port, f"SELECT tablename FROM pg_tables WHERE schemaname {condition}"))
    check_setup(output == "ports\n", "recorded query")
    status = replay_live(workspace, "run", port, scratch_port)
    return status == 0, "reproduced (exit status 0) on an identical scratch database", f"exit status {status}"


run_scenario(check_scenario)
