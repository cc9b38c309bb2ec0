# `why` ruled out a race on an SNMP string

An independent test of shell scripts found it. The two values differed in length.

**Cause.** The trial replaced the bytes and left the lengths of the encoding, so the client failed on an invalid reply.

**Fix.** A binary reply without a known format is changed only to one of the same size. Otherwise the race stays untested.

**Test.** `TestInvalidBinaryReplyDecidesNothing`.
