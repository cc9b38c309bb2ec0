# A store's local requests kept its former identity

**Symptom.** `TestRotationKnowsRequestsThatPrecedeTheStoresNewIdentities` timed out: `rotate-authority --finish` named all stores as users of the former authority.

**Cause.** A store's own requests had just begun to skip the socket, and carried the certificate that it had started with. After `--force` it would have refused them as revoked.

**Fix.** They carry the present certificate.
