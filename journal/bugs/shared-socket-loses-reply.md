# A reply on a shared datagram or TLS socket did not follow its request

- **Found by:** a review of the documented limits.
- **How it showed:** a child's receive had no edge from its parent's send.
- **Cause:** only plain streams are decoded across processes.
- **Fix:** on the others, a receive is guessed to follow the other processes' last sends to the same peer.
- **Failed attempt:** the rule first applied to servers too, which gave 1.8 million guesses for 64 workers. An independent check found that. An unconnected socket that first receives is now left out.
- **Limits:** the reply is still not decoded, so the request counts as unanswered.
- **Test:** `TestReplyOnASharedSocketFollowsItsRequest` in `analysis/causal`.
