# `diff` merged the requests of two devices

An independent test of the on-call commands found it. It found no difference, although one device never got its write and returned 404.

**Cause.** Requests were grouped by key alone, and a 404 is an acknowledged read.

**Fix.** A group is a key at one peer, and a refusal or a 404 is part of the outcome.

**Tests.** `TestDiffComparesEachDeviceAndEachChild`.
