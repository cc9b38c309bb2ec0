# `why` took an independent device for a replica

An independent test of the on-call commands found it. A push had skipped the device, and the cause was a confirmed stale read.

**Cause.** Any peer without recorded writes was a replica of one that had the same key.

**Fix.** `isCopyOf` needs evidence: the role or ID of the server, a caching header, or a value that followed the other peer. Without it the text gives both possibilities. The kind stays `stale_read`, at best `consistent`, only for Redis and SQL servers.

**Tests.** `TestReplicaNeedsEvidence`.
