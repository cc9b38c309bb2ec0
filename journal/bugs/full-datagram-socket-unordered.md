# A send to a full datagram socket replayed before the receive that freed it

- **Found by:** an independent check of the edge rules.
- **How it showed:** a sender that had waited at a Unix datagram socket printed before its receiver had started to read.
- **Cause:** the rule `buffer_space` covered only streams.
- **Fix:** it covers Unix datagram sockets and message queues too. UDP drops instead of waiting, and gets no such edge.
- **Test:** `TestSendToAFullDatagramSocketFollowsTheReceive` in `analysis/causal`.
