# A line protocol that the user describes

**Problem.** The customer's device agents speak their own text protocols. Undecoded, every request may conflict with every other, edges rest on times alone, and `why` knows no key or value.

| Option | For | Against |
|---|---|---|
| Guess keys from the words of a request | No configuration | A guessed write is a false statement |
| A decoder as a plugin or script | Any protocol | The stores would run users' code, and its state could not be saved |
| **Regular expressions in `inference.toml`** | Linear time, and the grammar is plain data | Only one reply for each request, in order |

Only the last was built. The grammar travels as a string in the conversation, so a saved decoder needs no registry of configured protocols.

The safe direction is to claim no effect: a mutation needs a reply that matches its pattern, and is otherwise `unknown`. A reply without a request ends the decoding of that connection, because every later pair could be wrong.
On a planted lost update, `why` then named both writers and confirmed the cause (`TestDescribedLineProtocolShowsALostUpdate`).

**Open.** `check` and live replay decode their own traffic without the grammar, so they treat the peer as undecoded.
