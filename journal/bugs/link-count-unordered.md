# The link count of an open file was not ordered after its removal

**Found by** a fuzzer of file calls.

**Symptom.** There was no edge from an `unlink` to an `fstat` that shows no link.

**Cause.** An `fstat` counted as a read only if the size had changed, and `link` only read its source.

**Fix.** Any change of the size, link count, mode, owner or change time counts, and `link` writes its source.

**Limit.** The removal of another name of the file has no edge, since `unlink` records no inode.

**Test.** `TestStatusOfAFileFollowsItsChange`.
