# Requests on a connection from a gap were ignored

An independent test of the core found that a connection that was opened during an `overflow` gap had no requests in `history` and no edges. Its descriptor had no description.

The shim now [describes it](gap-keeps-stale-descriptors.md), and says whether it transferred bytes in the gap. If not, it is decoded as usual. Otherwise its database or session is unknown, so its requests are opaque, unless they are HTTP/1.

Test: `TestDescriptorsAreDescribedAfterOverflow`.
