# Verifies, packs and deletes a large file.
set -e
directory=$(mktemp -d)
head -c 2M /dev/urandom >"$directory/image"
sha256sum <"$directory/image"
tar -C "$directory" -c image | tar -xO | cmp - "$directory/image"
rm -r "$directory"
