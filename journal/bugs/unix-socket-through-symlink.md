# Unix sockets behind a symbolic link had no edges

- **Found by:** An independent test of replay, with scripts that witness their own order.
- **Symptom:** The replay printed the second script's line before the first's, with status 0.
- **Cause:** Paths were compared as text.
- **Fix:** A connect is paired with an accept that has its PID, under any path. Datagrams that find no peer by path are matched by file name, as `likely`.
- **Test:** `TestReplayKeepsTheOrderThatScriptsWitness`.
- **Failed attempt:** The first fix missed a client that used both paths, as a second tester found.
