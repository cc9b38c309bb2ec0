"""The module that the fix of checkout_update.py adds."""

import contextlib
import time


@contextlib.contextmanager
def hold(client):
    while not client.set("lock", "held", nx=True):
        time.sleep(0.05)
    yield
    client.delete("lock")
