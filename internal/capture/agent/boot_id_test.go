package agent_test

import (
	"os"
	"strings"
	"testing"

	"reprise/internal/capture/admission"
	"reprise/internal/capture/ring"
	"reprise/internal/fleet/testcluster"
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

func TestAgentsInTwoTimeNamespacesDoNotShareTheirClock(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("creating a time namespace requires root")
	}
	h := startHarness(t)
	runInNamespace := func(arguments ...string) {
		testcluster.RequireOutput(t, h.NewProgramCommand("unshare", append([]string{"--time", "--monotonic=100000", "--fork", h.Binary}, arguments...)...))
	}
	resumed := h.admitScript("resumed")
	h.StopNode("agent")
	runInNamespace("cluster", "up")
	runInNamespace("record", "--required", "--run", "shifted", "true")
	saved := h.finishScript(resumed)
	shiftedScripts := h.readRun("shifted").scripts
	if len(shiftedScripts) != 1 {
		t.Fatalf("the second run has %d scripts, expected 1", len(shiftedScripts))
	}
	for _, shifted := range shiftedScripts {
		if first := saved.scripts[resumed.ID]; shifted.BootID == first.BootID || shifted.GetKernelID() != first.GetKernelID() {
			t.Errorf("the boot IDs are %q and %q, expected two clocks of one kernel", first.BootID, shifted.BootID)
		}
	}
	sampleCount := 0
	for _, metadata := range saved.metadata {
		for _, sample := range metadata.ClockSamples {
			// The stores have the clock of the script.
			if sampleCount++; sample.Monotonic > ring.GetMonotonicTime() || max(sample.Offset, -sample.Offset) > 2*sample.ErrorBound {
				t.Errorf("the resumed script has the sample %+v, expected one of its own clock", sample)
			}
		}
	}
	if sampleCount == 0 {
		t.Error("the resumed script has no clock sample")
	}
}
