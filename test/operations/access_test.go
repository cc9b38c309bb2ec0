package operations

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/capture/admission"
	"reprise/internal/debug/triage"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/doctor"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

func startFleetHost(t *testing.T, admin *testcluster.Cluster, name string) *testcluster.Cluster {
	t.Helper()
	host := issueHome(t, admin, "agent", name)
	path := host.LoadConfig().GetFilePath()
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, bytes.Replace(content, []byte("[agent]"), fmt.Appendf(nil, "[agent]\nhost = %q", name), 1), 0o600))
	startForegroundNode(t, host, "agent")
	testcluster.WaitUntil(t, "the agent admits scripts", func() bool { return getFindings(t, host)["agent"] == doctor.StatusOK })
	return host
}

func recordOnHost(t *testing.T, host *testcluster.Cluster, run string, flags ...string) {
	t.Helper()
	result := host.RunCommand(append(append([]string{"record", "--required", "--run", run}, flags...), "--", "sh", "-c", "echo "+run+"; exit 1")...)
	if result.ExitStatus != 1 {
		t.Fatalf("%+v", result)
	}
	requireNoError(t, admission.Flush(t.Context(), host.LoadConfig().Agent.SocketPath, run))
}

func dialAsUser(t *testing.T, home *testcluster.Cluster) *quorum.Client {
	t.Helper()
	client, err := quorum.DialCluster(home.LoadConfig(), config.ClientName)
	requireNoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestLimitedReaderSeesOnlyItsRuns(t *testing.T) {
	t.Parallel()
	admin, reader := startFleetStores(t), testcluster.New(t)
	edge, core := startFleetHost(t, admin, "edge-1"), startFleetHost(t, admin, "core-1")
	admin.RequireSuccess("cluster", "issue", "reader", "access-team", "--host", "edge-*", "--label", "team=access", "-o", reader.Home)
	recordOnHost(t, edge, "own", "--label", "team=access")
	recordOnHost(t, edge, "joined", "--label", "team=access")
	recordOnHost(t, edge, "hidden-label", "--label", "team=core")
	recordOnHost(t, core, "hidden-host", "--label", "team=access")
	reader.RequireSuccess("replay", "joined")
	recordOnHost(t, core, "joined", "--label", "team=access", "--name", "hidden-script")
	admin.RequireSuccess("seal", "hidden-combination", "--runs", "*")

	for _, arguments := range []string{
		"ls", "ls --failed --since 1h", "failures", "replay own", "why own", "grep own", "grep n-", "pin own",
		"races --since 1h",
		"export own -o " + filepath.Join(t.TempDir(), "own"),
	} {
		result := reader.RunCommand(strings.Fields(arguments)...)
		if output := result.Stdout + result.Stderr; result.ExitStatus > 1 || strings.Contains(output, "hidden-") || strings.Contains(output, "joined") {
			t.Errorf("%s: %+v", arguments, result)
		}
	}
	if listing := reader.RequireSuccess("ls"); !strings.Contains(listing, "own") {
		t.Errorf("listing:\n%s", listing)
	}
	for _, run := range []string{"joined", "hidden-label", "hidden-host", "hidden-combination"} {
		if result := reader.RunCommand("logs", run); result.ExitStatus != 4 || !strings.Contains(result.Stderr, "limited to host=edge-*") {
			t.Errorf("logs %s: %+v", run, result)
		}
	}
	requireObjectsHidden(t, dialAsUser(t, admin), dialAsUser(t, reader), "hidden-host")
}

// requireObjectsHidden checks that the stores, not the commands, refuse a reader who knows the names and hashes.
func requireObjectsHidden(t *testing.T, admin, reader *quorum.Client, runName string) {
	t.Helper()
	run, err := admin.GetRun(t.Context(), runName)
	requireNoError(t, err)
	manifestCount := 0
	for _, listed := range run.ListObjects() {
		switch id, isManifest := strings.CutSuffix(listed.GetLabel(), "/manifest"); {
		case listed.Kind == object.KindStream:
			err = reader.ReadStream(t.Context(), listed.GetRange(), func(quorum.Segment, quorum.Position) error { return nil })
		case listed.Kind == object.KindRecord:
			_, err = reader.GetRecord(t.Context(), runName, listed.Name)
		case isManifest:
			manifestCount++
			hash, _ := object.ParseHash(id)
			for _, label := range []string{"/manifest/", "/pack/"} { // a link in a visible run must not help
				_, _ = reader.LinkStoredBlobs(t.Context(), "own", id+label, []object.Hash{hash})
			}
			err = reader.ReadBlob(t.Context(), hash, io.Discard)
		default:
			continue
		}
		if err == nil {
			t.Errorf("the reader has read %s", listed.Key)
		}
	}
	if err := reader.PutRecord(t.Context(), runName, "mark/failed/x", nil); !errors.Is(err, quorum.ErrDenied) || manifestCount == 0 {
		t.Errorf("a mark failed with %v, and the run has %d manifests", err, manifestCount)
	}
}

func TestStoresLogReadsAndRemovals(t *testing.T) {
	t.Parallel()
	home := testcluster.Start(t)
	home.RequireSuccess("record", "--required", "--run", "audited", "--", "true")
	home.RequireSuccess("logs", "audited")
	home.RequireSuccess("rm", "audited")
	var logs []byte
	paths, _ := filepath.Glob(filepath.Join(home.Home, "*", "store*.log"))
	for _, path := range paths {
		content, _ := os.ReadFile(path)
		logs = append(logs, content...)
	}
	for _, action := range []string{"read", "remove"} {
		if !bytes.Contains(logs, []byte(`"action":"`+action+`","run":"audited","caller":"client"`)) {
			t.Errorf("%d logs have no %s", len(paths), action)
		}
	}
}

func TestAuthorityRotatesWithoutARefusedStart(t *testing.T) {
	t.Parallel()
	admin, homes := startSeparateStores(t, "alpha", "beta", "gamma")
	homes["early"], homes["late"] = startFleetHost(t, admin, "early"), startFleetHost(t, admin, "late")
	homes["reader"] = issueHome(t, admin, "reader", "reader")
	issueHome(t, admin, "reader", "revoked")
	admin.RequireSuccess("cluster", "revoke", "revoked")
	var isFinished atomic.Bool
	var load sync.WaitGroup
	defer load.Wait()
	defer isFinished.Store(true)
	for _, name := range []string{"early", "late"} {
		load.Go(func() {
			for ; !isFinished.Load(); time.Sleep(20 * time.Millisecond) {
				if output, err := homes[name].NewCommand("record", "--required", "--", "true").CombinedOutput(); err != nil {
					t.Errorf("a start on %s was refused: %s", name, output)
				}
			}
		})
	}
	issued := t.TempDir()
	admin.RequireSuccess("cluster", "rotate-authority", "-o", issued)
	if entries, _ := os.ReadDir(issued); len(entries) != len(homes) {
		t.Fatalf("issued %v", entries)
	}
	install := func(name string) {
		testcluster.RequireOutput(t, admin.NewProgramCommand("cp", "-r", filepath.Join(issued, name, "certificates"), homes[name].Home))
	}
	for _, step := range [][2]string{{"early", "alpha"}, {"alpha", "beta"}, {"beta", "gamma"}, {"gamma", ": agent late;"}} {
		install(step[0])
		testcluster.WaitUntil(t, "--finish names "+step[1], func() bool {
			return strings.Contains(admin.RunCommand("cluster", "rotate-authority", "--finish").Stderr, step[1])
		})
		recordOnHost(t, homes["late"], step[0])
		admin.RequireSuccess("rm", step[0]) // stores of both authorities verify the signature
	}
	install("late")
	testcluster.WaitUntil(t, "the rotation finishes", func() bool { return admin.RunCommand("cluster", "rotate-authority", "--finish").ExitStatus == 0 })
	recordOnHost(t, homes["late"], "after")
	if result := homes["reader"].RunCommand("replay", "after"); result.ExitStatus != 4 {
		t.Errorf("the former certificate: %+v", result)
	}
	install("reader")
	homes["reader"].RequireSuccess("replay", "after")
}

func TestDoctorWarnsBeforeTheAuthorityExpires(t *testing.T) {
	admin := testcluster.New(t)
	admin.RequireSuccess("cluster", "init", "a=127.0.0.1:1", "b=127.0.0.1:2", "c=127.0.0.1:3")
	findings, _ := doctor.CheckIdentities(admin.LoadConfig(), time.Now().AddDate(10, -4, 0))
	if len(findings) != 1 || !strings.Contains(fmt.Sprint(findings[0]), "rotate-authority") {
		t.Errorf("findings: %+v", findings)
	}
}

// startSeparateStores returns the administrator's home, and that of each store by name.
func startSeparateStores(t *testing.T, names ...string) (admin *testcluster.Cluster, homes map[string]*testcluster.Cluster) {
	admin, homes = testcluster.New(t), map[string]*testcluster.Cluster{}
	arguments := []string{"cluster", "init"}
	for index, name := range names {
		arguments = append(arguments, fmt.Sprintf("%s=%s:%d", name, config.GetLocalAddress(admin.Home), 17400+index))
	}
	admin.RequireSuccess(arguments...)
	admin.AppendConfig(testcluster.LongAdmissionTimeout)
	for _, name := range names {
		homes[name] = issueHome(t, admin, "store", name)
		startForegroundNode(t, homes[name], "store", "--name", name)
	}
	return admin, homes
}

func TestRotationKnowsRequestsThatPrecedeTheStoresNewIdentities(t *testing.T) {
	t.Parallel()
	admin, homes := startSeparateStores(t, "alpha", "beta", "gamma")
	homes["early"], homes["late"] = issueHome(t, admin, "reader", "early"), issueHome(t, admin, "reader", "late")
	testcluster.WaitUntil(t, "the stores answer", func() bool { return homes["late"].RunCommand("ls").ExitStatus == 0 })
	issued := t.TempDir()
	admin.RequireSuccess("cluster", "rotate-authority", "-o", issued)
	for _, name := range []string{"early", "alpha", "beta", "gamma"} {
		testcluster.RequireOutput(t, admin.NewProgramCommand("cp", "-r", filepath.Join(issued, name, "certificates"), homes[name].Home))
		if name == "early" {
			homes[name].RequireSuccess("ls")
		}
	}
	var message string
	testcluster.WaitUntil(t, "the stores use their new identities", func() bool {
		message = admin.RunCommand("cluster", "rotate-authority", "--finish").Stderr
		return !strings.Contains(message, "store ")
	})
	if !strings.Contains(message, ": reader late;") {
		t.Errorf("--finish printed %q, expected it to name only the reader late", message)
	}
}

func TestFailureRateCountsEachStartOnceWithTwoGroups(t *testing.T) {
	t.Parallel()
	admin, _ := startSeparateStores(t, "a", "b", "c", "d", "e", "f")
	host := startFleetHost(t, admin, "edge")
	const startCount = 8
	for index := range startCount { // a named run has its stream in one group, and a witness in the other
		host.RunCommand("record", "--required", "--run", fmt.Sprint("run", index), "--name", "job", "--", "sh", "-c", fmt.Sprint("exit ", index%2))
	}
	var groups []triage.Group
	testcluster.WaitUntil(t, "the rate is known", func() bool {
		groups = testcluster.DecodeJSONLines[triage.Group](t, admin.RequireSuccess("failures", "--json"))
		return len(groups) == 1 && groups[0].Count == startCount/2 && groups[0].Rate != nil
	})
	if groups[0].StartCount != startCount || groups[0].FormatRate() != "50%" {
		t.Errorf("%d starts and the rate %s, expected %d and 50%%", groups[0].StartCount, groups[0].FormatRate(), startCount)
	}
}
