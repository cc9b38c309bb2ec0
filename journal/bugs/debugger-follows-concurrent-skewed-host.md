# Open: `debugger-follows-concurrent-skewed-host`

- **Found by:** the developer who fixed [`debugger-follows-skewed-third-host`](debugger-follows-skewed-third-host.md), of which this is the rest.
- **Symptom:** with a slow uplink on one host, a stop of `debug` can show an effect before its cause if the wall clock of a third host that runs at the same time is wrong by less than the error bound, and the correct clocks have no majority. Stops between the two other hosts were right while they followed the wall clocks.
- **Cause:** the slow host's samples fit both other clocks. A correct clock with delays of 200 and 0 ms gives the same samples as one that is 100 ms behind, like the third host's, with delays of 100 ms each. The two cases need different orders.
- **Attempt:** ranking by majority and by concurrency fixed the other cases. No choice from these samples is right in both of the cases above.
- **Leads:** record the stores' wall clocks as further votes, which changes the protocol and the format. Or align each pair of hosts separately, which gives up the single order that moves backwards rely on. Going back to the wall clocks would restore three bugs that need only one wrong clock and no slow path.
- **Test:** `TestKnownIssues/debugger-follows-concurrent-skewed-host` is expected to fail.
