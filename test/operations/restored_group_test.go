package operations

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
)

func TestRestoredGroupStillKnowsLaterGroupsAndRevocations(t *testing.T) {
	t.Parallel()
	admin, outputDirectory := testcluster.New(t), t.TempDir()
	var names, stores []string
	for index := range 2 * config.GroupSize {
		names = append(names, fmt.Sprint("store", index+1))
		stores = append(stores, fmt.Sprintf("%s=%s:%d", names[index], config.GetLocalAddress(admin.Home), 17400+index))
	}
	admin.RequireSuccess(append([]string{"cluster", "init"}, stores[:3]...)...)
	admin.AppendConfig(testcluster.LongAdmissionTimeout)
	homes, stopFunctions := map[string]*testcluster.Cluster{}, map[string]func(){}
	for _, name := range names[:3] {
		homes[name] = issueHome(t, admin, "store", name)
		stopFunctions[name] = startForegroundNode(t, homes[name], "store", "--name", name)
	}
	host, reader := issueHome(t, admin, "agent", "edge-1"), issueHome(t, admin, "reader", "alice")
	stopAgent := startForegroundNode(t, host, "agent")
	testcluster.WaitUntil(t, "the host can record", func() bool { return host.RunCommand("doctor").ExitStatus == 0 })
	host.RequireSuccess("record", "--required", "--run", "run", "--", "true")
	testcluster.WaitUntil(t, "the run is saved", func() bool { return strings.Contains(reader.RunCommand("ls").Stdout, "succeeded") })
	for _, name := range names[:3] {
		directory := homes[name].LoadConfig().GetNodeDirectory(name)
		stopFunctions[name]()
		testcluster.RequireOutput(t, admin.NewProgramCommand("cp", "-a", directory, directory+".backup"))
		stopFunctions[name] = startForegroundNode(t, homes[name], "store", "--name", name)
	}

	arguments := slices.Concat([]string{"cluster", "add-group", "-o", outputDirectory}, stores[3:])
	testcluster.WaitUntil(t, "the restarted stores answer, so that add-group writes the homes", func() bool {
		return strings.Contains(admin.RunCommand(append(arguments, "--timeout", "1ms")...).Stdout, "The homes")
	})
	for _, name := range names[3:] {
		homes[name] = testcluster.NewAt(t, filepath.Join(outputDirectory, name))
		stopFunctions[name] = startForegroundNode(t, homes[name], "store", "--name", name)
	}
	admin.RequireSuccess(arguments...)
	revoked := issueHome(t, admin, "reader", "bob")
	admin.RequireSuccess("cluster", "revoke", "bob")
	for _, name := range slices.Backward(names) {
		stopFunctions[name]()
	}
	for _, name := range names[:3] {
		directory := homes[name].LoadConfig().GetNodeDirectory(name)
		requireNoError(t, os.RemoveAll(directory))
		stopEmptyStore := startForegroundNode(t, homes[name], "store", "--name", name) // as its unit does on a new disk
		testcluster.WaitUntil(t, "the empty store answers", func() bool {
			connection, err := net.Dial("tcp", strings.TrimPrefix(stores[slices.Index(names, name)], name+"="))
			return err == nil && connection.Close() == nil
		})
		stopEmptyStore()
		requireNoError(t, os.RemoveAll(directory))
		testcluster.RequireOutput(t, admin.NewProgramCommand("cp", "-a", directory+".backup", directory))
		requireNoError(t, os.Rename(issueHome(t, admin, "store", name).LoadConfig().GetIdentityPath(name), homes[name].LoadConfig().GetIdentityPath(name)))
		stopFunctions[name] = startForegroundNode(t, homes[name], "store", "--name", name)
	}
	isAddedGroupRequired := func() bool { return strings.Contains(reader.RunCommand("ls").Stderr, `"group-store4" may hold data`) }
	testcluster.WaitUntil(t, "a listing requires the added group", isAddedGroupRequired)
	if result := revoked.RunCommand("ls"); !strings.Contains(result.Stderr, "is revoked") {
		t.Errorf("result for a revoked reader is %+v", result)
	}

	// Only store1 has the backup, and only its peers have the cached list.
	for _, name := range names[:3] {
		stopFunctions[name]()
		requireNoError(t, os.RemoveAll(homes[name].LoadConfig().GetNodeDirectory(name)))
	}
	restored := homes["store1"].LoadConfig()
	requireNoError(t, os.RemoveAll(restored.CacheDirectory))
	requireNoError(t, os.Rename(restored.GetNodeDirectory("store1")+".backup", restored.GetNodeDirectory("store1")))
	for _, name := range names[:3] {
		stopFunctions[name] = startForegroundNode(t, homes[name], "store", "--name", name)
	}
	testcluster.WaitUntil(t, "a listing requires the added group again", isAddedGroupRequired)

	// A fleet that is set up again on empty disks does not get the added group back at a restart.
	for _, isErased := range []bool{true, false} {
		for _, name := range names[:3] {
			if stopFunctions[name](); isErased {
				requireNoError(t, os.RemoveAll(homes[name].LoadConfig().GetNodeDirectory(name)))
			}
		}
		for _, name := range names[:3] {
			stopFunctions[name] = startForegroundNode(t, homes[name], "store", "--name", name)
		}
		stopAgent()
		stopAgent = startForegroundNode(t, host, "agent")
		testcluster.WaitUntil(t, "a script is recorded", func() bool {
			return host.RunCommand("record", "--required", "--run", "new", "--", "true").ExitStatus == 0
		})
		testcluster.WaitUntil(t, "the new run is listed", func() bool { return strings.Contains(reader.RunCommand("ls").Stdout, "\nnew ") })
	}
	// The same disks and files result if the group has lost all its disks while the added one is down.
	if result := reader.RunCommand("ls"); result.ExitStatus != 0 || !strings.Contains(result.Stderr, `omits group "group-store4"`) {
		t.Errorf("ls gave %+v, expected a warning that names the added group", result)
	}
	if output := reader.RunCommand("doctor").Stdout; !strings.Contains(output, "knew group group-store4") {
		t.Errorf("doctor printed %q, expected a warning that names the added group", output)
	}
}
