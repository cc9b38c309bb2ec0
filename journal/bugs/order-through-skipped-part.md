# A replay from checkpoints ignored order through a skipped part

- **Found by:** a review of the documented limits.
- **How it showed:** if script A preceded a skipped part of B, and that preceded C, `--from` could replay C before A. With a gap ahead in any script, B did not wait for A either.
- **Cause:** the counter of a restored process started at its checkpoint, which opened every gate on its skipped part.
- **Fix:** such a gate is replaced by gates on what that part had awaited. A gate at an exit now says how many entries precede it, since another thread's send must not inherit it. If a gap stops the awaited process, only those gates open.
- **Limits and cost:** a gate has 20 bytes instead of 16. A first version stored that count in one byte, and an independent check showed that it lost the order behind a thread that waited longer.
- **Test:** `checkpoint_gates_test.go` in `replay`.
