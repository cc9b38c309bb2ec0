# Each fork adds its VLAN to a trunk by reading and rewriting the list, with OpenSSH and ControlPersist.
- hosts: all
  gather_facts: false
  tasks:
    - raw: show running-config interface Gi0/9
      register: before
    - raw: ping barrier
    - raw: "configure terminal; interface Gi0/9; switchport trunk allowed vlan {{ (before.stdout | regex_findall('allowed vlan (\\S+)') + [vlan]) | join(',') }}"
    - raw: ping barrier
    - raw: show running-config interface Gi0/9
      register: after
      failed_when: vlan | string not in after.stdout
