"""Check that a customer's list has each prefix. Usage: audit_prefixes.py STORE CUSTOMER PREFIX..."""

import json
import sys

from configdb import ConfigDatabase, parse_address

store, customer, *expected_prefixes = sys.argv[1:]
prefixes = json.loads(ConfigDatabase(*parse_address(store)).get(f"prefixes:{customer}"))
for prefix in expected_prefixes:
    if prefix not in prefixes:
        sys.exit(f"{prefix} is missing from the prefix list of {customer}")
