"""Usage: workload.py PORT SEED COUNT. Reads and writes descriptions of Zipf-distributed interfaces. A quarter of the values repeat."""
import random
import sys

from switch_session import SwitchSession

port, seed, count = map(int, sys.argv[1:])
generator = random.Random(seed)


def send_line(switch, line):
    switch.write_channel(line + '\n')
    switch.read_until_pattern('#')


with SwitchSession(port) as switch:
    send_line(switch, 'ping barrier')
    for index in range(count):
        name = 'Gi0/%d' % generator.choices(range(1, 13), [1 / rank for rank in range(1, 13)])[0]
        value = generator.choice(['spare', 'uplink']) if generator.random() < 0.25 else f'circuit {seed}-{index}'
        is_read = generator.random() < 0.6
        for line in [f'show running-config interface {name}'] if is_read else ['configure terminal', f'interface {name}', f'description {value}', 'end']:
            send_line(switch, line)
