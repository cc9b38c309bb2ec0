"""The INSERT that took a generated key is the cause, also if another column of the rejected row has the value of that key."""
import glob
import os
import shutil
import signal
import subprocess

from harness import IS_CONTROL, PYTHON, Workspace, check_setup, find_free_port, run_scenario, wait_until

CLIENT_PREFIX = """import sys, psycopg2
connection = psycopg2.connect()
connection.autocommit = True
cursor = connection.cursor()
def run_query(text, *parameters):
    cursor.execute(text, parameters or None)
    return cursor.fetchall() if cursor.description else None
"""


def start_postgres(workspace: Workspace) -> None:
    binary_directory, data_directory = max(glob.glob("/usr/lib/postgresql/*/bin")), workspace.get_path("postgres")
    os.mkdir(data_directory)
    shutil.chown(data_directory, "postgres")
    os.environ.update(PGHOST="127.0.0.1", PGPORT=str(find_free_port()), PGUSER="postgres", PGSSLMODE="disable")
    workspace.run_checked([binary_directory + "/initdb", "-D", data_directory, "-A", "trust", "-N"], user="postgres")
    workspace.start_process([binary_directory + "/postgres", "-D", data_directory, "-k", data_directory, "-h", "127.0.0.1", "-F"], signal.SIGQUIT, user="postgres")
    wait_until(lambda: workspace.run_command(["psql", "-c", "select 1"]).returncode == 0, "start of PostgreSQL")


def explain_race(workspace: Workspace, run_name: str, schema: str, job_source: str, other_source: str) -> dict:
    """Runs other_source while job_source is in input(), and returns the cause that why reports."""
    workspace.run_checked(["psql", "-c", schema])
    command = [workspace.binary, "record", "--required", "--run", run_name, "--name", "job", "--", PYTHON, workspace.write_file(run_name + "_job.py", CLIENT_PREFIX + job_source)]
    job = workspace.start_process(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    job.stdout.read(1)
    workspace.record_command(run_name, "other", [PYTHON, workspace.write_file(run_name + "_other.py", CLIENT_PREFIX + other_source)])
    job.communicate(b"\n")
    check_setup(job.returncode == 1, f"job exited with {job.returncode}")
    cause = workspace.read_json("why", run_name, "--stacks=false", "--experiment-timeout=60s")[0]["cause"] or {}
    print(run_name, cause.get("kind"), cause.get("confidence"), cause.get("description"))
    return cause


def check_scenario(workspace: Workspace) -> tuple:
    start_postgres(workspace)
    cause = explain_race(workspace, "add", "create table device(id serial primary key, name text, port_count int)",
                         f"""input('>')\nrun_query("insert into device values (default, 'web', {2 if IS_CONTROL else 1})")\n""",
                         """run_query("insert into device values (1, 'db', 4)")""")
    return cause.get("kind") == "write_conflict", "write_conflict", cause.get("kind")


run_scenario(check_scenario)
