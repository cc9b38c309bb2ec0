# `grep` missed lines with `^` and `$`

**Found by** an independent test of the operator's tools.

**Symptom.** `grep "vlan 12$"` exited with 1 although the script printed such a line.

**Cause.** The anchors meant the ends of an access.

**Fix.** They match at each line. A first attempt missed CRLF, and found an empty line after the last line feed.

**Cost.** A pattern that needs the ends of an access must use `\A` and `\z`.

**Test.** `TestGrepAnchorsMatchAtEachLine`.
