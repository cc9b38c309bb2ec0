# `why` blamed another run for a keyword in a reply

The full CI found it. A reply `mtu 1400` was said to contain a value that only another run had sent, in `set OTHER mtu 9100`. It depended on which scenarios overlapped.

**Cause.** `findCopiedToken` accepted any word of another command, in any overlapping run.

**Fix.** A plain word outside the value of a command is no value. In another run, an equal token does not link two requests that name different keys.
A run under load then blamed a 404 on an unanswered `POST` to another URL. A request that may write any key now explains neither a missing key nor a value in another run.

**Tests.** `TestKeywordOfAnotherCommandIsNoCopiedValue`, `TestPossibleWriteIsNotStatedAsAFact`.
