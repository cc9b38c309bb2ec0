package recipes

import (
	"errors"
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
	"reprise/testbed/knownissue"
)

// With log_output, sudo copies the output of the step from a pipe of its own.
func TestExclusionFollowsItsTextThroughTheLogOfSudo(t *testing.T) {
	t.Parallel()
	home := startSharedCluster(t, "[recording]\nexclude = ['sync.sh']\n")
	command := newSudoCommand(t, home, "root", `sudo sh -c "cat /opt/network/sy*.sh" | sh; true`)
	command.Env = append(command.Env, "RULES=NOPASSWD: ALL\nDefaults log_output, iolog_dir=/opt/io_log")
	if output := testcluster.RequireOutput(t, command); output != "synchronized\n" {
		t.Fatalf("the script prints %q", output)
	}
	var err error
	events := home.RequireSuccess("dump", "case", "--all", "--reveal", "--string-limit", "0")
	if strings.Contains(events, "echo synchronized") {
		err = errors.New("an access has the text of the excluded script")
	}
	knownissue.ExpectFailure(t, "relayed-pipe-leaks-excluded-script", "has the text", err)
}
