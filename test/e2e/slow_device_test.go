package e2e

import (
	"net"
	"strings"
	"testing"
	"time"

	"reprise/testbed/router"
	"reprise/testbed/stub"
)

// The scripts of the device tests must not depend on how fast the router replies. They run unrecorded here.
func TestNetmikoScriptsTolerateSlowDevice(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	server, err := router.StartSSH(stub.Config{MaxDelay: 600 * time.Millisecond})
	f.requireNoError(err)
	f.Cleanup(func() { f.requireNoError(server.Close()) })
	_, port, _ := net.SplitHostPort(server.GetAddress())
	path := f.getTestdataPath("devices/add_vlan.py")
	waitForFirst := f.startCommand(f.newScript(python, "-B", "-W", "ignore", path, port, "10"))
	second := f.runCommand(f.newScript(python, "-B", "-W", "ignore", path, port, "20"))
	if first := waitForFirst(); strings.Count(first.Stderr+second.Stderr, "is missing from the trunk") != 1 {
		t.Errorf("the scripts ended with %+v and %+v, expected one lost VLAN", first, second)
	}
}
