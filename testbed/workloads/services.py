"""The hidden components. The scripts have these addresses as constants, as real ones do."""
import glob
import socket
from pathlib import Path

from .fleet import Fleet
from .processes import wait_until

POSTGRES, REDIS, API = ("10.88.3.1", 5432), ("10.88.3.2", 6379), ("10.88.3.3", 443)
DEVICES = [(f"10.88.3.{10 + index}", 830) for index in range(16)]
ROUTERS = [(f"10.88.3.{40 + index}", 22) for index in range(8)]

NGINX_CONFIGURATION = """
daemon off; pid /run/nginx.pid; error_log stderr crit;
events { worker_connections 4000; }
http {
  access_log off; client_body_temp_path /dev/shm/api/upload;
  server {
    listen 10.88.3.3:443 ssl; ssl_protocols TLSv1.2 TLSv1.3; ssl_certificate api.crt; ssl_certificate_key api.key;
    root /dev/shm/api; dav_methods PUT DELETE; create_full_put_path on;
    location /reports/ { limit_rate 10k; }
  }
}
"""


def require_listener(address: tuple[str, int]) -> None:
    def is_listening() -> bool:
        with socket.socket() as connection:
            return connection.connect_ex(address) == 0
    if not wait_until(is_listening, 120):
        raise TimeoutError(f"nothing listens on {address} after 120 s")


def start_postgres(fleet: Fleet) -> None:
    prefix = f"setpriv --reuid postgres --regid postgres --clear-groups {max(glob.glob('/usr/lib/postgresql/*/bin'))}"
    data_directory = "/dev/shm/postgres"
    fleet.run_shell(f"install -d -o postgres {data_directory};"
                    f"{prefix}/initdb -A trust {data_directory} &> logs/initdb.log;"
                    f"echo 'host all all 10.88.0.0/16 trust' >> {data_directory}/pg_hba.conf")
    connection_limit = 200 + 10 * len(fleet.hosts)
    fleet.start_daemon("postgres", f"{prefix}/postgres -D {data_directory} -h {POSTGRES[0]} -k {data_directory}"
                                   f" -N {connection_limit} -F -c max_wal_size=256MB".split())
    fleet.run_shell(f"timeout 120 sh -c 'until pg_isready -q -h {POSTGRES[0]}; do sleep 0.1; done';"
                    f"psql -q -v ON_ERROR_STOP=1 -h {POSTGRES[0]} -U postgres -f '{Path(__file__).parent}/schema.sql'")


def start_api(fleet: Fleet) -> None:
    """The API stores what is PUT. It takes 6 s to send /reports/full."""
    fleet.run_shell("install -d -m 777 /dev/shm/api /dev/shm/api/reports;"
                    "head -c 60000 /dev/zero | tr '\\0' x > /dev/shm/api/reports/full;"
                    "echo unchanged > /dev/shm/api/reports/delta;"
                    "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -keyout api.key"
                    f" -out api.crt -subj /CN=api -addext subjectAltName=IP:{API[0]} 2> logs/openssl.log")
    (fleet.directory / "nginx.conf").write_text(NGINX_CONFIGURATION)
    fleet.start_daemon("nginx", ["nginx", "-e", "stderr", "-c", str(fleet.directory / "nginx.conf")])


def start_services(fleet: Fleet) -> None:
    addresses = [POSTGRES, REDIS, API, *DEVICES, *ROUTERS]
    fleet.run_shell(";".join(f"ip addr add {host}/32 dev lo" for host, _ in addresses))
    fleet.start_daemon("redis", ["redis-server", "--bind", REDIS[0], "--protected-mode", "no", "--save", ""])
    for index, (host, port) in enumerate(DEVICES):
        fleet.start_daemon(f"device{index}", f"device -listen {host}:{port} -seed {index + 1}"
                                             " -reset-rate 0.0005 -late-rate 0.0001 -late-delay 3s".split())
    for index, (host, port) in enumerate(ROUTERS):
        fleet.start_daemon(f"router{index}", f"router -listen {host}:{port} -seed {index + 1} -max-delay 2ms".split())
    start_api(fleet)
    start_postgres(fleet)
    for address in addresses:
        require_listener(address)
