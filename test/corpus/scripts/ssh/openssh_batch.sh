# services: ssh
# The OpenSSH client without a terminal.
ssh -F /dev/null -n -o BatchMode=yes -o IdentitiesOnly=yes -o IdentityAgent=none -o "UserKnownHostsFile=$SSH_KNOWN_HOSTS" \
    -i "$SSH_KEY" -p "$SSH_PORT" "$SSH_USER@127.0.0.1" "show interface eth$RANDOM"
