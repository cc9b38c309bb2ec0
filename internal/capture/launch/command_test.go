package launch_test

import (
	"os"
	"testing"

	"reprise/internal/capture/launch"
)

func TestCommandIsFoundWithoutPath(t *testing.T) {
	t.Setenv("PATH", "") // restores the variable afterwards
	if err := os.Unsetenv("PATH"); err != nil {
		t.Fatal(err)
	}
	if path, _, err := launch.ResolveCommand([]string{"sh"}); path != "/bin/sh" || err != nil {
		t.Errorf("path is %q with error %v, expected /bin/sh", path, err)
	}
}
