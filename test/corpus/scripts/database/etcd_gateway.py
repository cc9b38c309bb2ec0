# services: etcd
# Compare-and-set through etcd's JSON gateway: the second attempt fails.
import base64
import json
import os
import urllib.request

import fleet


def encode_text(text):
    return base64.b64encode(text.encode()).decode()


key = encode_text(f"/locks/{fleet.create_stamp()}")
for _ in range(2):
    transaction = {
        "compare": [{"key": key, "target": "CREATE", "create_revision": 0}],
        "success": [{"request_put": {"key": key, "value": encode_text(fleet.create_stamp())}}],
        "failure": [{"request_range": {"key": key}}],
    }
    with urllib.request.urlopen(f"{os.environ['ETCD_URL']}/v3/kv/txn", json.dumps(transaction).encode()) as response:
        print(json.load(response)["responses"])
