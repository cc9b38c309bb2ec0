from harness import IS_CONTROL, Workspace, run_scenario
from mariadb import SETUP, check_writer_of_read, start_mariadb


def check_scenario(workspace: Workspace) -> tuple[bool, str, str]:
    port = start_mariadb(workspace, "CREATE TABLE t (id int PRIMARY KEY, v int) ENGINE = MyISAM; CREATE TABLE u (id int); INSERT INTO t VALUES (1, 1)")
    clients = first, second = [workspace.start_client("run", name, SETUP.format(port=port)) for name in ("first", "second")]
    first.run_step("run_query('UPDATE t SET v = 5 WHERE id = 1')", "[]")
    for statement in "BEGIN", "INSERT INTO u VALUES (1)", "SAVEPOINT a", "UPDATE t SET v = 7 WHERE id = 1", "DO 1" if IS_CONTROL else "ROLLBACK TO a", "COMMIT":
        second.run_step(f"run_query({statement!r})", "[]")
    for client in clients:
        client.stop_process()
    return check_writer_of_read(workspace, port)


run_scenario(check_scenario)
