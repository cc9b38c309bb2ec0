# Equal listings saved a round trip

**Symptom.** `TestSequentialRoundTripsOfColdCommands` failed 2 of 40 times: commands took one round trip less than usual in the small run, which counted as growth.

**Cause.** The failing executions sent no `MethodFindRemoved`, which a listing needs if two stores list different objects. Since windows have two copies they nearly always do, but in a run of four windows two stores can have the same ones.

**A wrong guess.** A tie between the three responses. With distinct delays the counts varied less, but 2 of 64 executions still failed.

**Fix.** The test counts that round trip for every command. Its limits are unchanged.

**Open.** Each listing of a long run pays that round trip, although a window is expected to be missing from its spare.
