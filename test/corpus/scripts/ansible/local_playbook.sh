# ansible-playbook with fact gathering, a template and a command, over the local connection.
cat > site.yml <<'PLAYBOOK'
- hosts: all
  gather_subset: ["!all", network]
  tasks:
    - copy: {content: "{{ ansible_lo.mtu }} {{ (2 ** 62) | random }}", dest: "{{ playbook_dir }}/router.conf"}
    - command: cat {{ playbook_dir }}/router.conf
      register: configuration
    - debug: {var: configuration.stdout}
PLAYBOOK
LC_ALL=C.UTF-8 ANSIBLE_REMOTE_TMP=$PWD ansible-playbook -i localhost, -c local -e ansible_python_interpreter=/usr/bin/python3 site.yml
