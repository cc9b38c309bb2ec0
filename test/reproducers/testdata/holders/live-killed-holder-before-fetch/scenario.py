from clients import replay_live
from harness import IS_CONTROL, run_scenario
from sessions import PostgresPair


def check_scenario(workspace):
    servers = PostgresPair(workspace, "CREATE TABLE jobs (id int PRIMARY KEY); INSERT INTO jobs VALUES (1), (2)")
    holder, reader = servers.start_session("holder"), servers.start_session("reader")
    holder.run_step("execute('BEGIN'); execute('SELECT id FROM jobs WHERE id = 1 FOR UPDATE')", "None")
    for statement in "BEGIN", "DECLARE pending CURSOR FOR SELECT id FROM jobs ORDER BY id FOR UPDATE SKIP LOCKED", "FETCH 1 FROM pending", "COMMIT":
        reader.run_step(f"execute({statement!r})", "None")
    if not IS_CONTROL:
        holder.process.terminate()
        holder.process.wait()
    for client in holder, reader:
        client.stop_process()
    status = replay_live(workspace, "run", servers.port, servers.scratch_port)
    return status == 0, "status 0 against an identical server", f"status {status}"


run_scenario(check_scenario)
