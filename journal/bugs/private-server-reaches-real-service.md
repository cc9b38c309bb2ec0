# A private server of `check` changed real data

- **Found by:** An independent test of the on-call tools.
- **Symptom:** `explore` of a script with Redis's `MIGRATE` overwrote a key of a real server, and one with `COPY ... TO` emptied a real file.
- **Cause:** The servers ran in the caller's namespaces. Only the scripts had a sandbox.
- **Fix:** Each server and `initdb` gets a host like a script's: overlays of the machine, its own network, PID and IPC namespaces, and the same filter. Only its socket and its data are real. Disabling commands was rejected, since no list of them is complete.
- **Cost:** Each start of a server builds one root directory. A script cannot read a file that its server wrote.
- **Test:** `TestPrivateServersReachNoRealServiceOrFile`.
