"""Recorded PostgreSQL sessions beside an identical scratch server."""
from harness import format_psql_command, wait_until


class PostgresPair:
    def __init__(self, workspace, schema):
        self.workspace, self.port, self.scratch_port = workspace, workspace.start_postgres(), workspace.start_postgres()
        for port in self.port, self.scratch_port:
            self.run_query(port, schema)

    def run_query(self, port, statement):
        return self.workspace.run_checked(format_psql_command(port, statement)).strip()

    def start_session(self, name):
        return self.workspace.start_client("run", name, f"import psycopg2, threading; connection = psycopg2.connect('host=127.0.0.1 port={self.port} "
                                           "user=postgres'); connection.autocommit = True; execute = connection.cursor().execute")

    def wait_until_blocked(self):
        wait_until(lambda: self.run_query(self.port, "SELECT 1 FROM pg_locks WHERE NOT granted"), "a session that waits for a lock")
