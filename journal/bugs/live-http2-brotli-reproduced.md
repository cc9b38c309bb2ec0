# HTTP/2 bodies in an unknown coding were not compared

**Found by** an independent test of the connectors.

**Symptom.** Two different Brotli bodies gave `reproduced`. A request body in such a coding was sent empty.

**Cause.** A body that could not be decoded was formatted as an empty one.

**Fix.** It stays encoded and keeps its `Content-Encoding`, as in HTTP/1.

**Test.** `TestBodiesInUnknownCodingAreForwardedAndCompared` in `internal/replay/live`.
