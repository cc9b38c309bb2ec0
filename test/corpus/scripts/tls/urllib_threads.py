# services: https
# Concurrent TLS handshakes in a thread pool.
import concurrent.futures
import os
import ssl
import urllib.request

context = ssl.create_default_context(cafile=os.environ["HTTPS_CA"])


def fetch_device(index):
    with urllib.request.urlopen(f"{os.environ['HTTPS_URL']}/devices/{index}", context=context) as response:
        return response.read()


with concurrent.futures.ThreadPoolExecutor(3) as executor:
    print(list(executor.map(fetch_device, range(6))), ssl.RAND_bytes(8).hex())
