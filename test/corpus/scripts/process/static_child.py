# services: store
# A static Go child that talks to the device.
import os
import subprocess

for _ in range(2):
    print(subprocess.check_output([os.environ["STATIC_PROBE"], os.environ["DEVICE"]], text=True), end="")
