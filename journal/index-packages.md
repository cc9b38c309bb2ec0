# The packages of the causal index

## Problem

`analysis/causal` had 60 files and 11,600 lines, all sharing one `builder` and one `scanner`. The code of periods copied, renumbered and trimmed each kind of kernel
object by name, in four files, so a new kind worked in short runs and was silently missing from long ones.

## Choice

| Package | Job |
|---|---|
| `analysis/kernel` | One `Matcher` for each kind of kernel object. It scans, matches, and carries its evidence to the next period |
| `causal/build` | The five stages, and periods |
| `causal/indexfile` | The format, which the writer and the reader share |
| `causal` | `Open` and the queries. Its API is unchanged |

No digest changed. On a mixed run of 7 million accesses and three cores, the scan took 5.7, 6.2 and 5.9 s before the matchers, and 6.3, 5.2 and 5.4 s with them, alternately.
Retained datagrams now count against the limit of a million repeated records by themselves, and not together with operations.

## Options that lost

- **A matcher for each of the 26 files.** Pipes, sockets, terminals and passed descriptors share the endpoints of a process, and datagrams get their polls from those.
  The four matchers follow the four kinds of record.
- **Only `Scan`, `Match` and `Carry`.** A period may be inferred twice, with a shifted boundary, so matching must work on a copy (`Load`), and the evidence must first leave the store of its step (`Retain`).
- **The same path for a short run.** It would hold every transfer in memory, where the whole-run build spills them. `State.isRetained` is the one remaining difference,
  and can go when retained evidence can spill.

## Left for periods as the only algorithm

`processMatcher` and `messageMatcher` carry everything. `streamMatcher` adds some evidence of the others: binds, inherited eventfds, shared sockets, datagrams and the poll of a pidfd.
