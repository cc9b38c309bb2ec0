"""Usage: clients.py CLIENT PORT [ALGORITHM...]. Each client but ncclient, paramiko_exec and asyncssh_exec shows two interfaces."""
import sys

client, port, algorithms = sys.argv[1], int(sys.argv[2]), sys.argv[3:]
commands = ['show running-config interface Gi0/1', 'show running-config interface Gi0/2']


def run_paramiko(cipher, kex):
    import paramiko
    with paramiko.Transport(('127.0.0.1', port)) as transport:
        options = transport.get_security_options()
        options.ciphers, options.kex = [cipher], [kex]
        transport.connect(username='operator', password='login-password')
        channels = [transport.open_session() for _ in commands]
        transport.renegotiate_keys()
        for channel, command in zip(channels, commands):
            channel.exec_command(command)
            channel.makefile().read()


def run_paramiko_jump():
    import paramiko
    with paramiko.Transport(('127.0.0.1', port)) as jump_host:
        jump_host.connect()
        jump_host.auth_none('operator')
        with paramiko.Transport(jump_host.open_channel('direct-tcpip', ('edge.invalid', 22), ('127.0.0.1', 0))) as device:
            device.connect(username='operator', password='login-password')
            for command in commands:
                channel = device.open_session()
                channel.exec_command(command)
                channel.makefile().read()


def run_paramiko_exec(key_path, command, wait_seconds):
    import getpass, paramiko
    with paramiko.Transport(('127.0.0.1', port)) as transport:
        transport.connect(username=getpass.getuser(), pkey=paramiko.Ed25519Key.from_private_key_file(key_path))
        channel = transport.open_session()
        channel.exec_command(command)
        channel.makefile().read()
        channel.status_event.wait(float(wait_seconds))


def run_asyncssh(cipher):
    import asyncio, asyncssh

    async def show_interface(command):
        async with asyncssh.connect('127.0.0.1', port, username='operator', known_hosts=None, config=None, client_keys=None,
                                    agent_path=None, encryption_algs=[cipher]) as connection:
            await connection.run(command)

    async def show_concurrently():
        await asyncio.gather(*map(show_interface, commands))
    asyncio.run(show_concurrently())


def run_asyncssh_exec(key_path, command, wait_seconds):
    import asyncio, asyncssh

    async def run_command():
        async with asyncssh.connect('127.0.0.1', port, known_hosts=None, config=None, client_keys=[key_path], agent_path=None) as connection:
            process = await connection.create_process(command)
            await process.stdout.read()
            await asyncio.wait([asyncio.ensure_future(process.wait_closed())], timeout=float(wait_seconds))
    asyncio.run(run_command())


def run_ncclient():
    from ncclient import manager
    with manager.connect(host='127.0.0.1', port=port, username='operator', password='login-password', hostkey_verify=False,
                         allow_agent=False, look_for_keys=False) as device:
        with device.locked('candidate'):
            device.edit_config('<config xmlns="urn:ietf:params:xml:ns:netconf:base:1.0"><interfaces><interface>'
                               '<name>eth7</name><description>uplink</description></interface></interfaces></config>')
            device.commit()
        device.get_config('running')


globals()['run_' + client](*algorithms)
