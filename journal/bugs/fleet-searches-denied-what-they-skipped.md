# Searches across runs denied what they had skipped

An independent test of the on-call workflow found two such answers.

`history --since` showed a write and then a read of nothing, without the `FLUSHALL`, the `DELETE` by another column or the renamed directory between them. It opened only the starts that named the key or wrote a range of its namespace.
It now also opens those that sent its peer a request with unknown or total effects, wrote its table by other columns, or changed a directory above it. Beyond 128 of a kind it says so.

`races --since` said "No race was found" once two later jobs had used the key correctly under a lock. It opened only the latest pair, and the summaries do not know locks.
It now opens up to 16 pairs of starts for each key, and says if a key has more.

Cost: both commands open more starts, within their existing bounds of starts and events. A start that only failed to open a file is still not listed.

Tests: `TestHistoryOfAKeyHasTheDeletionOfAllNamespaces` and `TestEarlierPairsOfAKeyAreOpenedOrNamedAsOmitted`.
