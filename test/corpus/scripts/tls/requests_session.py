# services: https
# requests over one kept-alive TLS connection, with a random multipart boundary.
import os
import uuid

import requests

with requests.Session() as session:
    session.verify = os.environ["HTTPS_CA"]
    response = session.get(f"{os.environ['HTTPS_URL']}/devices/{uuid.uuid4()}")
    print(response.json(), response.elapsed)
    print(session.post(os.environ["HTTPS_URL"], files={"backup": os.urandom(50_000)}).json())
