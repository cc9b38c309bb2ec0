# A library that was only touched explained a divergence

- **Found by:** a review of [the search for foreign writes](foreign-memory-write-has-no-gap.md).
- **How it showed:** after `touch` of a loaded library, a divergence with another cause was reported as a gap.
- **Cause:** the agent saw only the modification time.
- **Fix:** it hashes such a library at the end of the process. Other content is a gap. Equal content is a divergence that names the library as a possible cause, since `cp` of identical bytes also discards the relocated pages.
- **Tests:** `TestLibraryThatUnrecordedProcessOverwritesIsGap`, `TestTouchedLibraryDoesNotExplainDivergence`.
