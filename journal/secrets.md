# Masking secrets, and exporting part of a run

## The problem

Masking was a list of patterns, each applied to one payload. Nine of nine IOS and Junos secrets in a pushed configuration were shown, because the list
had one expression for device statements. A password was also shown when a server echoed it in an error message, because the echo has no telling context.
Only values from the environment and the command line were masked everywhere.

## Device statements

| Option | Result |
|---|---|
| One expression per statement | Rejected. It fixes the nine, and the tenth is shown |
| Mask whatever follows `key`, `password` or `secret` | Rejected. It masks `duplicate key value` and `password authentication failed`, which are the lines that an engineer needs |
| A keyword, any encoding words (`7`, `md5`, `ascii-text`, `cipher`), then the secret. An ordinary word such as `key` counts only inside a statement that takes one | Chosen. 12 expressions cover the 55 statements of the test, and leave its 9 harmless lines alone |

The test's statements are model-written from knowledge of the vendors' syntax, not captured from devices.

The test found an older fault: the pattern for Redis's `SET name value` ignored case, and so masked the rest of `set community 65000:100 additive`.

## Values that recur

The engine must know a value before it shows any text that may contain it.

| Option | Result |
|---|---|
| Learn while formatting | Rejected. Processes are read in parallel, so the same command would mask differently each time, and `dump --from` would skip the login |
| Read the whole recording in every command | Right, but `ps` on 300 million events would read them all |
| Read everything up to 2 million events. Beyond that, read the start of every process, and all of a script before any of it is shown | Built, and withdrawn. A value that one script of a large run first handled late was shown where another script printed it. `replay -p` had the same leak at any size, since it read only the selected scripts |
| Read the whole recording once. The store that builds the index of a large kept run also publishes the list; otherwise the first command caches it | Chosen. The name of the published file has a hash of the patterns, so a client with other patterns finds the secrets itself. A replay that shows no recorded data skips it |

Learned values can be wrong: `connect(password=value)` in a traceback would mask every `value`. So in code and in output only quoted strings and strings that
cannot be variables are learned, and short values are masked only as whole words.

A run can have a session token for every request, and the old search took time proportional to secrets times bytes. The values are now sorted, behind a filter on
their first four bytes. Tokens often share a long prefix, so the search at an offset is a binary search and not a hash bucket.

## Escaped values

A password with quotes, a space and an accent was shown in `json.dumps`, `repr`, `urllib.parse.quote`, `shlex.quote`, `html.escape` and `bash -x`, by `dump`, `logs`, `why`, `races` and `replay`.
The search knew only Go's quoting and a query string. Listing more spellings fails at the first nesting, such as the `repr` of JSON. So a second search runs on the text with every numeric
escape and entity decoded and all quotes and backslashes dropped, for the secrets reduced in the same way. It runs only if a secret has punctuation and the text has an escape or a quote.
A quote at either end of a secret stays visible. Base64 has three alignments, which are searched as further values.

## `export -p`

A segment mixes all processes of a host, and its header has their command lines. Dropping processes from the manifest alone would leave their payloads in the file.
So each segment is decoded and encoded again with only the selected scripts' ranges, and the result is a new recording in the same file format.

## The cache

Packs, blobs and the causal index were verified when read, but the debugger's own files (output lines, lanes, the list of secrets) were plain gobs. A flipped bit
changed a printed value, or a secret so that it no longer matched. They now go through `cache.LoadValue`, whose checksum covers the file's name too.

## The cost of reading everything

Finding the secrets of 699,000 accesses of the load generator took 0.40 s of CPU, once: 0.57 µs per access. The next `ps` took 0.03 s, as with `--reveal`. For the typical run that is about 110 s of CPU,
which a store spends beside the index.
