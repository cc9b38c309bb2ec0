# Devices behind two jump hosts were one peer

- **Found by:** Independent test of the connectors.
- **Symptom:** `races` reported a lost update on `192.168.1.1:22@-q`.
- **Cause:** The jump host was taken from a fixed position among the arguments of `ssh`.
- **Fix:** The options are parsed. The name includes a port other than 22, and earlier hops.
- **Test:** `TestJumpHostIsTheDestinationOfItsCommand`.
- **Cost:** Such peers have new names.
