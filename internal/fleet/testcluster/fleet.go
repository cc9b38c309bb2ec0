package testcluster

import (
	"os"
	"strings"
	"sync"
	"testing"
)

// IssueHome returns a new home with an identity that admin has issued.
func IssueHome(t *testing.T, admin *Cluster, role, name string) *Cluster {
	t.Helper()
	home := New(t)
	admin.RequireSuccess("cluster", "issue", role, name, "-o", home.Home)
	return home
}

// StartForegroundNode runs a node of a fleet until stop is called or the test ends.
func StartForegroundNode(t *testing.T, home *Cluster, arguments ...string) (stop func()) {
	t.Helper()
	home = home.WithSubtest(t)
	command := home.NewCommand(arguments...)
	var log strings.Builder
	command.Stderr = &log
	home.requireNoError(command.Start())
	stop = sync.OnceFunc(func() {
		home.requireNoError(command.Process.Signal(os.Interrupt))
		if err := command.Wait(); err != nil || t.Failed() {
			t.Errorf("%v ended with %v:\n%s", arguments, command.ProcessState, log.String())
		}
	})
	t.Cleanup(stop)
	return stop
}
