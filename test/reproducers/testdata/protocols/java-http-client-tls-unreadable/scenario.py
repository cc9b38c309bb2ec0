import os

from harness import IS_CONTROL, run_scenario
from java_tls import count_decoded_requests

BODY = """
for (int index = 0; index < 8; index++) {
    URI target = url.resolve("/ports/" + index);
    if (IS_CONTROL) target.toURL().openStream().readAllBytes();
    else HttpClient.newHttpClient().send(HttpRequest.newBuilder(target).build(), HttpResponse.BodyHandlers.ofString());
}
"""


def check_scenario(workspace):
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:1])
    request_count = count_decoded_requests(workspace, BODY.replace("IS_CONTROL", str(IS_CONTROL).lower()))
    return request_count == 8, "8 of 8 requests in history", f"{request_count} of 8"


run_scenario(check_scenario)
