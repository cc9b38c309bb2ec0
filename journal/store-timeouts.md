# Timeouts on an overloaded host

## Problem

At a load average over 130, TLS handshakes on loopback outlasted their 5 s and failed commands and replays. Four copies of the `internal/storage/quorum` tests, with the
race detector on four busy cores, all failed: on handshakes, on the 10 s for a response, and on the revocation check. That one accepted a revoked store after 1 s
without an answer, and needs two handshakes. `ls` gave the local agent 0.5 s, so `record; ls` could miss the end of the run.

## Options

From outside, a starved peer and a frozen one are the same, so some bound must fail both. But a process can know that it is starved itself.

| Option | Result |
|---|---|
| Longer timeouts | Every frozen store costs that much on an idle host, and some load still exceeds them |
| Retry the handshake | Discards the work done, and adds load |
| Scale by the load average or `/proc/pressure` | Says nothing of this process's share, or of a pause |
| **Run each timeout as 40 timers in sequence** (`internal/base/stall`) | Chosen. It is exact on an idle host, and an exchange that needs fewer than 40 turns on a core finishes first if both sides wait alike |

It does not help a process that runs promptly against a starved peer. For that the handshake now has the 15 s of any other silence, and the server waits a minute, so that
the client decides. Connecting keeps 5 s, because the peer's kernel answers it and SYN backs off. Two short waits existed only so that a hopeless case would end soon. They
are now long, and end on evidence instead: the flush when two stores refuse, and a write when all three are full.

My first version reported `context.Cause` to name the timeout. An errgroup cancels with the error of another call, so a "not found" from there passed for a
store's answer without a response, and the fault check crashed a store. Only the package's own cause is reported now.

## Assumptions checked

The stores do not use gRPC. Sources: Debian's man-pages 6.03 and Linux 6.1, and Go 1.26.

| Assumption | Source | Result |
|---|---|---|
| `fdatasync` covers a new size; a new file needs `fsync` of its directory; a read-only descriptor will do | fsync(2) | Holds |
| A descriptor that is opened after a failed writeback still reports it, once | `errseq_sample` in lib/errseq.c, fs/open.c | Holds. fsync(2) and vfs.rst promise it only for descriptors that were open, and an older `errseq_sample` hid it |
| Closing a descriptor releases its `flock` | flock(2) | **Wrong** while a forked child has a copy. The store now unlocks explicitly |
| A blocking `flock` and disk I/O are not interrupted by the runtime's signals | signal(7) | Holds with `SA_RESTART`, on a local disk |
| `f_bavail` counts `f_bsize` units | statvfs(3), fs/statfs.c | **Wrong**: sizes are in `f_frsize` units. Fixed |
| `rename` replaces a cache file atomically | rename(2) | Holds. Nothing in the cache needs to be durable |
| The age of an intent includes a pause of the store | clock_getres(2) | Holds for `SIGSTOP`, not for a suspended machine. No promise depends on it |
| A handshake without a common ALPN name fails | `tls.Config.NextProtos` | Only if both sides send one. The server checks the result |
| `VerifyConnection` runs after the chain is verified | `tls.Config` | Holds |
| A dead idle connection is noticed | `net.Dialer`, `net.ListenConfig` | TCP keep-alive is on by default on both sides |
