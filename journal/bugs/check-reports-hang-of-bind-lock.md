# check reported a hang for a lock that is a bound address

- **Found by:** an independent test of the commands for on-call engineers.
- **Symptom:** `still_fails`, with both scripts hanging, for a correct lock on an abstract socket.
- **Cause:** a `bind` was no step, so the search did not see that the waiter polled.
- **Fix:** a `bind` is a call on a shared file once two scripts race for the address. Each step tests whether the socket is still open.
- **Test:** `TestBoundAddressIsALock`.
