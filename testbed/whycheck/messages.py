"""Messages that are missed or reordered."""
from scenario import Scenario, connect_redis, require_condition, wait_slot


class QueueOrder(Scenario):
    """attacher's job reaches the Redis list before creator's, so main attaches a volume that does not exist."""
    kinds, error = "reordering", "KeyError"
    shell = {"creator": "wait_slot 2; call_redis rpush jobs create:vol9",
             "attacher": "wait_slot 0; call_redis rpush jobs attach:vol9"}

    def run_main(self) -> None:
        client, volumes = connect_redis(), {}
        wait_slot(5)
        while job := client.lpop("jobs"):
            action, volume = job.split(":")
            if action == "create":
                volumes[volume] = 0
            else:
                volumes[volume] += 1


class LateSubscriber(Scenario):
    """builder publishes on `ready` before main subscribes."""
    kinds, error = "missed_message", "no image after"
    shell = {"builder": "wait_slot 0; call_redis publish ready image-77"}

    def run_main(self) -> None:
        subscription = connect_redis().pubsub()
        wait_slot(2)
        subscription.subscribe("ready")
        subscription.get_message(timeout=1)
        require_condition(subscription.get_message(timeout=0.8), "no image after waiting")


class StolenReply(Scenario):
    """drainer pops the element of `results` that main waits for, so main's BLPOP times out."""
    kinds, error = "missed_message", "worker never answered"
    shell = {"worker": "wait_slot 3; call_redis rpush results finished"}

    def run_drainer(self) -> None:
        wait_slot(0)
        connect_redis().blpop("results", 5)

    def run_main(self) -> None:
        wait_slot(1)
        require_condition(connect_redis().blpop("results", 2), "worker never answered")


class StreamEventsSwapped(Scenario):
    """closer's event reaches the Redis stream before opener's, so main ends with the ticket open."""
    kinds, error = "reordering", "backlog is not empty"
    shell = {"closer": "wait_slot 0; call_redis xadd events '*' state closed",
             "opener": "wait_slot 2; call_redis xadd events '*' state open"}

    def run_main(self) -> None:
        wait_slot(5)
        require_condition(connect_redis().xrange("events")[-1][1]["state"] == "closed", "backlog is not empty")
