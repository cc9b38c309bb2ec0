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
