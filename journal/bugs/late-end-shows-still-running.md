# Another host saw a script that had ended as running

**Found by** a regression case on an overloaded machine.

**Symptom.** `logs` on another host showed a bare `still_running` gap if the script's last segments took over half a second to be saved.

**Cause.** A reader reaches only the stores, which have the same segments as for a running script. Any longer wait has the same limit, and delays every command on a running run.

**Fix.** The gap states what the stores know: "no end was saved as of TIME". The time is that of the host's last saved segment, so the manifest still depends on no reader's clock.

**Test.** `TestGapOfALateEndSaysUntilWhenNoneWasSaved`.
