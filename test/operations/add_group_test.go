package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"reprise/internal/admin/doctor"
	"reprise/internal/capture/admission"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/storage/quorum"
)

// No node is restarted, and only the administrator's file changes.
func TestAddGroupInMidRun(t *testing.T) {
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
	host, reader, revoked := issueHome(t, admin, "agent", "edge-1"), issueHome(t, admin, "reader", "alice"), issueHome(t, admin, "reader", "bob")
	startForegroundNode(t, host, "agent")
	testcluster.WaitUntil(t, "the host can record", func() bool { return host.RunCommand("doctor").ExitStatus == 0 })
	admin.RequireSuccess("cluster", "revoke", "bob")

	stopPath := filepath.Join(t.TempDir(), "stop")
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	requireNoError(t, err)
	defer output.Close()
	script := host.NewCommand("record", "--required", "--run", "long", "--", "perl", "-e", counterScript, stopPath)
	script.Stdout = output
	requireNoError(t, script.Start())
	waitForProgress(t, map[string]*os.File{"counter": output})

	arguments := slices.Concat([]string{"cluster", "add-group", "-o", homes}, stores[3:])
	if result := admin.RunCommand(append(arguments, "--timeout", "1ms")...); result.ExitStatus != 4 || !strings.Contains(result.Stderr, "repeat the command") {
		t.Fatalf("result without the stores is %+v", result)
	}
	if result := admin.RunCommand("cluster", "add-group", "-o", homes, stores[3], stores[4], "store6=127.0.0.1:1"); !strings.Contains(result.Stderr, "delete that home") {
		t.Fatalf("result with another address is %+v", result)
	}
	admin.RequireSuccess("ls")
	var commands sync.WaitGroup
	for range 2 {
		commands.Go(func() {
			if result := admin.RunCommand(arguments...); result.ExitStatus != 0 {
				t.Errorf("result is %+v", result)
			}
		})
	}
	for _, name := range []string{"store4", "store5", "store6"} {
		startForegroundNode(t, testcluster.NewAt(t, filepath.Join(homes, name)), "store", "--name", name)
	}
	commands.Wait()
	admin.RequireSuccess(arguments...)
	if groups := admin.LoadConfig().Groups; len(groups) != 2 {
		t.Fatalf("the administrator's file has the groups %v, expected 2", groups)
	}
	for _, other := range []string{stores[0], "store7=127.0.0.1:1"} {
		if result := admin.RunCommand("cluster", "add-group", "-o", homes, other, stores[3], "store8=127.0.0.1:2"); result.ExitStatus != 2 {
			t.Errorf("result for a store of another group is %+v", result)
		}
	}

	// The stores write summaries to the new group too, so only an object of the agent shows that it has learned of it.
	var runs []string
	testcluster.WaitUntil(t, "the agent writes to the new group", func() bool {
		runs = append(runs, fmt.Sprint("short", len(runs)))
		host.RequireSuccess("record", "--required", "--run", runs[len(runs)-1], "--", "true")
		return hasObjectOfAgent(t, filepath.Join(homes, "store4"), "edge-1 ")
	})
	requireNoError(t, os.WriteFile(stopPath, nil, 0o600))
	requireNoError(t, script.Wait())
	for _, run := range append(runs, "long") {
		requireNoError(t, admission.Flush(t.Context(), host.LoadConfig().Agent.SocketPath, run))
		if summary := sealRun(t, reader, run); summary.ProcessCount != 1 || summary.GapCount != 0 {
			t.Errorf("run %s is %+v, expected one process and no gap", run, summary)
		}
		reader.RequireSuccess("replay", run)
	}
	if statuses := getFindings(t, reader); !strings.HasPrefix(statuses["groups"], doctor.StatusWarning) || statuses["quorum"] != "ok ok" {
		t.Errorf("findings are %v, expected a stale file and two groups", statuses)
	}

	identity, err := pki.LoadIdentity(revoked.LoadConfig().GetIdentityPath(config.ClientName))
	requireNoError(t, err)
	client, err := quorum.NewClient(quorum.Config{Identity: identity, Groups: quorum.ConvertGroups(admin.LoadConfig().Groups[1:])})
	requireNoError(t, err)
	defer client.Close()
	testcluster.WaitUntil(t, "the new group refuses the revoked reader", func() bool {
		_, err := client.GetStatus(t.Context(), "store4")
		return errors.Is(err, quorum.ErrDenied)
	})
}

func TestAddGroupRefusesAShorterRetention(t *testing.T) {
	t.Parallel()
	admin := testcluster.New(t)
	var stores []string
	for index := range 2 * config.GroupSize {
		stores = append(stores, fmt.Sprintf("store%d=%s:%d", index+1, config.GetLocalAddress(admin.Home), 17400+index))
	}
	admin.RequireSuccess(append([]string{"cluster", "init"}, stores[:3]...)...)
	for _, name := range []string{"store1", "store2", "store3"} {
		home := issueHome(t, admin, "store", name)
		home.AppendConfig("[store]\nretention = \"30d\"\n")
		startForegroundNode(t, home, "store", "--name", name)
	}
	testcluster.WaitUntil(t, "the stores answer", func() bool { return getFindings(t, admin)["quorum"] == doctor.StatusOK })
	result := admin.RunCommand(append([]string{"cluster", "add-group", "-o", t.TempDir(), "--timeout", "10s"}, stores[3:]...)...)
	if result.ExitStatus == 0 || !strings.Contains(result.Stderr, "would delete runs early") {
		t.Errorf("result is %+v, expected a refusal", result)
	}

	var tables strings.Builder
	for index, group := range [][]string{stores[:3], stores[3:]} {
		fmt.Fprintf(&tables, "[[groups]]\nname = \"group%d\"\n", index+1)
		for _, store := range group {
			name, address, _ := strings.Cut(store, "=")
			fmt.Fprintf(&tables, "[[groups.stores]]\nname = %q\naddress = %q\n", name, address)
		}
	}
	admin.AppendConfig(tables.String())
	log, err := os.Create(filepath.Join(t.TempDir(), "log"))
	requireNoError(t, err)
	defer log.Close()
	for _, name := range []string{"store4", "store5", "store6"} {
		command := issueHome(t, admin, "store", name).NewCommand("store", "--name", name)
		command.Stderr = log
		requireNoError(t, command.Start())
		t.Cleanup(func() { _, _ = command.Process.Kill(), command.Wait() })
	}
	testcluster.WaitUntil(t, "a group that was added by hand refuses to join", func() bool {
		content, _ := os.ReadFile(log.Name())
		return strings.Contains(string(content), "would delete runs early")
	})
}

// hasObjectOfAgent reports whether a store's home has an object whose header contains ownerPrefix.
func hasObjectOfAgent(t *testing.T, home, ownerPrefix string) bool {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(home, "data", "*", "objects-*", "*"))
	requireNoError(t, err)
	return slices.ContainsFunc(paths, func(path string) bool {
		content, _ := os.ReadFile(path) // it may have been deleted
		return strings.Contains(string(content), ownerPrefix)
	})
}
