# Open: `races` lists an aggregate with an update of another column

**Symptom.** The two statements share no column, but are listed as a race.

**Cause.** The recording lacks the schema, in which a view or a generated column could link them.

**Fix.** Not attempted.

**Test.** `TestAggregateDoesNotRaceWithAnUpdateOfAnotherColumn` is expected to fail.
