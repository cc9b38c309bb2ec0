# check took a request for atomic unless a pattern matched

- **Found by:** an independent test of the commands for on-call engineers.
- **Symptom:** `fixed` for a `MERGE` without a unique index, and for a Redis pipeline without `MULTI`.
- **Cause:** a statement was divided only if it had the word `SELECT`, and all that a client had sent was one step.
- **Fix:** the SQL parser decides, and a statement is divided unless it is known to be atomic. One that cannot be divided, or a SQL pipeline with several commits, is a doubt. Each command of a Redis pipeline is a step.
- **Cost:** two long pipelines on the same keys have many orders, and an attempt still ends after 20,000 steps. Both yield `inconclusive`.
- **Tests:** `TestStatementThatIsNotKnownToBeAtomicIsDivided`, `TestEveryStatementThatIsNotKnownToBeAtomicIsSplit`, `TestCommandsOfARedisPipelineAreSteps`.
