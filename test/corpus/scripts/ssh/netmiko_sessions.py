# services: ssh
# Two concurrent netmiko sessions with a router's command line.
import concurrent.futures
import os

import netmiko.cisco

import fleet


class Router(netmiko.cisco.CiscoIosSSH):
    def find_prompt(self, delay_factor=1):
        """Wait for the session's timeout; netmiko gives up after 1.2 s, which a loaded server exceeds."""
        self.write_channel(self.RETURN)
        return self.read_until_pattern("#").split()[-1]


def query_router(index):
    with Router(
        ip="127.0.0.1", port=int(os.environ["SSH_PORT"]), username=os.environ["SSH_USER"],
        use_keys=True, key_file=os.environ["SSH_KEY"], timeout=60, banner_timeout=60,
    ) as router:
        return router.send_command(f"show interface eth{index}", expect_string="errors")


with concurrent.futures.ThreadPoolExecutor(2) as executor:
    print(list(executor.map(query_router, range(2))), fleet.create_stamp())
