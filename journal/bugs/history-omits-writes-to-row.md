# `history` omitted the writes to a row under another predicate

An independent test of the on-call commands found it. The value changed with no write listed.

**Cause.** Requests were selected by the text of their keys.

**Fix.** A second pass adds the writes whose footprints may overlap the selected keys. It runs only if the first pass met such a write in the same table or namespace, and then reads the processes twice.

**Tests.** `TestCommandsListEveryRequest`.
