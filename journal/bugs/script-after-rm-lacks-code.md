# A script that started right after `rm` was saved without its code

Found by the independent test with faults. After a restart of the agent, `rm job` and an immediate `record --run job` gave a script with no gap whose replay failed with "read blob: not found".

**Cause.** The agent remembered for each run which blobs it had linked, and later batches omitted them. `rm` deleted the links. The agent learns of a removal when a registration is rejected, but a
resumed run had no stream of admissions yet, so the new script shared the removed one's streams and its memory of links.

**Fix.** That memory now belongs to one stream name (`agent/links.go`). Every batch carries all blobs that it names, and a stream appends a segment only once they are linked under its present name.
A new script also never shares streams with a resumed one.

**Test.** `TestScriptAfterRemovalSharesNothingWithResumedScript`.
