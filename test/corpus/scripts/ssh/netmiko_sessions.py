# services: ssh
# Two concurrent netmiko sessions with a router's command line.
import concurrent.futures
import os

import netmiko


def query_router(index):
    with netmiko.ConnectHandler(
        device_type="cisco_ios", ip="127.0.0.1", port=int(os.environ["SSH_PORT"]), username=os.environ["SSH_USER"],
        use_keys=True, key_file=os.environ["SSH_KEY"], timeout=60,
    ) as router:
        return router.send_command(f"show interface eth{index}", expect_string="router1#")


with concurrent.futures.ThreadPoolExecutor(2) as executor:
    print(list(executor.map(query_router, range(2))))
