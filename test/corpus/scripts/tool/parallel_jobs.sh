# make -j, xargs -P, sort and timeout.
printf 'all: a b c d\na b c d:\n\t@date +$@%%N\n' > Makefile
make -s -j4 | cat
seq 12 | xargs -P4 -n1 echo | paste -s
shuf -i 1-50000 | sort | awk 'END { srand(); print NR, rand() }'
timeout 0.05 sleep 60
echo "timeout exited with $?"
