"""Reads that depend on their order with one write."""
import json
import os
import pathlib
import socket
import threading

import daemons
from fleet import FleetScenario, connect_etcd, get_etcd_key, poll_until
from operations import NetworkScenario, apply_commands, request_json
from scenario import Device, Scenario, call_api, connect_postgres, connect_redis, require_condition, run_sql, wait_slot
from shared_steps import hold_transaction, poll_services


class HostListReadDuringRegeneration(NetworkScenario):
    """generate truncates the host list and writes it in two parts, and main parses it when only one is written."""
    kinds, error = "early_read partial_read torn_read observed_write half_applied", "JSONDecodeError"
    files = {"hosts.json": '["sw1", "sw2"]'}
    shell = {"generate": """wait_slot 2; { echo '["sw1",'; wait_slot 7; echo '"sw2", "sw3"]'; } >hosts.json"""}

    def run_main(self) -> None:
        wait_slot(4)
        for host in json.loads(pathlib.Path("hosts.json").read_text()):
            apply_commands("ping " + host)


class ReflectorListEmptyDuringRefresh(NetworkScenario):
    """refresh deletes the list of route reflectors and fills it later, and main reads it while it is empty."""
    kinds, error = "early_read half_applied observed_write", "IndexError"
    setup = 'redis-cli -p "$REDIS_PORT" rpush reflectors 10.1.0.1 10.1.0.2'
    shell = {"refresh": "wait_slot 2; call_redis del reflectors; wait_slot 7; call_redis rpush reflectors 10.1.0.3"}

    def run_main(self) -> None:
        wait_slot(4)
        reflectors = connect_redis().lrange("reflectors", 0, -1)
        apply_commands("set asn local 65010", "set graceful restart on")
        request_json("PUT", "/routers/4", {"asn": 65010})
        primary = reflectors[0]
        apply_commands("set neighbor ibgp " + primary)


class ApprovalSweptBeforePoll(NetworkScenario):
    """janitor deletes the prefix that contains approver's flag before main polls for it, so main times out."""
    kinds, error = "observed_write overwritten_write write_conflict", "approval never arrived"
    bystanders = ("telemetry", "approver")
    shell = {"approver": 'wait_slot 0; etcdctl put "$PREFIX/changes/88/approved" yes',
             "janitor": 'wait_slot 3; etcdctl del --prefix "$PREFIX/changes/"'}

    def run_main(self) -> None:
        client = connect_etcd()
        wait_slot(7)
        poll_until(lambda: client.get(get_etcd_key("changes/88/approved"))[0], 1, "approval never arrived")


class EtcdWatchStartedLate(FleetScenario):
    """agent puts the key between main's get and the start of main's watch, so the watch never reports it."""
    kinds, error, control_slots = "early_read timeout", "drain was not confirmed", {"agent": 5}
    etcd_values = {"drain/leaf3": "requested"}
    shell = {"agent": 'open_device; wait_slot 3; send_command drain; etcdctl put "$PREFIX/drain/leaf3" done',
             "main": """wait_slot 0; [[ $(etcdctl get --print-value-only "$PREFIX/drain/leaf3") == done ]] && exit
call_api PUT /status/leaf3 '"waiting"'; wait_slot 5
timeout 1.6 etcdctl watch "$PREFIX/drain/leaf3" >events.txt || true
grep -q done events.txt || exit_with_error 'drain was not confirmed'"""}


class EtcdEarlyRead(Scenario):
    """main reads the etcd key `primary` before elector writes it."""
    kinds, error = "early_read", "nowhere to send"
    shell = {"elector": 'wait_slot 5; etcdctl put "$PREFIX/primary" db-2',
             "main": 'wait_slot 0; host=$(etcdctl get --print-value-only "$PREFIX/primary"); wait_slot 8\n'
                     '[[ -n $host ]] || exit_with_error "nowhere to send the dump"'}


class ThreadReadsBeforeUpload(Scenario):
    """main's first thread requests /artifacts/app before its second thread uploads it."""
    kinds, error = "early_read", "KeyError"

    def run_main(self) -> None:
        def upload_artifact() -> None:
            wait_slot(3)
            call_api("PUT", "/artifacts/app", {"digest": "ab12"})

        thread = threading.Thread(target=upload_artifact)
        thread.start()
        wait_slot(1)
        artifact = call_api("GET", "/artifacts/app").json()
        thread.join()
        print(artifact["digest"])


