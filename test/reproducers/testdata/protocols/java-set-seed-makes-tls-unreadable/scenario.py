from harness import IS_CONTROL, Workspace, run_scenario
from java_tls import count_decoded_requests

BODY = """
for (int index = 0; index < 8; index++) url.resolve("/ports/" + index).toURL().openStream().readAllBytes();
"""


def check_scenario(workspace: Workspace) -> tuple[bool, str, object]:
    request_count = count_decoded_requests(workspace, ("" if IS_CONTROL else "new java.security.SecureRandom().setSeed(System.nanoTime());") + BODY)
    return request_count == 8, "8 of 8 requests in history", f"{request_count} of 8"


run_scenario(check_scenario)
