# sort and xz, whose threads hand each other work between system calls.
set -e
shuf -i 1-200000 > numbers
sort --parallel=2 numbers | cksum
xz -0 --threads=2 --block-size=256KiB < numbers | xz --decompress | cksum
