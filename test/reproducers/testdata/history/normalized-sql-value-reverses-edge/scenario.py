"""MariaDB stores 'UP' in an ENUM column as 'up', so the read is current. CONTROL=1 writes 'up'."""
from harness import IS_CONTROL, Workspace, run_scenario
from mariadb import format_command, start_mariadb


def check_scenario(workspace: Workspace) -> tuple[bool, str, str]:
    port = start_mariadb(workspace, "CREATE TABLE ports (id int PRIMARY KEY, state enum('new', 'up', 'down'));"
                                    "INSERT INTO ports VALUES (1, 'new')")
    statements = [f"UPDATE fleet.ports SET state = '{state}' WHERE id = 1" for state in ("up", "down", "up" if IS_CONTROL else "UP")]
    for index, statement in enumerate([*statements, "SELECT state FROM fleet.ports WHERE id = 1"]):
        workspace.record_command("ports", f"script{index}", format_command(port, statement))
    edges = workspace.read_json("edges", "ports")
    for edge in edges:
        print(edge["from"], edge["to"], edge["rule"])
    is_stale = any(edge["rule"] == "stale_read" for edge in edges)
    return not is_stale, "the read follows the last write", "stale_read" if is_stale else "no such edge"


run_scenario(check_scenario)
