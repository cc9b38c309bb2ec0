package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
)

func TestAddGroupWaitsForAGroupOfWhichNoStoreAnswers(t *testing.T) {
	t.Parallel()
	admin := testcluster.New(t)
	var stores []string
	for index := range 2 * config.GroupSize {
		stores = append(stores, fmt.Sprintf("store%d=%s:%d", index+1, config.GetLocalAddress(admin.Home), 17400+index))
	}
	admin.RequireSuccess(append([]string{"cluster", "init"}, stores[:3]...)...)
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer output.Close()
	readOutput := func() string {
		content, _ := os.ReadFile(output.Name())
		return string(content)
	}
	command := admin.NewCommand(append([]string{"cluster", "add-group", "-o", t.TempDir()}, stores[3:]...)...)
	command.Stdout, command.Stderr = output, output
	requireNoError(t, command.Start())
	defer func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	}()
	testcluster.WaitUntil(t, "the command reports the outage", func() bool { return strings.Contains(readOutput(), "\n") })
	if !strings.Contains(readOutput(), "Waiting up to") {
		t.Fatalf("the output is %q, expected the command to wait", readOutput())
	}
	for _, name := range []string{"store1", "store2", "store3"} {
		startForegroundNode(t, issueHome(t, admin, "store", name), "store", "--name", name)
	}
	testcluster.WaitUntil(t, "the command writes the homes", func() bool { return strings.Contains(readOutput(), "The homes") })
}
