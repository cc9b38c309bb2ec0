import json
import os

from harness import IS_CONTROL, PYTHON, run_scenario

SECRET = "Zq7vKp2mWx9rTb4n"


def check_scenario(workspace):
    workspace.record_command("run", "rotate", ["sh", "-c", "echo ops $DEVICE_PASSWORD > accounts"], env={**os.environ, "DEVICE_PASSWORD": SECRET})
    content_source = "accounts.read()" if IS_CONTROL else "mmap.mmap(accounts.fileno(), 0, prot=mmap.PROT_READ)[:]"
    workspace.record_command("run", "push", [PYTHON, "-c", f"import mmap; accounts = open('accounts', 'rb'); print({content_source}.hex())"])
    secrets = json.loads(workspace.run_reprise("export", "run", "-p", "push", "-o", "vendor.reprise", "--json").stdout)["secrets"]
    os.remove(workspace.get_path("accounts"))
    replayed = workspace.run_reprise("replay", "vendor.reprise", env={**os.environ, "REPRISE_HOME": workspace.get_path("vendor-home")})
    assert SECRET.encode().hex() in replayed.stdout, replayed.stderr
    return bool(secrets), "export lists the password that the file holds", f"secrets is {secrets}"


run_scenario(check_scenario)
