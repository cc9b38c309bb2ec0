# A virtual environment that is deleted as soon as its script has run.
set -e
/usr/bin/python3 -m venv --without-pip --copies environment
for directory in environment/lib/python*/site-packages; do
    echo 'import random; vlan = random.getrandbits(64)' > "$directory/inventory.py"
done
environment/bin/python -c 'import inventory; print(inventory.vlan)'
rm -r environment
