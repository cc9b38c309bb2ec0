# `why` confirmed a bystander as the reason for a refusal

- **Found by:** An independent test of `why`, with failures aimed at its rules.
- **Symptom:** A `DELETE` that always gets 409 was blamed on a change of a comment, a duplicate on the insert of another value (duplicate-confirms-unrelated-insert), and a foreign key on an update of another row (foreign-key-violation-blames-bystander).
- **Cause:** Any earlier write counted as the reason, and names of columns counted as common values. A replay with an invented success then confirmed the whole finding.
- **Fix:** Another script's role is confirmed only if the script passes with a reply that follows from that script's request. `rateConflict` decides for every refusal whether the write is its reason, may be, or is only listed.
- **Test:** `TestInventedSuccessConfirmsNoOtherScript` and `TestViolationIsBlamedOnlyOnAWriteOfItsKey`.
- **Cost:** A true write conflict, lock wait or deadlock is `consistent`.
