"""Values for Scenario.server and Scenario.setup that start real network daemons on loopback, and their clients."""
import os
from typing import Any

SSH_SETUP = 'for key in host_key current_key retired_key; do ssh-keygen -q -t ed25519 -N "" -f $key; done'
SSH_SERVER = ('exec /usr/sbin/sshd -D -e -f /dev/null -h "$PWD/host_key" -o "ListenAddress 127.0.0.1:$SERVER_PORT" '
              '-o "AuthorizedKeysFile $PWD/current_key.pub" -o "StrictModes no" -o "PidFile none" '
              '-o "AuthenticationMethods publickey"')
SSH_COMMAND = ('ssh -F /dev/null -i current_key -p "$SERVER_PORT" -o StrictHostKeyChecking=accept-new '
               '-o UserKnownHostsFile=known_hosts 127.0.0.1')
SNMP_SERVER = ('SNMP_PERSISTENT_DIR=$PWD/snmp MIBS= exec /usr/sbin/snmpd -f -Le -C -c "$PWD/snmpd.conf" -I -smux '
               '"udp:127.0.0.1:$SERVER_PORT"')
SNMP_OPTIONS = '-m "" -v2c -Oqv "127.0.0.1:$SERVER_PORT"'
DNS_SERVER = ('exec /usr/sbin/dnsmasq --no-daemon --conf-file=/dev/null --no-resolv --no-hosts --bind-interfaces '
              '--listen-address=127.0.0.1 --port="$SERVER_PORT" ')
GIT_SETUP = """git init -q -b main configs; cd configs; git config user.name backup; git config user.email backup@test
echo 'hostname edge1' >edge1.cfg; echo 'hostname edge2' >edge2.cfg; git add .; git commit -qm Import; cd ..
"""


def format_nginx_server(http_directives: str, server_directives: str) -> str:
    temporary_paths = " ".join(f"{name}_temp_path tmp;" for name in "client_body proxy fastcgi uwsgi scgi".split())
    return (f'echo "user root; daemon off; pid nginx.pid; events {{}} http {{ access_log off; {temporary_paths} '
            f'{http_directives} server {{ listen 127.0.0.1:$SERVER_PORT; root .; {server_directives} }} }}" '
            '>nginx.conf; exec /usr/sbin/nginx -e stderr -p "$PWD" -c nginx.conf')


def get_server_url(path: str) -> str:
    return f"http://127.0.0.1:{os.environ['SERVER_PORT']}{path}"


def connect_ssh(key_file: str) -> Any:
    import paramiko  # type: ignore[import]  # The import is slow, and most scripts do not need it.
    client = paramiko.SSHClient()
    client.set_missing_host_key_policy(paramiko.AutoAddPolicy())
    client.connect("127.0.0.1", int(os.environ["SERVER_PORT"]), pkey=paramiko.Ed25519Key(filename=key_file),
                   allow_agent=False, look_for_keys=False)
    return client
