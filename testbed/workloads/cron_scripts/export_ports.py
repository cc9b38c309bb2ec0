#!/usr/bin/python3
"""Copies a range of ports to the API."""
import os

import requests  # type: ignore[import]

from netops import KEY, open_database

database = open_database()
database.execute("SELECT id, version, owner FROM ports WHERE id >= %s ORDER BY id LIMIT 50", [KEY])
response = requests.put(f"https://10.88.3.3/exports/{KEY}", json=database.fetchall(),
                        verify=os.environ["API_CERTIFICATE"], timeout=30)
print(response.status_code)
