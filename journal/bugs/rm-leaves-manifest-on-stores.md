# The stores kept the manifests of removed runs for ever

**Found by** independent tests of the stores and of the operator's tools.

**How it showed.** After `rm`, a password from a command line stayed in `repack/blobs` on all stores. For a reused name that directory grew with the square of the number of starts.

**Cause.** Maintenance read manifests through a cache that no removal reached and that was almost never evicted.

**Fix.** A store caches no blobs, and empties that cache when it starts.

**Cost.** Maintenance and followers fetch a blob each time that they need it.

**Test.** `TestStoresCacheNoManifestOrCode` in `test/operations`.
