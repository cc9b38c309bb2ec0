"""The hidden components. The cron fleet's scripts have the addresses of EMULATED_LAYOUT as constants."""
import dataclasses
import glob
import ipaddress
import socket
from pathlib import Path

from .machine import Machine
from .processes import wait_until

DEVICE_COUNT, ROUTER_COUNT = 16, 8
SHARD_PORT = 6400
Address = tuple[str, int]


@dataclasses.dataclass
class Layout:
    postgres_host: str
    redis_host: str
    api_host: str
    devices: list[Address]
    routers: list[Address]
    # The address that every service binds, in place of its own.
    listen_host: str | None = None

    def list_addresses(self) -> list[Address]:
        return [(self.postgres_host, 5432), (self.redis_host, 6379), (self.api_host, 443), *self.devices, *self.routers]

    def get_variables(self, relay_hosts: list[str]) -> dict[str, str]:
        """Returns the environment from which the mixed run's scripts read these addresses."""
        return {"POSTGRES_HOST": self.postgres_host, "REDIS_HOST": self.redis_host, "API_HOST": self.api_host,
                "API_ADDRESS": socket.gethostbyname(self.api_host),
                "DEVICES": ",".join(f"{host}:{port}" for host, port in self.devices),
                "ROUTERS": ",".join(f"{host}:{port}" for host, port in self.routers),
                "RELAYS": ",".join(f"{host}:9000" for host in relay_hosts)}


EMULATED_LAYOUT = Layout("10.88.3.1", "10.88.3.2", "10.88.3.3",
                         [(f"10.88.3.{10 + index}", 830) for index in range(DEVICE_COUNT)],
                         [(f"10.88.3.{40 + index}", 22) for index in range(ROUTER_COUNT)])

NGINX_CONFIGURATION = """
daemon off; worker_processes 2; pid /dev/shm/api/nginx.pid; error_log stderr crit;
events { worker_connections 4000; }
http {
  access_log off; client_body_temp_path /dev/shm/api/upload;
  server {
    listen LISTEN_HOST:443 ssl; ssl_protocols TLSv1.2 TLSv1.3; ssl_certificate api.crt; ssl_certificate_key api.key;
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


def start_postgres(machine: Machine, host: str, site_count: int) -> None:
    prefix = f"setpriv --reuid postgres --regid postgres --clear-groups {max(glob.glob('/usr/lib/postgresql/*/bin'))}"
    data_directory = "/dev/shm/postgres"
    machine.run_shell(f"install -d -o postgres {data_directory};"
                      f"{prefix}/initdb -A trust {data_directory} &> logs/initdb.log;"
                      f"echo 'host all all 0.0.0.0/0 trust' >> {data_directory}/pg_hba.conf")
    connection_limit = 200 + 15 * site_count
    machine.start_daemon("postgres", f"{prefix}/postgres -D {data_directory} -h {host} -k {data_directory}"
                                     f" -N {connection_limit} -F -c max_wal_size=256MB".split())
    machine.run_shell(f"timeout 120 sh -c 'until pg_isready -q -h {data_directory}; do sleep 0.1; done';"
                      f"psql -q -v ON_ERROR_STOP=1 -h {data_directory} -U postgres"
                      f" -f '{Path(__file__).parent}/schema.sql'")


def create_api_certificate(machine: Machine, api_host: str) -> None:
    try:
        subject = f"IP:{ipaddress.ip_address(api_host)}"
    except ValueError:
        subject = f"DNS:{api_host}"
    machine.run_shell("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:prime256v1 -nodes -keyout api.key"
                      f" -out api.crt -subj /CN=api -addext subjectAltName={subject} 2> logs/openssl.log")


def start_api(machine: Machine, host: str) -> None:
    """The API stores what is PUT. It takes 6 s to send /reports/full."""
    machine.run_shell("install -d -m 777 /dev/shm/api /dev/shm/api/reports; mkdir -p /var/lib/nginx;"
                      "head -c 60000 /dev/zero | tr '\\0' x > /dev/shm/api/reports/full;"
                      "echo unchanged > /dev/shm/api/reports/delta")
    (machine.directory / "nginx.conf").write_text(NGINX_CONFIGURATION.replace("LISTEN_HOST", host))
    machine.start_daemon("nginx", ["nginx", "-e", "stderr", "-c", str(machine.directory / "nginx.conf")])


def start_redis(machine: Machine, layout: Layout) -> None:
    host = layout.listen_host or layout.redis_host
    machine.start_daemon("redis", ["redis-server", "--bind", host, "--protected-mode", "no", "--save", ""])


def start_shard(machine: Machine, address: Address) -> None:
    """Starts one of the burst's Redis servers."""
    machine.start_daemon(f"shard{address[1]}", ["redis-server", "--bind", address[0], "--port", str(address[1]),
                                                "--protected-mode", "no", "--save", ""])


def format_shard_variable(addresses: list[Address]) -> dict[str, str]:
    return {"SHARDS": ",".join(f"{host}:{port}" for host, port in addresses)}


def start_other_services(machine: Machine, layout: Layout, site_count: int) -> None:
    """Starts every service except Redis."""
    for index, (host, port) in enumerate(layout.devices):
        machine.start_daemon(f"device{index}", f"device -listen {layout.listen_host or host}:{port} -seed {index + 1}"
                                               " -reset-rate 0.0005 -late-rate 0.0001 -late-delay 3s".split())
    for index, (host, port) in enumerate(layout.routers):
        machine.start_daemon(f"router{index}", f"router -listen {layout.listen_host or host}:{port} -seed {index + 1}"
                                               " -max-delay 2ms".split())
    start_api(machine, layout.listen_host or layout.api_host)
    start_postgres(machine, layout.listen_host or layout.postgres_host, site_count)


def start_emulated_services(machine: Machine, site_count: int) -> None:
    addresses = EMULATED_LAYOUT.list_addresses()
    machine.run_shell(";".join(f"ip addr add {host}/32 dev lo" for host, _ in addresses))
    create_api_certificate(machine, EMULATED_LAYOUT.api_host)
    start_redis(machine, EMULATED_LAYOUT)
    start_other_services(machine, EMULATED_LAYOUT, site_count)
    for address in addresses:
        require_listener(address)
