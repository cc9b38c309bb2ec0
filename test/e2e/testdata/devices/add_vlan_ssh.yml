# Each fork adds its VLAN to a trunk by reading and rewriting the list, with OpenSSH and ControlPersist.
- hosts: all
  gather_facts: false
  tasks:
    - raw: show version
      throttle: 1
    - raw: show running-config interface Gi0/9
      register: before
    - raw: "ping barrier; configure terminal; interface Gi0/9; switchport trunk allowed vlan {{ (before.stdout | regex_findall('allowed vlan (\\S+)') + [vlan]) | join(',') }}"
    - raw: show running-config interface Gi0/9
      register: after
      failed_when: vlan | string not in after.stdout
