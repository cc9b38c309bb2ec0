# services: https
# Key generation, a certificate request and a handshake.
set -e
openssl req -new -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout key.pem -subj /CN=core-1
ssh-keygen -q -t ed25519 -N '' -f id && cat id.pub
openssl s_client -brief -connect "${HTTPS_URL#https://}" -CAfile "$HTTPS_CA" < /dev/null
