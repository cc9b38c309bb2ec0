# A killed agent's checkpoint was not taken again

- **Found by:** independent fault test.
- **Symptom:** `replay --from` halted at an overflow, and no log gave a reason.
- **Cause:** the agent cleared the ring's note of a due checkpoint when it read the event, before that was durable.
- **Fix:** it clears the note when it releases the batch.
- **Test:** `TestNextAgentRepeatsACheckpointThatWasNotDurable`.
