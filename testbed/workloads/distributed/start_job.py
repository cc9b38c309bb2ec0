"""A cron job that does little besides importing about 400 modules. It fails if its argument is "fail"."""
import argparse
import json
import logging
import secrets
import subprocess
import time

import psycopg2
import redis  # type: ignore[import]
import requests  # type: ignore[import]

parser = argparse.ArgumentParser()
parser.add_argument("outcome")
logging.debug("loaded %s", [module.__name__ for module in (subprocess, psycopg2, redis, requests)])
print(json.dumps({"time": time.time(), "token": secrets.token_hex(4)}))
if parser.parse_args().outcome == "fail":
    raise RuntimeError("the job has failed as planned")
