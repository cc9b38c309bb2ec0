# services: redis
# A Celery worker with a pool of processes, and its client.
import os
import signal
import subprocess
import sys

import celery

import fleet

url = f"redis://{os.environ['REDIS']}"
queue = os.environ.setdefault("QUEUE", fleet.create_stamp())
application = celery.Celery(broker=url, backend=url)
application.conf.update(task_default_queue=queue, worker_enable_remote_control=False)


@application.task(name="stamp")
def add_stamp(index):
    return f"{index} {fleet.create_stamp()}"


if len(sys.argv) > 1:
    options = ["--concurrency=2", "--without-gossip", "--without-mingle", "--without-heartbeat"]
    application.worker_main(["--quiet", "worker", *options])
else:
    command = [sys.executable, __file__, "worker"]
    with subprocess.Popen(command, stderr=subprocess.DEVNULL, start_new_session=True) as worker:
        print([result.get(timeout=100) for result in [add_stamp.delay(index) for index in range(4)]])
        worker.terminate()
        try:
            worker.wait(timeout=10)
        except subprocess.TimeoutExpired:  # Celery's shutdown sometimes hangs natively too
            os.killpg(worker.pid, signal.SIGKILL)
