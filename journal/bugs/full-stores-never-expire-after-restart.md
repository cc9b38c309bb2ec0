# Full stores expired nothing after a restart

Found by the independent test of the stores, which followed the manual's remedy for full disks: restart with a shorter retention. Nothing expired, and no store accepted data again.

**Cause.** Full stores hold different unsaved tails, so two could never catch up. Maintenance read changes only from two caught-up stores, and returned silently otherwise.

**Fix.** It also accepts the changes of all three stores, as a listing does. If none has caught up, the full ones divide the work.

**Test.** `TestChangesAreReadFromFullStoresThatCannotCatchUp`.
