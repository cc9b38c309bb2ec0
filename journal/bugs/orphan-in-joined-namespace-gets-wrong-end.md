# An orphan in a joined PID namespace got a wrong end

- **Found by:** a review of the documented limits.
- **Symptom:** after `nsenter --pid sh -c 'daemon &'`, the daemon counted as ended with the shell, and its later events were lost.
- **Cause:** the agent watches a namespace's processes through the first that entered it. The end of one that has only joined kills no other.
- **Fix:** the agent then searches `/proc` for the process with that inner ID which maps the script's ring, and watches it.
- **First attempt:** it searched only after that end. Repeating its test showed that the search for orphans, by their ancestors, could come first and miss the process.
- **Cost:** one search for each such process that has not recorded its end.
- **Not covered:** an orphan that runs an unrecorded program, or whose mappings the agent may not read, still ends with its ancestor.
- **Test:** `TestOrphanInJoinedPIDNamespaceKeepsItsEnd`.
