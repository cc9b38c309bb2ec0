package agent_test

import (
	"strings"
	"testing"

	"reprise/internal/capture/admission"
)

// Containers with their own time namespaces have the same kernel.
func TestHostsOnOneKernelDoNotShareTheirClock(t *testing.T) {
	h := startHarness(t, `host = "host1"`)
	script := h.admitScript("run")
	registration := h.readRun("run").scripts[script.ID]
	kernelID, err := admission.ReadBootID()
	if err != nil || registration.GetKernelID() != kernelID || !strings.Contains(registration.BootID, "host1") {
		t.Errorf("BootID is %q (error %v), expected one with the kernel's %q and the host's name", registration.BootID, err, kernelID)
	}
}
