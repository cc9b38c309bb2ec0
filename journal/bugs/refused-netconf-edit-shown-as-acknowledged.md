# A refused NETCONF edit of several leaves was shown as acknowledged

**Found by** an independent test of the clients and connectors.

**Symptom.** `history` printed `acknowledged` beside `access-denied`.

**Cause.** That outcome served to keep the writes that may have applied in part.

**Fix.** The request fails, and those writes only order it, as they do for a failed SQL statement.

**Cost.** None was measured.

**Test.** `TestRefusedRequestsToDevicesFailAndAreOrdered`.
