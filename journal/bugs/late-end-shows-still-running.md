# Open: another host can see a script that has ended as running

**Found by** a regression case on an overloaded machine.

**Symptom.** `logs` on another host shows a `still_running` gap if the script's last segments take over half a second to be saved. The next command has them.

**Why no fix is possible.** A reader reaches only the stores, which have the same segments as for a running script. Any longer wait has the same limit, and delays every command on a running run. A seal already flushes its own host's agent, and waits for an announced upload of code.

**Test.** `TestSealOnAnotherHostWaitsForALateEnd` is expected to fail.
