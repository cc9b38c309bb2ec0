from clients import format_redis_setup
from harness import IS_CONTROL, run_scenario, wait_until
from order import check_replay_order, run_cause, run_effect, start_two_clients


def check_scenario(workspace):
    port = workspace.start_redis()
    first, second = start_two_clients(workspace, "run", format_redis_setup(port))
    first.run_step("subscriber = database.pubsub(); subscriber.subscribe('jobs'); subscriber.get_message(timeout=30)")
    second.run_step("database.publish('jobs', 'first')", "1")
    run_cause(first, "subscriber.unsubscribe('jobs'); next(item for item in subscriber.listen() if item['type'] == 'unsubscribe')" if IS_CONTROL else "subscriber.close()")
    wait_until(lambda: "jobs" not in workspace.run_checked(["redis-cli", "-p", str(port), "pubsub", "channels"]), "end of the subscription")
    run_effect(second, "database.publish('jobs', 'second')", "0")
    is_right, actual = check_replay_order(workspace, "run", [first, second])
    return is_right, "the effect follows its cause", actual


run_scenario(check_scenario)
