# The scenarios of `test/why` depended on each other

Most full CI runs failed in `test/why`, each in another scenario. All scenarios were one file with one script name, in one cluster.
Once `why` read other runs, it took the passing starts of one scenario for those of the next, and quoted the requests of any scenario that had run before.

- Each scenario now has its own cluster, directory, sequencer, API and device. Redis and PostgreSQL stay shared, with separate keys and schemas.
- A blocking step ended after 0.7 s, whether or not its request had arrived. It now first waits until the request blocks. The backup lasts until its victim has timed out.
- Commands wait a bounded time for the agent and the index, so the tests first wait until both are current.
- In the product, `tool.py verify` is no longer compared with `tool.py backup`. Other words alone do not decide that, since a word may be a key, so the verbs of the requests must differ too.

Golden recordings were not used: the experiments replay them, so each would have to carry Python and its libraries.
