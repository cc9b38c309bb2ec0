# When in doubt, mask, and leave unrecorded

## Problem

Masking and exclusion promised exact answers in both directions, so each fix of a leak hid an ordinary value, and each fix of that leaked.
Seven ordinary forms showed their password. In `name=user&value=ops&name=password&value=X` the wrong value was masked. `--json` masked no payload.

## Decisions

| Subject | Before | Now | Price |
|---|---|---|---|
| SQL | 650 lines traced columns through aliases, subqueries and functions | One pass over the tokens says which values plainly belong to a column. All others of a statement that names a secret are secrets | `lower(name)` beside `password` is masked, wherever its value recurs |
| Forms and records | Two adjacent fields, or the keys `value`, `content` and `default` | Every value, except under keys of metadata | A further field of such a record is masked |
| `--json` | Exact | Masked and flagged | `--reveal` for exact bytes |
| Pipes | Four slots, a hash of 8 bytes, and rules for shells and filters | A list of 65,536 inodes after the ring's automata. Any reader is unrecorded | The shell of `$(wc -l FILE)` is lost from there on, and so is what follows `bash <(cat FILE)` in a pipeline |

Masking has about 140 fewer lines of Go with the new forms, and exclusion 5 fewer of C. It stays in three packages: the SQL part needs the lexer and the decoded rows, and the collector the engine.

## Options that lost

- **Masking every value of a record whose `type` names a secret** would hide the user name of each `grant_type=password`. A `type`, `id`, `path` or `label` selects only keys such as `value`.
- **Masking the keys of members,** as in `d->>'name'`, hid the word "name" in the whole run.
- **A bitmap of inodes** never fills, but with 2^20 bits and 100 marks one pipe in 10,000 would lose its reader. A full list marks every pipe instead.
- **A reserved chunk for the list** needs no further mapping, but a process under a memory limit maps only the first chunks.
- **Hints for the user's patterns,** as the built-in ones have, would make each user supply them. The expressions run on every payload instead. Their hash is in the name of the published and cached lists, so a list that lacks a pattern is never used.

## Cost

User CPU time of the first `ps` of an export file, in four alternating runs on a busy machine. With `--reveal` it is 0.06 and 0.03 s.

| Recording | Before | After |
|---|---|---|
| Mixed run, 173,593 accesses | 0.63, 0.56, 0.59, 0.59 s | 0.61, 0.60, 0.58, 0.59 s |
| 16,000 PostgreSQL statements, 48,537 accesses | 0.54, 0.42, 0.57, 0.52 s | 0.41, 0.68, 0.47, 0.58 s |

## What failed

A run against PostgreSQL showed the argument of an `EXECUTE`, which the old code masked and no test covered: a statement of `PREPARE` did not keep its text.

Still shown: a form whose fields are separated by `;` or `\u0026`, a row of CSV, a value that starts with a word such as `failed`, a value more than 18 lines after its name,
and a TL1 password on a line of its own. A pipe other than a standard output, as in `tee >(sh)`, gets no mark.
