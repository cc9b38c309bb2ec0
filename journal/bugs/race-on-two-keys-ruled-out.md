# `why` ruled out both halves of a race on two keys

An independent test of shell scripts found it. A shell read each key in another child, and its check needed both.

**Cause.** Each trial failed because of the other key, and the joint trial covered only one process.

**Fix.** The joint trial spans processes and includes a second read of one key. It credits only the races that it needs.
For two raced values in one reply, withholding the refutation made harmless races the cause, and was undone. They are now [changed together](two-causes-rule-each-other-out.md).

**Test.** The scenarios `check_needs_two_keys` and `check_needs_two_reads`.
