# Each fork adds its VLAN to a trunk by reading and rewriting the list, with the modules for IOS.
- hosts: all
  gather_facts: false
  connection: ansible.netcommon.network_cli
  vars: {ansible_network_os: cisco.ios.ios, ansible_network_cli_ssh_type: paramiko, ansible_password: login-password}
  tasks:
    - cisco.ios.ios_command:
        commands: [show running-config interface Gi0/9, ping barrier]
      register: before
    - cisco.ios.ios_config:
        parents: interface Gi0/9
        lines:
          - "switchport trunk allowed vlan {{ (before.stdout[0] | regex_findall('allowed vlan (\\S+)') + [vlan]) | join(',') }}"
        match: none
      throttle: "{{ write_throttle }}"
    - cisco.ios.ios_command:
        commands: [ping barrier, show running-config interface Gi0/9]
      register: after
      failed_when: vlan | string not in after.stdout[1]
