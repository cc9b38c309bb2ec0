# A blocking pop was ordered after the push that put its job back

- **Found by:** an independent test of scripts, with a proxy that delays requests and replies.
- **How it showed:** the pop took a job from before the run, its reply was slow, and another script pushed the job again. The edge was `likely`.
- **Cause:** a long pop and a push into an empty queue were taken for a wait. The pop may have emptied the queue itself.
- **Fix:** the edge is a guess until the queue has been seen empty. It has its own evidence, so that `why` still takes it for a hand-off.
- **Cost:** the first pop of a queue is a guess even if it did wait.
- **Test:** `TestRivalSourceLeavesOnlyAGuess` in `analysis/causal`. One case of `TestBlockingPopMayHaveTakenAnInitialElement` had required the wrong grade.