class PgQueuedBeforeCommit(FleetScenario):
    """intake queues the order's id in Redis before it commits the row, so main's SELECT finds nothing."""
    kinds, error, control_slots = "early_read", "not subscriptable", {"intake": 0, "main": 9}
    postgres = "CREATE TABLE orders(id serial PRIMARY KEY, port text)"

    def run_intake(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(2)
            order_id = run_sql(database, "INSERT INTO orders(port) VALUES ('xe4') RETURNING id")[0][0]
            connect_redis().lpush("provision", order_id)
            call_api("PUT", f"/tickets/{order_id}", {"state": "accepted"})
            wait_slot(6)

    def run_main(self) -> None:
        cursor = connect_postgres().cursor()
        wait_slot(0)
        _, order_id = connect_redis().brpop("provision", 10)
        cursor.execute("SELECT port FROM orders WHERE id = %s", (order_id,))
        Device().send_command(f"set admin {cursor.fetchone()[0]} up")


class RedisPublishBeforeSubscribe(FleetScenario):
    """upgrader published its completion before main subscribed, so main waits for a message that was already sent."""
    kinds, error, control_slots = "early_read timeout", "upgrade was never acknowledged", {"upgrader": 5}

    def run_upgrader(self) -> None:
        client = connect_redis()
        wait_slot(2)
        Device().send_command("install image 21.4")
        client.publish("events:edge2", "installed")

    def run_main(self) -> None:
        subscription = connect_redis().pubsub(ignore_subscribe_messages=True)
        wait_slot(4)
        subscription.subscribe("events:edge2")
        poll_until(lambda: subscription.get_message(timeout=0.3), 1.6, "upgrade was never acknowledged", 0)


class EnqueuedBeforeCommit(Scenario):
    """web enqueues the job before it commits the row, so main looks the row up too early."""
    kinds, error = "early_read", "dropping the job"
    postgres = "CREATE TABLE uploads(id int PRIMARY KEY, name text)"

    def run_web(self) -> None:
        database = connect_postgres(False)
        wait_slot(1)
        run_sql(database, "INSERT INTO uploads VALUES (31, 'cat.png')")
        connect_redis().lpush("thumbnails", 31)
        wait_slot(4)
        database.commit()

    def run_main(self) -> None:
        database = connect_postgres()
        upload = int(connect_redis().brpop("thumbnails", 10)[1])
        require_condition(run_sql(database, "SELECT name FROM uploads WHERE id = %s", upload), "dropping the job")


class MarkerArrivesAfterDeadline(Scenario):
    """main stops polling for the file export.done before exporter creates it."""
    kinds, error = "early_read timeout", "upstream is late"
    shell = {"exporter": "wait_slot 9; touch export.done",
             "main": "for slot in 0 1 2 3 4; do wait_slot $slot; [[ -e export.done ]] && exit; done\n"
                     "exit_with_error 'upstream is late'"}


class TaskAnnouncedBeforeCommit(NetworkScenario):
    """producer queues the order in Redis before it commits the row, so main's lookup finds no row."""
    kinds, error, control_slots = "early_read half_applied", "not enough values", {"producer": -7}
    postgres = "CREATE TABLE orders(id int PRIMARY KEY, port text)"

    def run_producer(self) -> None:
        with connect_postgres(False) as database:
            wait_slot(1)
            run_sql(database, "INSERT INTO orders VALUES (51, 'ge9')")
            connect_redis().lpush("orders", 51)
            wait_slot(8)

    def run_main(self) -> None:
        wait_slot(4)
        order_id = connect_redis().brpop("orders", 5)[1]
        (port,), = run_sql(connect_postgres(), "SELECT port FROM orders WHERE id = %s", order_id)
        apply_commands(f"set admin {port} up")


class NotificationBeforeListen(NetworkScenario):
    """builder sends NOTIFY between main's check of the table and its LISTEN, so main waits for it in vain."""
    kinds, error, control_slots = "early_read timeout missed_message", "build never finished", {"builder": 6}
    postgres = "CREATE TABLE builds(id int)"
    shell = {"builder": "wait_slot 3; query_postgres 'INSERT INTO builds VALUES (5); NOTIFY builds'"}

    def run_main(self) -> None:
        database = connect_postgres()
        wait_slot(0)
        if not run_sql(database, "SELECT id FROM builds"):
            wait_slot(6)
            run_sql(database, "LISTEN builds")
            poll_until(lambda: database.poll() or database.notifies, 2, "build never finished")


class CleanupRemovesAcknowledgement(NetworkScenario):
    """janitor deletes the acknowledgement prefix after agent wrote to it and before main begins to poll."""
    kinds, error = "observed_write overwritten_write timeout", "no acknowledgement in time"
    control_slots = {"agent": 0}
    shell = {"agent": 'wait_slot 1; etcdctl put "$PREFIX/acks/tor4" applied',
             "janitor": 'wait_slot 4; etcdctl del --prefix "$PREFIX/acks/"',
             "main": """wait_slot 7; for attempt in 1 2 3; do
[[ -n $(etcdctl get --print-value-only "$PREFIX/acks/tor4") ]] && exit; sleep 0.3; done
exit_with_error 'no acknowledgement in time'"""}


class LookupBeforeRegistration(Scenario):
    """main resolves the new switch before registrar writes its record to dnsmasq's hosts directory."""
    kinds, error = "early_read", "onboarding aborted"
    files = {"hosts/core": "192.0.2.1 core.lab.test\n"}
    server = daemons.DNS_SERVER + '--local=/lab.test/ --hostsdir="$PWD/hosts"'
    shell = {"registrar": "wait_slot 5; echo '192.0.2.8 leaf8.lab.test' >hosts/leaf8; wait_slot 7\n"
                          'dig +short -p "$SERVER_PORT" @127.0.0.1 leaf8.lab.test | grep 192',
             "main": 'wait_slot 1; address=$(dig +short -p "$SERVER_PORT" @127.0.0.1 leaf8.lab.test)\n'
                     "[[ $address ]] || exit_with_error 'onboarding aborted'"}


class PrefixListReadDuringRebuild(Scenario):
    """main reads the set prefixes:as64500 while refresher has deleted it and added back only one of three members."""
    kinds, error = "early_read half_applied read_skew", "filter shrank"
    setup = 'redis-cli -p "$REDIS_PORT" sadd prefixes:as64500 192.0.2.0/24 198.51.100.0/24 203.0.113.0/24'
    documents = {"filter size": "3"}

    def run_refresher(self) -> None:
        client = connect_redis()
        wait_slot(0)
        client.delete("prefixes:as64500")
        for slot, prefix in ((1, "192.0.2.0/24"), (6, "198.51.100.0/24"), (7, "203.0.113.0/24")):
            wait_slot(slot)
            client.sadd("prefixes:as64500", prefix)

    def run_main(self) -> None:
        wait_slot(3)
        prefixes = connect_redis().smembers("prefixes:as64500")
        require_condition(len(prefixes) >= int(Device().send_command("show filter size")), "filter shrank too much")


class BarrierMissesOneMember(Scenario):
    """main polls a counter for three members. laggard arrives late, because it waits for holder's flock."""
    kinds, error = "early_read", "quorum not reached"
    shell = {"holder": "wait_slot 0; flock prep.lock sleep 2.4", "prompt": "wait_slot 1; call_redis incr ready",
             "laggard": "wait_slot 1; flock prep.lock true; call_redis incr ready",
             "main": 'call_redis incr ready; for slot in 2 3 4 5 6; do wait_slot $slot\n'
                     '[[ $(call_redis get ready) == 3 ]] && exit; done; exit_with_error "quorum not reached"'}


class RowNeverApproved(Scenario):
    """approver's UPDATE stays uncommitted while main polls the row."""
    kinds, error = "early_read", "not approved in time"
    postgres = "CREATE TABLE changes(id int PRIMARY KEY, state text); INSERT INTO changes VALUES (8, 'new')"

    def run_approver(self) -> None:
        hold_transaction(connect_postgres(False), "UPDATE changes SET state = 'ok' WHERE id = 8", 0, 9)

    def run_main(self) -> None:
        database = connect_postgres()
        for slot in range(2, 7):
            wait_slot(slot)
            if run_sql(database, "SELECT state FROM changes WHERE id = 8")[0][0] == "ok":
                return
        raise SystemExit("not approved in time")


class TailWaitsForLogLine(Scenario):
    """daemon logs "ready" after timeout(1) has ended main's tail."""
    kinds, error, files = "early_read timeout", "daemon not ready", {"d.log": "starting\n"}
    shell = {"daemon": "wait_slot 8; echo ready >>d.log",
             "main": "wait_slot 1; timeout 1 tail -f d.log | grep -q ready || exit_with_error 'daemon not ready'"}


class ProducerDelayedByLock(Scenario):
    """main's BLPOP expires because builder pushes only after its wait for cleaner's flock."""
    kinds, error = "early_read lock_wait", "no artifact"
    shell = {"cleaner": "wait_slot 0; flock cache.lock sleep 2.5",
             "builder": "wait_slot 2; flock cache.lock true; call_redis rpush artifacts a1"}

    def run_main(self) -> None:
        wait_slot(3)
        require_condition(connect_redis().blpop("artifacts", 1), "no artifact")


class FifoHasNoWriter(Scenario):
    """feeder opens the FIFO only after timeout(1) has ended main's cat."""
    kinds, error, setup = "early_read timeout", "no events", "mkfifo events"
    shell = {"feeder": "wait_slot 8; echo up 1<>events",
             "main": "wait_slot 0; timeout 1 cat events || exit_with_error 'no events'"}


class StreamEntryAddedLate(Scenario):
    """parser adds to the stream after main's XREAD BLOCK has expired."""
    kinds, error = "early_read timeout", "no traps"
    shell = {"parser": "wait_slot 8; call_redis xadd traps '*' oid 1"}

    def run_main(self) -> None:
        wait_slot(1)
        require_condition(connect_redis().xread({"traps": "$"}, block=900), "no traps")


class EtcdWatchEndsBeforePut(Scenario):
    """controller writes the key after timeout(1) has ended main's watch."""
    kinds, error = "early_read timeout", "no assignment"
    shell = {"controller": 'wait_slot 10; etcdctl put "$PREFIX/role" spine',
             "main": 'wait_slot 1; [[ $(timeout 1.2 etcdctl watch "$PREFIX/role") ]] || '
                     'exit_with_error "no assignment"'}


class SubscriberWaitsForSlowPublisher(Scenario):
    """checker publishes only after its slow query, and main's get_message has expired by then."""
    kinds, error, postgres = "early_read timeout", "no verdict", "SELECT 1"

    def run_checker(self) -> None:
        wait_slot(0)
        run_sql(connect_postgres(), "SELECT pg_sleep(2.2)")
        connect_redis().publish("verdicts", "ok")

    def run_main(self) -> None:
        subscription = connect_redis().pubsub()
        subscription.subscribe("verdicts")
        subscription.get_message(timeout=1)
        wait_slot(1)
        require_condition(subscription.get_message(timeout=1), "no verdict")


class ServerStartsAfterItsMigration(Scenario):
    """api listens only after it has waited for dba's table lock, and main's connection attempts end before that."""
    kinds, error, postgres = "early_read", "api never came up", "CREATE TABLE schema_version(v int)"
    shell = {"main": 'for slot in 2 3 4 5; do wait_slot $slot; nc -z 127.0.0.1 "$SERVER_PORT" && exit; done\n'
                     "exit_with_error 'api never came up'"}

    def run_dba(self) -> None:
        hold_transaction(connect_postgres(False), "LOCK TABLE schema_version", 0, 8)

    def run_api(self) -> None:
        wait_slot(1)
        run_sql(connect_postgres(), "SELECT v FROM schema_version")
        socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"]))).close()


class TaskFinishesAfterPollingEnds(Scenario):
    """runner marks the task done only after a slow device command."""
    kinds, error, run_poller = "early_read", "task overdue", poll_services
    documents, delays = {"/tasks/3": {"state": "new"}}, {"install": [2.6]}

    def run_runner(self) -> None:
        wait_slot(0)
        call_api("PATCH", "/tasks/3", {"state": "running"})
        Device().send_command("install 9.1")
        call_api("PATCH", "/tasks/3", {"state": "done"})

    shell = {"main": """for slot in 2 3 4 5 6; do wait_slot $slot; curl -s "$API/tasks/3" | grep -q done && exit\n"""
                     "done; exit_with_error 'task overdue'"}


class CallbackArrivesTooLate(Scenario):
    """installer connects to main's listener only after main's accept has timed out, because of a slow download."""
    kinds, error, documents, delays = "early_read timeout", "never phoned home", {"/image": 1}, {"GET /image": [2]}
    shell = {"installer": 'wait_slot 0; curl -s "$API/image"; nc -z 127.0.0.1 "$SERVER_PORT" || true'}

    def run_main(self) -> None:
        listener = socket.create_server(("127.0.0.1", int(os.environ["SERVER_PORT"])))
        wait_slot(1)
        listener.settimeout(1)
        try:
            listener.accept()
        except OSError:
            raise SystemExit("never phoned home")
