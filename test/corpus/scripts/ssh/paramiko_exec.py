# services: ssh
# paramiko: key exchange, a transport thread and three channels.
import os

import paramiko

import fleet

with paramiko.SSHClient() as client:
    client.load_host_keys(os.environ["SSH_KNOWN_HOSTS"])
    client.connect(
        "127.0.0.1", int(os.environ["SSH_PORT"]), os.environ["SSH_USER"],
        key_filename=os.environ["SSH_KEY"], look_for_keys=False, allow_agent=False, banner_timeout=60,
    )
    for _ in range(3):
        output = client.exec_command(f"show {fleet.create_stamp()}")[1]
        print(output.read(), output.channel.recv_exit_status())
