# services: ssh
# Several clients that write to the script's standard output at the same time.
for port in 1 2 3; do
    ssh -F /dev/null -n -o BatchMode=yes -o IdentitiesOnly=yes -o IdentityAgent=none -o "UserKnownHostsFile=$SSH_KNOWN_HOSTS" \
        -i "$SSH_KEY" -p "$SSH_PORT" "$SSH_USER@127.0.0.1" "show interface eth$port$RANDOM" &
done
wait
