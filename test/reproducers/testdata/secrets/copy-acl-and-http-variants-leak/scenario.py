"""Secrets in a COPY, an ACL and HTTP resources are masked."""
import glob
import os
import re
import shutil
import signal

from harness import IS_CONTROL, Workspace, find_free_port, run_scenario, wait_until
from servers import start_nginx


def start_postgres(workspace: Workspace) -> None:
    binary_directory, data_directory = max(glob.glob("/usr/lib/postgresql/*/bin")), workspace.get_path("postgres")
    os.mkdir(data_directory)
    shutil.chown(data_directory, "postgres")
    os.environ.update(PGHOST="127.0.0.1", PGPORT=str(find_free_port()), PGUSER="postgres", PGSSLMODE="disable")
    workspace.run_checked([binary_directory + "/initdb", "-D", data_directory, "-A", "trust", "-N"], user="postgres")
    workspace.start_process([binary_directory + "/postgres", "-D", data_directory, "-k", data_directory, "-h", "127.0.0.1", "-F"], signal.SIGQUIT, user="postgres")
    wait_until(lambda: workspace.run_command(["psql", "-c", "select 1"]).returncode == 0, "start of PostgreSQL")


def check_secrets(workspace: Workspace) -> tuple:
    start_postgres(workspace)
    workspace.run_checked(["psql", "-c", "create table users as select id, 'Zqcopy' || id || 'x9' as password from generate_series(1, 3) id"])
    port = start_nginx(workspace, "location /a { return 200 Zqslash1x9; } location /b { return %d Zqcreated1x9; }" % (200 if IS_CONTROL else 201))
    source = f"""set -e
psql -c 'copy (select id[[ + coalesce(id, 0)]], password from users where id = 1) to stdout'
psql -c '[[copy (select id from users) to stdout; ]]copy (select id, password from users where id = 2) to stdout'
psql -c 'copy (select id, password[[::text]] from users where id = 3) to stdout csv header'
redis-cli -p {workspace.start_redis()} ACL SETUSER bob on [['>Zqacl1x9' '>Zqacl2x9' ]]'>Zqacl3x9'
curl -s http://127.0.0.1:{port}/a/password[[/]]
curl -s -X POST http://127.0.0.1:{port}/b/token
"""
    source = re.sub(r"\[\[(.*?)\]\]", "" if IS_CONTROL else r"\1", source)
    workspace.record_command("secrets", "job", ["bash", workspace.write_file("job.sh", source)])
    leaked = sorted(set(re.findall(r"Zq\w+x9", workspace.run_checked([workspace.binary, "dump", "secrets", "-s", "0"]))))
    return not leaked, "no secret is shown", f"dump shows {leaked}" if leaked else "the same"


run_scenario(check_secrets)
