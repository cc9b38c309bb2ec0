# subprocess: a large round trip through pipes, an exit status, a missing program and a timeout.
import os
import subprocess
import zlib

payload = os.urandom(200_000).hex().encode()
print(zlib.crc32(subprocess.run(["tr", "a-f", "A-F"], input=payload, capture_output=True).stdout))
print(subprocess.run("date +%s%N; exit 3", shell=True, stdout=subprocess.PIPE))
try:
    subprocess.run(["/nonexistent/program"])
except FileNotFoundError as error:
    print(error)
try:
    subprocess.run(["sleep", "60"], timeout=0.05)
except subprocess.TimeoutExpired as error:
    print("timeout:", error.cmd)
