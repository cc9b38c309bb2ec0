# cp -f killed another user's running program under /usr

It was suspected from reading [the fix for other directories](running-program-overwritten.md), and then reproduced: a recorded shell of the user `nobody` died of `SIGBUS`. `pidof` also missed such a program.

To save time, the shim set the executable link of a program under `/usr` only when that first waited like a daemon. The kernel denies writes only to the file of that link.
The shim now sets it at every start. For a user other than root, a loop of 1,000 runs of `true` took 4.7 s instead of 4.0 s (means of three, on a loaded machine).
Each exec now copies the shim, so it is a gap if another process has lowered the caller's `ulimit -f` below 256 KiB.

Running the corpus as `nobody` showed a regression: one program in an unmapped user namespace disabled the link for the rest of its script. Only a failure of the first attempt now does.

Where the host forbids user namespaces, or under a seccomp filter, the link cannot be set, and [the program runs from a copy](running-program-overwritten.md).

Tests: `TestUpgradeDoesNotAffectInstalledProgramOfOtherUser` and `TestProgramWithoutExecutableLinkDoesNotAffectLaterOnes`.
