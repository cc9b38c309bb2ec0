from clients import replay_live
from harness import IS_CONTROL, run_scenario, wait_until
from sessions import PostgresPair


def check_scenario(workspace):
    servers = PostgresPair(workspace, "CREATE TABLE ports (id int PRIMARY KEY, vlan int); INSERT INTO ports VALUES (1, 10)")
    holder, contender = servers.start_session("holder"), servers.start_session("contender")
    holder.run_step("execute('SET idle_in_transaction_session_timeout = 2000'); execute('BEGIN'); execute('UPDATE ports SET vlan = 20 WHERE id = 1')", "None")
    contender.run_step("execute('SELECT * FROM ports WHERE id = 1 FOR UPDATE NOWAIT')", "LockNotAvailable")
    wait_until(lambda: IS_CONTROL or not servers.run_query(servers.port, "SELECT 1 FROM pg_stat_activity WHERE state = 'idle in transaction'"), "idle timeout")
    holder.run_step("execute('COMMIT')", "None" if IS_CONTROL else "error")
    for client in holder, contender:
        client.stop_process()
    status = replay_live(workspace, "run", servers.port, servers.scratch_port)
    return status == 0, "status 0 against an identical server", f"status {status}"


run_scenario(check_scenario)
