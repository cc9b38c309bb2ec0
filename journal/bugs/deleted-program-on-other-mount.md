# A deleted program on another mount was lost, and blocked the spool

An independent test of [an earlier fix](agent-keeps-mount-busy.md) found that such a program was lost if it was deleted between its hashing and its upload. Without a quorum, each later spool write of the run failed too.
The agent had closed the file and reopened it by its path. It now keeps a copy in memory, or else the open file.

Test: `TestBlobOutlivesItsFileOnAnotherMount`.
