# Open: a removed run reappears without the notice of `rm`

- **Found by:** an independent test of the stores, which held an agent's traffic to two stores for 0.3 s (2 of 2 runs).
- **Symptom:** `rm` saw the script's end and printed nothing. The run reappeared with a gap. It was then deleted, unless a `seal` had combined it.
- **Cause:** The agent had no confirmation of the end, so it took the tombstone for the rejection of a running stream, and continued in a new one.
- **Fix:** None was attempted.
- **Test:** None yet. The `removal` scenario repeats `rm` after such a rejection. Its guard had looked for a text that the agent rarely logs, and now matches the rejection itself. Requiring the notice there would fail at random because of this bug.
