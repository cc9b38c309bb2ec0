# A live replay compared rows that the script had not read

- **Found by:** an independent test of the clients.
- **Symptom:** `psql -c 'COPY ... TO STDOUT' | head` diverged on an identical server, and `history` showed the reply as `OK`.
- **Cause:** an incomplete reply was compared with a whole one.
- **Fix:** in PostgreSQL and MySQL, the scratch reply to such a read must contain the recorded rows. `history` shows PostgreSQL's as `(incomplete reply)`.
- **Rejected:** the same for a write, such as `DELETE ... RETURNING`. The server may have rolled it back, so it still diverges.
- **Test:** `TestUnreadRowsAreNotCompared`.
