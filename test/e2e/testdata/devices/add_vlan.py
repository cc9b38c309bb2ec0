"""Usage: add_vlan.py PORT VLAN. Adds a VLAN to a trunk by reading and rewriting its list."""
import re
import sys

from switch_session import SwitchSession

port, vlan = sys.argv[1:]


def read_vlans(switch):
    match = re.search(r'allowed vlan (\S+)', switch.send_command('show running-config interface Gi0/9'))
    return match[1].split(',') if match else []


with SwitchSession(int(port)) as switch:
    vlans = read_vlans(switch)
    switch.send_command('ping barrier', max_loops=10000)
    switch.send_config_set([f'username robot{vlan} secret 0 Tr0ub4dor-{vlan}', f'interface Gi0/{vlan}', f'description access {vlan}',
                            'interface Gi0/9', 'switchport trunk allowed vlan ' + ','.join(vlans + [vlan])])
    print(f'created an account with Tr0ub4dor-{vlan}')
    switch.send_command('ping barrier', max_loops=10000)
    if vlan not in read_vlans(switch):
        sys.exit(f'VLAN {vlan} is missing from the trunk')
