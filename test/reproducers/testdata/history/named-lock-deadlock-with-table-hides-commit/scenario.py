from harness import IS_CONTROL, Workspace, run_scenario, wait_until
from mariadb import SETUP, check_writer_of_read, format_command, start_mariadb


def check_scenario(workspace: Workspace) -> tuple[bool, str, str]:
    port = start_mariadb(workspace, "CREATE TABLE t (id int PRIMARY KEY, v int); INSERT INTO t VALUES (1, 1)")
    clients = first, second = [workspace.start_client("run", name, SETUP.format(port=port)) for name in ("first", "second")]
    first.run_step("run_query('UPDATE t SET v = 5 WHERE id = 1')", "[]")
    second.run_step("run_query('BEGIN'), run_query('UPDATE t SET v = 7 WHERE id = 1')", "[]")
    if not IS_CONTROL:
        first.run_step("""run_query("SELECT GET_LOCK('b', 600)")""", "[(1,)]")
        second.run_step("""run_query("SELECT GET_LOCK('a', 600)")""", "[(1,)]")
        first.start_step("""run_query("SELECT GET_LOCK('a', 600)")""")
        command = format_command(port, "SELECT count(*) FROM information_schema.processlist WHERE state = 'User lock'")
        wait_until(lambda: workspace.run_checked(command).strip() == "1", "a wait for a named lock")
        second.run_step("""run_query("SELECT GET_LOCK('b', 600) FROM t")""", "1213")
    second.run_step("run_query('COMMIT'), run_query('DO RELEASE_ALL_LOCKS()')", "[]")
    if not IS_CONTROL:
        first.finish_step()
    for client in clients:
        client.stop_process()
    return check_writer_of_read(workspace, port)


run_scenario(check_scenario)
