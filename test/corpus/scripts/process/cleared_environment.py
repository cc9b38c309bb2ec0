# services: store
# A child that starts with an empty environment.
import os
import subprocess

child = f"exec 3<>/dev/tcp/{os.environ['DEVICE'].replace(':', '/')}; echo counters >&3; head -n 1 <&3; echo $RANDOM"
subprocess.run(["/bin/bash", "--norc", "-c", child], env={}, check=True)
print("environment:", subprocess.run(["/usr/bin/env"], env={}, stdout=subprocess.PIPE, check=True).stdout)
