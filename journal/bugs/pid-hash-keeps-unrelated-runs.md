# A failure that sent a signal kept unrelated runs for ever

- **Found by:** The fault scenario `add-group`: eight passing runs never expired.
- **Symptom:** `ls` showed them as kept with a failed run that shared nothing with them.
- **Cause:** That run had signaled PID 10735. A signal counted as a write, and each write as the possible change of a directory, which is compared by a 16-bit hash. This PID has the hash of the parent of all kernel objects, so it matched each run that had connected a socket and so read the routes. Other PIDs, ports and System V keys matched `etc` or the working directory's parent.
- **Fix:** The change of such an object is saved as a read and a redirection. Earlier releases find the same conflicts with that pair as with a write, except the one through a parent.
- **Rejected:** Ignoring writes whose parent has the hash of kernel objects. A real directory can have it too, and the other side of its race would expire.
- **Test:** `TestProcessOrPortIsNotAParentDirectory`.
- **Cost:** Each such object takes two of a run's 8,192 uses. Runs that were recorded earlier keep their matches.
