# dash and zsh, and other names of standard output.
dash -c 'trap "echo signal" USR1; sleep 0.01 & kill -USR1 $$; wait; echo $$'
zsh -fc 'sleep 0.01 & wait; print $RANDOM $(date +%N) | cat'
ln -s /dev/stdout log
echo "through a link: $SRANDOM" >> log
(echo "through the parent's descriptor" >> /proc/$$/fd/1)
