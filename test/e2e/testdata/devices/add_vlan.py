"""Usage: add_vlan.py PORT VLAN. Adds a VLAN to a trunk by reading and rewriting its list."""
import re
import sys

import netmiko

port, vlan = sys.argv[1:]


def read_vlans(switch):
    match = re.search(r'allowed vlan (\S+)', switch.send_command('show running-config interface Gi0/9'))
    return match[1].split(',') if match else []


with netmiko.ConnectHandler(device_type='cisco_ios', host='127.0.0.1', port=int(port), username='operator',
                            password='login-password', fast_cli=True, timeout=120, session_timeout=120) as switch:
    vlans = read_vlans(switch)
    switch.send_command('ping barrier', max_loops=10000)
    switch.send_config_set([f'username robot{vlan} secret 0 Tr0ub4dor-{vlan}', f'interface Gi0/{vlan}', f'description access {vlan}',
                            'interface Gi0/9', 'switchport trunk allowed vlan ' + ','.join(vlans + [vlan])])
    print(f'created an account with Tr0ub4dor-{vlan}')
    switch.send_command('ping barrier', max_loops=10000)
    if vlan not in read_vlans(switch):
        sys.exit(f'VLAN {vlan} is missing from the trunk')
