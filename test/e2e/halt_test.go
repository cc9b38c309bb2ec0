package e2e

import (
	"fmt"
	"strings"
	"testing"

	"reprise/testbed/driver"
	"reprise/testbed/services"
)

// requireDivergence returns the divergence of a replay that must have halted at one.
func (f fixture) requireDivergence(replay driver.Replay) driver.Divergence {
	f.Helper()
	if replay.ExitStatus != driver.ExitDiverged || replay.Report.Status != "diverged" || replay.Report.Divergence == nil {
		f.Fatalf("replay exited with %d, expected a divergence: %s", replay.ExitStatus, replay.Describe())
	}
	return *replay.Report.Divergence
}

func (f fixture) requireHaltAtGap(replay driver.Replay) {
	f.Helper()
	if replay.ExitStatus != driver.ExitGap || replay.Report.Status != "gap" {
		f.Fatalf("replay exited with %d, expected a gap: %s", replay.ExitStatus, replay.Describe())
	}
}

func TestEditedSource(t *testing.T) {
	t.Parallel()
	f := newFixture(t, services.Store)
	path := f.getTestdataPath("read_twice.py")
	recorded := f.recordScript("edit", f.newScript(python, path))
	f.stopServers()

	f.runSubtest("equal requests get their own replies", func(f fixture) {
		if lines := strings.Split(recorded.Stdout, "\n"); lines[0] == lines[1] {
			f.Fatalf("both reads returned %s, expected different values", lines[0])
		}
		f.requireReproduction("edit", recorded)
	})
	f.runSubtest("one changed byte is reported", func(f fixture) {
		edit := f.editSource(path, "mtu-9000", "mtu-9001")
		divergence := f.requireDivergence(f.replayRun("edit", edit))
		send := f.findSends("edit", "mtu-9000")[0]
		if divergence.Process != send.Process || divergence.Access != send.Access {
			f.Errorf("the divergence is at %s:%d, expected %s", divergence.Process, divergence.Access, send.GetAccessName())
		}
		if !strings.Contains(fmt.Sprint(divergence.Expected), "mtu-9000") || !strings.Contains(fmt.Sprint(divergence.Actual), "mtu-9001") {
			f.Errorf("the divergence %+v does not show both requests", divergence)
		}
		report := f.runCommand(f.client.NewCommand("replay", "edit", edit))
		for _, expected := range []string{send.GetAccessName(), "mtu-9000", "mtu-9001"} {
			if !strings.Contains(report.Stdout+report.Stderr, expected) {
				f.Errorf("the report lacks %q:\n%s%s", expected, report.Stdout, report.Stderr)
			}
		}
	})
	f.runSubtest("an unrecorded request is not answered", func(f fixture) {
		replay := f.replayRun("edit", f.editSource(path, "# end", `print("reply", fleet.send_line(store, "PING"), flush=True)`))
		f.requireDivergence(replay)
		if output, _ := replay.ReadScriptResult(scriptName); strings.Contains(output.Stdout, "reply") {
			f.Errorf("the script received a reply to PING: %q", output.Stdout)
		}
	})
	f.runSubtest("an added print does not diverge", func(f fixture) {
		expected := recorded
		expected.Stdout += "added\n"
		f.requireNoError(f.replayRun("edit", f.editSource(path, "# end", `print("added")`)).CheckScript(scriptName, expected))
	})
}

func TestDivergenceInPipelineLeavesNoProcess(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	path := f.getTestdataPath("pipeline.sh")
	f.requireReproduction("pipeline", f.recordScript("pipeline", f.newScript("/bin/bash", path)))

	replay := f.client.NewCommand("replay", "pipeline", f.editSource(path, "router1", "router2"))
	// The wrapper adopts every orphan and waits for it, so a leftover process is a timeout.
	replay.Arguments = append([]string{python, f.getTestdataPath("wait_for_descendants.py")}, replay.Arguments...)
	if result := f.runCommand(replay); result.ExitStatus != driver.ExitDiverged {
		t.Errorf("replay exited with %d, expected %d: %s", result.ExitStatus, driver.ExitDiverged, result.Stderr)
	}
}
