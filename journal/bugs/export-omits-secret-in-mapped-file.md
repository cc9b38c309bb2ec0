# Secrets in mapped files were neither listed nor masked

**Found by** an independent check of the fixes.

**Symptom.** `export -p` said that no secret was recognized, although the script had mapped a file with a password. A `password =` line of a mapped file was shown when the script printed it.

**Cause.** The search for secrets read only the payloads of sends and receives.

**Fix.** It also reads mapped data files and shared mappings. `export -p` also looks for the secrets of omitted scripts in file names. A first attempt read only the content of `mmap`, which the mapping of a new or shared file does not have. Searching all of a mapped 20 MB log for contexts took 30 s, so that search covers 256 KiB; known values are found anywhere.

**Cost.** The first command on a recording fetches each mapped file outside the directories of libraries once.

**Test.** `TestSecretsOfMappedFilesAreListedAndMasked` in `internal/cli`, and `TestSecretOfMappedFileIsListed` in `internal/debug/inspect`.
