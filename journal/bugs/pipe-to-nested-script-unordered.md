# A pipe to a linked `sudo` had no edge

- **Found by:** A tester.
- **Symptom:** `x | sudo y` with `link_sudo` replayed `y` first, and said `reproduced`.
- **Cause:** The ends of a created pipe were paired by their IDs, and inherited pipes only with each other.
- **Fix:** All users of an unnamed pipe that some script has inherited are grouped by its inode.
- **Test:** `TestPipeReachesANestedScript`.
- **Cost:** Two more passes over the descriptions. An inherited socket pair is still not matched.
