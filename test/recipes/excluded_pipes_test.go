package recipes

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"unsafe"

	"reprise/internal/capture/ring"
	"reprise/internal/fleet/testcluster"
)

func TestExclusionFollowsItsTextThroughAStep(t *testing.T) {
	for name, test := range map[string]struct{ policy, caller, script string }{
		"root":            {caller: "root", script: "sudo cat rotate.sh | sh"},
		"linked":          {caller: "nobody", script: "sudo cat rotate.sh | sh"},
		"unrecorded-sudo": {policy: "link_sudo = false", caller: "nobody", script: "sudo cat rotate.sh | sh"},
		"command-string":  {caller: "root", script: "su daemon -s /bin/sh -c 'cat rot*.sh' | sh"},
		"nested-step":     {caller: "root", script: "sudo sh -c 'sudo sh -c \"cat rot*.sh\"' | sh"},
		"input":           {caller: "root", script: "cat rotate.sh | sudo -u daemon sh"},
		"late-input":      {caller: "nobody", script: "{ sleep 0.5; cat rotate.sh; } | sudo sh"},
		"filter":          {caller: "root", script: "cat rotate.sh | sudo cat | sh"},
		"fifo":            {caller: "root", script: "mkfifo fifo; cat rotate.sh >fifo & sudo sh fifo; wait"},
		"logged-input": {caller: "root",
			script: "echo 'Defaults log_input, iolog_dir=/opt/log' >>/etc/sudoers; cat rotate.sh | sudo -u daemon sh"},
		"earlier-fifo": {caller: "root",
			script: "mkfifo fifo; exec 7<>fifo; cat rotate.sh >fifo; sudo sh -c 'head -n 1 fifo | sh' 7<&-"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			home := startSharedCluster(t, "[recording]\nexclude = ['rotate*']\n"+test.policy+"\n")
			directory := filepath.Join(home.Home, "scripts")
			if err := errors.Join(os.Mkdir(directory, 0o755), os.WriteFile(filepath.Join(directory, "rotate.sh"),
				[]byte("test $((40 + 2))_MARKER && echo rotated\n"), 0o755)); err != nil {
				t.Fatal(err)
			}
			script := "cd " + directory + "; " + test.script + "; true"
			output := testcluster.RequireOutput(t, newSudoCommand(t, home, test.caller, script))
			events := home.RequireSuccess("dump", "case", "--all", "--reveal", "--string-limit", "0")
			if output != "rotated\n" || strings.Contains(events, "_MARKER") {
				t.Errorf("the script prints %q, expected that it runs, and that no access has its text", output)
			}
		})
	}
}

func TestOutputOfAnExcludedStepIsRecorded(t *testing.T) {
	home := startSharedCluster(t, "[recording]\nexclude = ['sync.sh']\n")
	const script = `echo "$(sudo /opt/network/sync.sh)"; echo "$(sudo -u daemon nice sh /opt/network/sync.sh)"`
	output := testcluster.RequireOutput(t, newSudoCommand(t, home, "root", script))
	if replayed := home.RunCommand("replay", "case", "--strict=false").Stdout; replayed != output ||
		output != "synchronized\nsynchronized\n" {
		t.Errorf("recorded %q and replayed %q, expected the output of both commands", output, replayed)
	}
}

// The script clears the ScanTimeout of its ring, as a request that times out does.
func TestMarkIsAwaitedAfterATimeout(t *testing.T) {
	home := startSharedCluster(t, "[recording]\nexclude = ['sync.sh']\n")
	script := fmt.Sprintf(`dd if=/dev/zero of=$(%s) bs=1 count=8 seek=%d conv=notrunc status=none
		cd /opt; mkfifo ready; { read _ <ready; kill -STOP %[3]d; (sleep 0.3; kill -CONT %[3]d) >/dev/null &
		cat network/sync.sh; } | sudo sh -c ': >ready; exec sh'`,
		printRingScript, unsafe.Offsetof(ring.Header{}.ScanTimeout), home.GetNode("agent").PID)
	output := testcluster.RequireOutput(t, newSudoCommand(t, home, "root", script))
	events := home.RequireSuccess("dump", "case", "--all", "--reveal", "--string-limit", "0")
	if output != "synchronized\n" || strings.Contains(events, "echo synchronized") {
		t.Errorf("the script prints %q, expected that it runs, and that no access has its text", output)
	}
}

// The script prints the ScanTimeout of its ring while the agent is paused, and waits until the agent has cleared it.
func TestOnlyOneMarkWaitsForAPausedAgent(t *testing.T) {
	home := startSharedCluster(t, "[recording]\nexclude = ['sync.sh']\n")
	script := fmt.Sprintf(`ring=$(%s); print_timeout() { echo $(od -An -td8 -N8 -j%d "$ring"); }
		sudo true; dd if=/dev/zero of="$ring" bs=1 count=8 seek=%[2]d conv=notrunc status=none
		kill -STOP %[3]d; cat /opt/network/sync.sh | sh; print_timeout; kill -CONT %[3]d
		until [ "$(print_timeout)" = 0 ]; do sleep 0.05; done`,
		printRingScript, unsafe.Offsetof(ring.Header{}.ScanTimeout), home.GetNode("agent").PID)
	output := testcluster.RequireOutput(t, newSudoCommand(t, home, "root", script))
	if expected := fmt.Sprintf("synchronized\n%d\n", ring.UnansweredMarkTimeout); output != expected {
		t.Errorf("the script prints %q, expected %q", output, expected)
	}
}
