# Idle connections took all of a store's descriptors

**Found by** a review of the documented limits.

**Symptom.** With more open TCP connections than its descriptor limit, a store accepted no client and could open no file, for up to a minute after the last one.

**Cause.** A connection that never finished its handshake was bounded only by time.

**Fix.** Such connections get half of the descriptors. Beyond that the oldest is closed.

**Test.** `TestIdleConnectionsLeaveAStoreItsDescriptors`.
