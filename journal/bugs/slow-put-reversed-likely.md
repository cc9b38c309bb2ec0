# A PUT that was refused at its header had a reversed `likely` edge

- **Found by:** Independent test of the connectors.
- **Symptom:** A `DELETE` during the upload of the body was put before the 412 that had preceded it.
- **Cause:** A request was dated by its last send.
- **Fix:** An HTTP or SQL request can take effect from its first send. One that is accepted, and spent most of its time in its sends, is still estimated at its end.
- **Test:** `TestHTTPRequestMayBeRefusedAtItsHeader`, `TestAcceptedUploadTakesEffectAfterItsBody`.
- **Cost:** An edge from a request during an upload is a guess unless values show it.
