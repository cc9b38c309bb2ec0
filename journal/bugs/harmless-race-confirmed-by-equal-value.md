# `why` tested the wrong one of two equal values

An independent test of shell scripts found it. A race on one field of a hash was `confirmed`, although the check failed on another field with the same value.

**Cause.** The trial changed the first equal cell or the last equal substring.

**Fix.** It changes the occurrence at the position of the decoded read, or else the one that follows the name of the key. If neither identifies one, no trial runs.

**Test.** `TestTrialHasTheReplyOfTheOtherOrder`.
