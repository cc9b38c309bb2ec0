"""Lost update of a description over NETCONF. Usage: ncclient_update.py WORD"""

import os
import re
import sys
import time

from ncclient import manager
from ncclient.operations import RPCError

VARIANT = "bug"
CONFIG = "<config><interface><name>GigabitEthernet0/1</name><description>{}{}</description></interface></config>"
options = {"username": "admin", "password": "secret", "hostkey_verify": False, "look_for_keys": False, "allow_agent": False}

with manager.connect(host="127.0.0.1", port=int(os.environ["PORT"]), **options) as device:
    while VARIANT == "lock":
        try:
            device.lock("candidate")
            break
        except RPCError:
            time.sleep(0.2)
    description = "".join(re.findall(r"<description>(\w+)<", device.get_config("running").xml))
    time.sleep(1)
    if VARIANT == "late_lock":
        device.lock("candidate")
    device.edit_config(target="candidate", config=CONFIG.format(description, sys.argv[1]))
    device.commit()
