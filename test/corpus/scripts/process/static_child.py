# services: store
# A static Go child, whose output and exit status must come from the parent's log.
import os
import subprocess

for _ in range(2):
    print(subprocess.check_output([os.environ["STATIC_PROBE"], os.environ["DEVICE"]], text=True), end="")
