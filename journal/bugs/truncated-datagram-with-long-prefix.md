# A truncated datagram was matched with a lost one

- **Found by:** an independent check of an earlier fix.
- **How it showed:** two syslog lines shared their first eight bytes, and the first was lost. The truncated receive of the second replayed before its send.
- **Cause:** only eight bytes were compared. And among sends that look equal, a receive followed only the earliest that it could have taken, also without truncation.
- **Fix:** a datagram keeps hashes of 24 prefixes of up to 4,096 bytes. If there are more matching sends than receives, those before the receiver's bind count as lost, and a truncated receive is also guessed to follow the last one that it can have taken.
- **Limits and cost:** 48 more bytes for each datagram while the index is built. An independent check found that this doubled the peak for 950,000 equal datagrams, so their sends are no longer copied.
- **Test:** `TestDatagramFollowsItsSendAfterASimilarLostOne` in `analysis/causal`.
