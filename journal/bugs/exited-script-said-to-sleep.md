# `exited-script-said-to-sleep`

**Found by** an independent test of `why`.

**Symptom.** `why` says that a script slept after it had exited, if its background child did.

**Cause.** `followActor` uses the name of the script for a sleep.

**Fix.** The sentence names the child if the first process of its script had ended.

**Test.** `TestFixedIssues/exited-script-said-to-sleep` in `test/reproducers`.
One case of `TestWhyFollowsWaits` had expected the false sentence, and now expects the child's name.
