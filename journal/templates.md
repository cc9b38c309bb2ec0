# Templates for repeated starts

A Python start stored 250 kB on each store, and nearly all of it repeated the previous start. The target was 25 kB. **It is missed:** the result is half of the earlier size.

The workload is `python3 -c "import redis, requests, psycopg2, argparse, json, logging, subprocess"`, which loads 397 modules and names 620 blobs. Sizes are one store's, in kB, for a sealed start.

| Part | Before | With a template |
|---|---|---|
| Bodies of the segments | 186 | 55 |
| Their headers: the blobs' hashes (20), and the registration twice | 24 | 25 |
| Links: the same hashes | 20 | 20 |
| Manifest: the same hashes in hexadecimal (42) | 44 | 44 |
| **In all, with the summary** | **276** | **144** |

## Options

| Option | Result |
|---|---|
| The previous start's columns as a zstd dictionary | Bodies of 30 kB, measured offline. Rejected: the template would hold that start's environment and payloads, which then outlive `rm` and leave with another run's export |
| Only the lookups of libraries, with the content of small code files of the system | 72 kB |
| The same, with all of `/usr/lib/python3*` as public | **55 kB. Kept.** The rest is the clock readings, `openssl.cnf`, and lookups through the working directory |
| Chunks of the start's own events, shared by their hashes | Not built. It leaks nothing and needs no state, but each flush cuts a chunk, and each chunk adds a hash to three lists |
| One blob with all code, and references to its parts | Not built. It would remove all three lists without a new format, but an export trims or flags the unread parts of a blob, and each set of packages costs 10 MB |
| A template for each script | Not built. Scripts share most libraries, and one for each user bounds the agent's memory |

The agent's CPU time for such a start was 70 to 90 ms with a template, on a busy machine; it was not compared with a run without one.

## What is left

89 kB are three lists of the same hashes. A template that lists its blobs would replace them by one hash and a bitmap, but then the stores' collection of blobs must follow a link through a blob,
and the manifest and the export file must name a set. That would leave about 60 kB. Reaching 25 also needs a coder for the clock readings.
