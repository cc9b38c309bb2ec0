# Eight kinds of synchronization had no edge

- **Found by:** A review of the documented limits against the promise that replay honors every recorded ordering.
- **Symptom:** Replay printed the second script's line before the first's, with status 0.

| Synchronization | Cause | Fix |
|---|---|---|
| Named semaphore | It was identified by its address | The descriptor table keeps the inode of each mapped semaphore |
| Pipe, stream socket or `eventfd` from `SCM_RIGHTS` | The receiver's descriptor was unknown | The messages of a connection are paired, and the receiver joins the users of the sent description |
| Inherited `eventfd` | All have one inode | A guess by time |
| Open of a FIFO | No rule | `fifo_open` |
| Send to a full buffer | No rule | `buffer_space`. The capacity is not recorded, so it is inferred |
| Truncated datagram | Only the whole content was matched | Unmatched messages are matched again by up to eight bytes; one byte matched lost messages |
| Wait of a subreaper | Only a parent's wait counted | Any ancestor's does |
| `IN_CLOSE_WRITE` | A close was no operation | `close_notify` |

- **Cost:** A transfer takes 24 bytes as before. Bulk transfers between recorded processes have up to one more edge for each send.
- **Failed attempts:** An independent test of the new edges found three false ones: semaphores of two mounts with one inode number, descriptors after a message whose own a plain read
  had discarded, and a complete `recvmsg` taken for truncated. A creation now starts a new semaphore, offsets pair the messages, and `MSG_TRUNC` decides. It also found that a wait in `select` was missed, and so was a descriptor on a socket that had itself been passed.
- **Not fixed:** `semctl` has neither a number nor a time in the recording. [The limits](../../docs/inference.md#limits) list the rest.
- **Test:** `TestReplayKeepsTheOrderOfLocalChannels`, `TestInheritedEventCounterIsMatchedByTime`, `TestSubreaperFollowsItsGrandchild`.
