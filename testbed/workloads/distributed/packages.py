"""Carries Debian packages to machines that reach no package repository."""
import re
import subprocess
from pathlib import Path

CARRIED_PACKAGES = ["redis-server", "redis-tools", "nginx", "python3-redis", "python3-psycopg2", "python3-requests",
                    "python3-paramiko"]
# What every machine must already have.
BASE_PACKAGES = ["python3", "perl", "postgresql", "curl", "openssh-client", "openssl"]


def read_dependencies() -> dict[str, list[list[str]]]:
    """Returns the dependencies of each installed package, each as its alternatives."""
    row_format = "${db:Status-Status}|${Package}|${Pre-Depends},${Depends}\n"
    text = subprocess.check_output(["dpkg-query", "--show", "--showformat", row_format], text=True)
    rows = [line.split("|", 2) for line in text.splitlines()]
    return {name: [re.findall(r"(?:^|\|)\s*([^\s:(|]+)", clause) for clause in clauses.split(",")]
            for status, name, clauses in rows if status == "installed"}


def find_closure(packages: list[str], dependencies: dict[str, list[list[str]]]) -> set[str]:
    if missing := [name for name in packages if name not in dependencies]:
        raise ValueError(f"the packages {missing} are not installed here; run make workload-tools")
    closure, pending = set(), list(packages)
    while pending:
        if (name := pending.pop()) not in closure:
            closure.add(name)
            for alternatives in dependencies[name]:
                pending += [other for other in alternatives if other in dependencies][:1]
    return closure


def download_packages(directory: Path) -> None:
    dependencies = read_dependencies()
    names = find_closure(CARRIED_PACKAGES, dependencies) - find_closure(BASE_PACKAGES, dependencies)
    subprocess.run(["apt-get", "--quiet=2", "-oAPT::Sandbox::User=root", "download", *sorted(names)], cwd=directory,
                   check=True)


def unpack_missing_packages(directory: Path) -> None:
    """Runs no maintainer script, so no packaged server starts."""
    installed = read_dependencies()
    missing = [path for path in sorted(directory.glob("*.deb")) if path.name.partition("_")[0] not in installed]
    command = 'dpkg --fsys-tarfile "$0" | tar -x --keep-directory-symlink -C /'
    for path in missing:
        subprocess.run(["bash", "-o", "pipefail", "-c", command, str(path)], check=True)
    if missing:
        subprocess.run(["/sbin/ldconfig"], check=True)
    # This also compiles the modules, which the first recorded scripts would otherwise do.
    subprocess.run(["/usr/bin/python3", "-c", "import redis, psycopg2, requests, paramiko"], check=True)
