# Changing the shim without breaking recordings

A hook issues pseudo-calls. A prototype that added hooks made every earlier recording diverge, since replay installed them too.

| Option | Result |
|---|---|
| Embed each release's replay shim | Rejected. Fixes to replay would never reach old recordings |
| Ignore pseudo-calls that the recording lacks | Rejected. The worker answers ahead of the script, and would have to wait for each call |
| A version number | Enough for replay, but a new shim may run under an old agent during an upgrade |
| A set of feature bits: the agent offers its own, the shim stores those that both have, and replay enables exactly those | Chosen |

## The size limit

The limit of 2,500 lines had been met by packing statements into long lines. With clang-format and no comma expressions the same code had 3,235 lines. Static programs, instruction sites and the processor's
identity added about 350, although the search for sites, Go's stubs and all decisions about features are in Go.

Mappings, chroots and threads then brought it to 4,274 lines against a budget of 3,600. These parts moved to Go afterwards:

| Part | Form in the shim | Lines of C saved |
|---|---|---|
| Which function handles which call, and under which arguments; which calls are daemons', change memory or are allowed in strict mode | A generated `switch` and flags | About 50 |
| The shared memory of release 0.1.0, which only replay still needs | None | 20 |
| Whether a mapped file is inlined, watched, viewed or patched | A decision diagram of 102 nodes, generated from one Go function | None: collecting the facts is as long as the conditions were |
| The encodings and result registers of instructions | A table | About 25 |

`record --required` and `doctor` had their own copy of the rules for which programs the shim can enter, which already differed about a missing dynamic loader. The shim must decide that at each exec without the agent, so Go now starts it to ask.

Fixes for debuggers, other users' daemons, WAL indexes, packet rings and exact preemption added about 280 lines in the same time. So the budget is missed, and the wrong guess was that much policy was left: what remains is mechanism.
Three larger moves were considered and rejected. The agent could find hooked symbols and system call sites, about 150 lines, but a script would lose TLS plaintext and semaphores whenever the agent is down. Replay could place buffers from Go,
but recording needs the same walk over a `msghdr`. Generating the 190 lines of prototypes would change only the count.
