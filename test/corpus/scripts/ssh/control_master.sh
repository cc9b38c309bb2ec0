# services: ssh
# A multiplexed session, as Ansible uses: the client passes its standard output to the master, which writes to it.
set -e
run_ssh() {
    ssh -F /dev/null -n -o BatchMode=yes -o IdentitiesOnly=yes -o IdentityAgent=none -o "UserKnownHostsFile=$SSH_KNOWN_HOSTS" \
        -i "$SSH_KEY" -p "$SSH_PORT" -S control "$SSH_USER@127.0.0.1" "$@"
}
run_ssh -M -N -f
trap 'run_ssh -q -O exit' EXIT
run_ssh "show interface eth$RANDOM"
