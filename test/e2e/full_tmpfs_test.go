package e2e

import (
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

// The script runs in a mount namespace whose /dev/shm, which holds the rings, is small.
// The first recorded script fills it, and the second starts when it is full. The first then
// pauses the agent, since a ring that is drained as fast as it is written needs no more space.
const fullTmpfsScript = `
set -e
mount -t tmpfs -o size=8m tmpfs /dev/shm
"$0" cluster up >/dev/null
trap '"$0" cluster down >/dev/null' EXIT
export AGENT=$("$0" cluster status --json | jq 'select(.role == "agent").pid')
"$0" record --required --run filled -- bash -c 'cat /dev/zero >/dev/shm/filler 2>/dev/null
	for signal in CONT STOP STOP; do kill -$signal $AGENT; seq 300000 | sort -n | tail -1; done
	kill -CONT $AGENT'
cat /dev/zero >>/dev/shm/filler 2>/dev/null || true
"$0" record --run full -- bash -c 'seq 300000 | tail -1'
"$0" ps filled --json >&2
`

func TestFullTmpfsDoesNotHarmScript(t *testing.T) {
	t.Parallel()
	cluster := testcluster.New(t)
	cluster.CreateConfig()
	command := driver.Command{
		Arguments:   []string{"/usr/bin/unshare", "--map-root-user", "--mount", "/bin/bash", "-c", fullTmpfsScript, cluster.Binary},
		Environment: []string{"REPRISE_HOME=" + cluster.Home},
	}
	result, err := command.RunSuccessfully(t.Context())
	if err != nil || result.Stdout != strings.Repeat("300000\n", 4) {
		t.Fatalf("the result is %+v with error %v, expected four lines of 300000", result, err)
	}
	if strings.Count(result.Stderr, `"gap_count":0`) == strings.Count(result.Stderr, `"gap_count":`) {
		t.Errorf("no process has a gap: %s", result.Stderr)
	}
}
