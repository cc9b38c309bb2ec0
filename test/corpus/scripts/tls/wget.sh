# services: https
# wget, which uses GnuTLS.
wget --no-config --no-proxy --no-hsts --content-on-error --ca-certificate "$HTTPS_CA" -O - "$HTTPS_URL/"
echo "wget exited with $? at $EPOCHREALTIME"
