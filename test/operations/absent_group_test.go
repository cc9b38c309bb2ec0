package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/capture/admission"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
)

func TestScriptsAreSavedAndReplayedWhileAGroupIsDown(t *testing.T) {
	const runCount, absence = 6, `group "group-store4" may hold data and does not answer`
	admin, homes := testcluster.New(t), t.TempDir()
	var stores []string
	for index := range 2 * config.GroupSize {
		stores = append(stores, fmt.Sprintf("store%d=%s:%d", index+1, config.GetLocalAddress(admin.Home), 17400+index))
	}
	admin.RequireSuccess(append([]string{"cluster", "init"}, stores[:3]...)...)
	admin.AppendConfig(testcluster.LongAdmissionTimeout)
	for _, name := range []string{"store1", "store2", "store3"} {
		startForegroundNode(t, issueHome(t, admin, "store", name), "store", "--name", name)
	}
	addGroup := slices.Concat([]string{"cluster", "add-group", "-o", homes}, stores[3:])
	testcluster.WaitUntil(t, "the homes are written", func() bool {
		admin.RunCommand(append(addGroup, "--timeout", "100ms")...)
		_, err := os.Stat(filepath.Join(homes, "store6"))
		return err == nil
	})
	startSecondGroup := func() (stopFunctions []func()) {
		for _, name := range []string{"store4", "store5", "store6"} {
			stopFunctions = append(stopFunctions, startForegroundNode(t, testcluster.NewAt(t, filepath.Join(homes, name)), "store", "--name", name))
		}
		return stopFunctions
	}
	stopFunctions := startSecondGroup()
	admin.RequireSuccess(addGroup...)
	host := issueHome(t, admin, "agent", "edge-1")
	startForegroundNode(t, host, "agent")
	testcluster.WaitUntil(t, "the host can record", func() bool { return host.RunCommand("doctor").ExitStatus == 0 })

	stopPath, outputs := filepath.Join(t.TempDir(), "stop"), map[string]*os.File{}
	var waitFunctions []func() error
	for index := range runCount {
		output, err := os.Create(filepath.Join(t.TempDir(), "output"))
		requireNoError(t, err)
		defer output.Close()
		name := fmt.Sprint("long", index)
		script := host.NewCommand("record", "--required", "--run", name, "--", "perl", "-e", counterScript, stopPath)
		script.Stdout, outputs[name] = output, output
		requireNoError(t, script.Start())
		waitFunctions = append(waitFunctions, script.Wait)
	}
	waitForProgress(t, outputs)
	flushAgent := func() { requireNoError(t, admission.Flush(t.Context(), host.LoadConfig().Agent.SocketPath, "*")) }
	flushAgent()
	for _, stop := range stopFunctions {
		stop()
	}
	waitForProgress(t, outputs)
	requireNoError(t, os.WriteFile(stopPath, nil, 0o600))
	for _, wait := range waitFunctions {
		requireNoError(t, wait())
	}
	for index := range runCount {
		host.RequireSuccess("record", "--required", "--run", fmt.Sprint("short", index), "--", "echo", fmt.Sprint("output", index))
	}
	flushAgent() // the running scripts have moved to the first group

	for index := range runCount {
		// The script is complete, but the run may have others.
		for expectedStatus, flags := range map[int][]string{0: {"-p", "echo"}, 3: nil} {
			result := admin.RunCommand(append([]string{"replay", fmt.Sprint("short", index)}, flags...)...)
			if result.ExitStatus != expectedStatus || !strings.Contains(result.Stdout, fmt.Sprint("output", index)) ||
				!strings.Contains(result.Stderr, "echo: exited with 0") || !strings.Contains(result.Stderr, absence) {
				t.Errorf("the replay of a script that was recorded meanwhile gives %+v, expected status %d", result, expectedStatus)
			}
		}
	}
	if result := admin.RunCommand("replay", "short0", "--workers"); result.ExitStatus != 4 ||
		!strings.Contains(result.Stderr, "--workers needs a recording that the stores have saved") {
		t.Errorf("replay --workers gives %+v, expected status 4 and the cause", result)
	}
	if result := admin.RunCommand("ls"); strings.Count(result.Stdout, "\n") != 1+2*runCount || !strings.Contains(result.Stderr, absence) ||
		strings.Contains(result.Stdout, "lost") {
		t.Errorf("ls gives %+v, expected all runs and a warning", result)
	}
	if result := admin.RunCommand("grep", "output"); strings.Count(result.Stderr, "the recording is not saved") != 1 {
		t.Errorf("grep gives %+v, expected one warning for all runs", result)
	}
	for _, command := range []string{"rm", "pin", "unpin", "mark", "seal", "verify"} {
		arguments := map[bool][]string{true: {"mark", "--failed", "short0"}, false: {command, "short0"}}[command == "mark"]
		if result := admin.RunCommand(arguments...); result.ExitStatus == 0 || !strings.Contains(result.Stderr, absence) {
			t.Errorf("%s gives %+v, expected a refusal", command, result)
		}
	}

	startSecondGroup()
	testcluster.WaitUntil(t, "the listing is verified", func() bool { return admin.RunCommand("ls").Stderr == "" })
	for name, output := range outputs {
		expected, err := os.ReadFile(output.Name())
		requireNoError(t, err)
		if summary := sealRun(t, admin, name); summary.GapCount != 0 || admin.RequireSuccess("replay", name) != string(expected) {
			t.Errorf("run %s is %+v, expected no gap and the recorded output", name, summary)
		}
	}
}
