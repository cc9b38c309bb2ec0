# Open: the last requests after the pause of a virtual machine are ordered too early

An independent test of the core paused a host with all of its clocks, and let its script end within a second of resuming. Those requests got `likely` edges to ones that another host had made during the pause.

The [correction after a suspension](suspended-host-reverses-edges.md) fails here, since no clock of the guest shows the pause. Only the next probe of a store does, and the run has been saved by then. Its recording equals that of a host that was not paused. Waiting for a probe before each script's last segment would delay the tail that must not be lost.

Test: `TestBoundCoversAPauseAfterTheLastSample`, expected to fail.
