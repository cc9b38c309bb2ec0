# `rm` left events and code in the local cache

**Found by** independent tests of the stores and of the operator's tools.

**How it showed.** Payloads and the script's source stayed in `cache/blobs`.

**Cause.** Chunks, payloads and code are cached by hash, and `rm` removed only the manifest and the directory of each recording.

**Fix.** `rm` removes every cached blob but the manifests of other runs. That also covers caches of earlier releases, and recordings whose summaries are gone.

**Cost.** The code and published packs of other runs are fetched again.

**Test.** `TestRemovalLeavesNothingOfTheRunInTheCache` in `internal/recording`.
