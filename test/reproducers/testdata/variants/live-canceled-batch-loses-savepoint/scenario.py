"""A live replay omits the SAVEPOINT that precedes a canceled statement in one query."""
from clients import replay_live
from harness import IS_CONTROL, run_scenario


def check_scenario(workspace):
    port, scratch_port = workspace.start_postgres(), workspace.start_postgres()
    client = workspace.start_client("run", "client", f"import psycopg2, threading; connection = psycopg2.connect('host=127.0.0.1 port={port} user=postgres'); "
                                    "execute = connection.cursor().execute")
    client.run_step("execute('SELECT 1'); threading.Timer(1, connection.cancel).start()")
    client.run_step("execute('SAVEPOINT s'); execute('SELECT pg_sleep(9)')" if IS_CONTROL else "execute('SAVEPOINT s; SELECT pg_sleep(9)')", "QueryCanceled")
    client.run_step("execute('ROLLBACK TO s'); connection.commit()", "None")
    client.stop_process()
    status = replay_live(workspace, "run", port, scratch_port)
    return status == 0, "reproduced (exit status 0) on an identical server", f"exit status {status}"


run_scenario(check_scenario)
