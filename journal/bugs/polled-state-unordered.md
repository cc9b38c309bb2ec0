# Several ways of polling ordered nothing

- **Found by:** leads of an independent test of replay.
- **How it showed:** a script replayed before the one that it had awaited with `fstat`, `readlink`, `F_GETLK`, an `execve` of a new program, or a `bind` that served as a lock.
- **Cause:** none of these counted as a read.
- **Fix:** the first four follow the last change of their file or lock; `fstat` and `lseek` do so only if the size has changed. A refused `bind` follows the holder's, and its successful retry follows the last close. Those edges are inferred. A `FIONREAD` that reports bytes counts as a poll. A poll of a datagram that is never received is guessed to follow the last send to its address.
- **Test:** `polling_test.go` in `analysis/causal`.
