"""A client of the inventory's REST API, with requests or with curl over HTTP/2."""

import json
import subprocess
from typing import Any

import requests  # type: ignore[import]

from workload import ADDRESSES, VARIANT, VLANS, Actor, describe_value, run_actors


class RestActor(Actor):
    WEIGHTS = {
        "get": 10, "get_with_query": 4, "get_member": 2, "filter": 3, "get_by_name": 2, "list_ids": 2, "search": 2,
        "patch": 8, "patch_with_query": 2, "action": 1, "if_match": 3, "put": 3, "create_if_absent": 2, "get_lease": 4,
        "delete": 2, "post": 2, "claim_job": 2,
    }

    def __init__(self, thread_index: int) -> None:
        super().__init__(thread_index)
        self.session = requests.Session()
        self.session.trust_env = False

    def call_api(self, method: str, path: str, body: Any = None, **headers: str) -> tuple[Any, str]:
        """Return the body and the ETag of the reply."""
        url = f"http://{ADDRESSES[0]}{path}"
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers["X-Request-ID"] = f"{self.random.getrandbits(64):016x}"
        if VARIANT == "rest-curl-http2":
            command = ["curl", "-sS", "--http2-prior-knowledge", "-X", method, "-w", "%header{etag}", url]
            command += ["--json", json.dumps(body)] if body else []
            command += [f"-H{name}: {value}" for name, value in headers.items()]
            text, etag = subprocess.check_output(command, text=True).split("\n")
        else:
            response = self.session.request(method, url, json=body, headers=headers)
            text, etag = response.text, response.headers.get("ETag", "")
        result = json.loads(text)
        is_port = etag and path.startswith("/ports")
        self.log_requests(observed=describe_value("ports", result["id"], "description", result["description"])
                          if is_port else [])
        return result, etag

    def choose_change(self) -> dict[str, str]:
        if self.random.random() < 0.3:
            return {"vlan": str(self.random.choice(VLANS))}
        return {"description": self.choose_text()}

    def run_get(self) -> None:
        self.call_api("GET", f"/ports/{self.choose_key()}")

    def run_get_with_query(self) -> None:
        self.call_api("GET", f"/ports/{self.choose_key()}?format=json")

    def run_get_member(self) -> None:
        self.call_api("GET", f"/ports/{self.choose_key()}/description")

    def run_filter(self) -> None:
        self.call_api("GET", f"/ports?device={self.choose_key() // 4}&vlan={self.random.choice(VLANS)}&limit=50")

    def run_get_by_name(self) -> None:
        self.call_api("GET", f"/ports?name=eth{self.choose_key()}")

    def run_list_ids(self) -> None:
        self.call_api("GET", "/leases?" + "&".join(f"id={key}" for key in self.choose_keys()))

    def run_search(self) -> None:
        self.call_api("POST", "/ports/search", {"name": f"eth{self.choose_key()}"})

    def run_patch(self) -> None:
        self.call_api("PATCH", f"/ports/{self.choose_key()}", self.choose_change())

    def run_patch_with_query(self) -> None:
        self.call_api("PATCH", f"/ports/{self.choose_key()}?force=1", self.choose_change())

    def run_action(self) -> None:
        self.call_api("POST", f"/ports/{self.choose_key()}/reset")

    def run_if_match(self) -> None:
        path = f"/ports/{self.choose_key()}"
        _, etag = self.call_api("GET", path)
        self.call_api("PATCH", path, self.choose_change(), If_Match=etag)

    def run_put(self) -> None:
        self.call_api("PUT", f"/leases/{self.choose_key()}", {"owner": self.choose_text()})

    def run_create_if_absent(self) -> None:
        self.call_api("PUT", f"/leases/{self.choose_key()}", {"owner": self.choose_text()}, If_None_Match="*")

    def run_get_lease(self) -> None:
        self.call_api("GET", f"/leases/{self.choose_key()}")

    def run_delete(self) -> None:
        self.call_api("DELETE", f"/leases/{self.choose_key()}")

    def run_post(self) -> None:
        self.call_api("POST", "/jobs", {"queue": str(self.random.randrange(3)), "task": self.choose_text()})

    def run_claim_job(self) -> None:
        jobs, _ = self.call_api("GET", f"/jobs?queue={self.random.randrange(3)}")
        for job in jobs[:2]:
            self.call_api("DELETE", f"/jobs/{job['id']}")


run_actors(RestActor)
