"""Checks which write why names for a read of MariaDB."""
import os
import shutil

from harness import Workspace, find_free_port, wait_until

SETUP = """import pymysql; cursor = pymysql.connect(host='127.0.0.1', port={port}, user='root', database='fleet', autocommit=True).cursor()
def run_query(statement): cursor.execute(statement); return list(cursor.fetchall())"""


def format_command(port: int, statement: str) -> list[str]:
    return ["mariadb", "--no-defaults", "-N", "-h", "127.0.0.1", "-P", str(port), "-u", "root", "-e", statement]


def start_mariadb(workspace: Workspace, schema: str) -> int:
    port, directory = find_free_port(), workspace.get_path("mariadb")
    os.mkdir(directory)
    shutil.chown(directory, "mysql")
    options = ["--no-defaults", f"--datadir={directory}", f"--tmpdir={directory}", "--innodb-log-file-size=8M"]
    workspace.run_checked(["mariadb-install-db", *options, "--skip-test-db", "--auth-root-authentication-method=normal"], user="mysql")
    workspace.start_process(["/usr/sbin/mariadbd", *options, f"--port={port}", "--bind-address=127.0.0.1", f"--socket={directory}/socket"], user="mysql")
    wait_until(lambda: workspace.run_command(format_command(port, "CREATE DATABASE fleet")).returncode == 0, "start of MariaDB")
    workspace.run_checked(format_command(port, "USE fleet; " + schema))
    return port


def check_writer_of_read(workspace: Workspace, port: int) -> tuple[bool, str, str]:
    """Adds a failing reader to the recording named run, in which one script has written 5 and another has then written 7."""
    reader = workspace.start_client("run", "reader", SETUP.format(port=port))
    reader.run_step("run_query('SELECT v FROM t WHERE id = 1')", "[(7,)]")
    reader.start_step("__import__('os')._exit(1)")
    reader.stop_process()
    report = workspace.run_checked([workspace.binary, "why", "run", "--stacks=false"])
    print(report)
    is_wrong = "SET v = 5" in next(line for line in report.splitlines() if line.lstrip().startswith("1."))
    return not is_wrong, "the cause is not the overwritten write", "why names the write of 5" if is_wrong else "why names another request"
