package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"reprise/internal/admin/doctor"
	"reprise/internal/capture/admission"
	"reprise/internal/fleet/testcluster"
)

func installIdentity(t *testing.T, issuedHome string, home *testcluster.Cluster) {
	t.Helper()
	testcluster.RequireOutput(t, home.NewProgramCommand("cp", "-r", filepath.Join(issuedHome, "certificates"), home.Home))
}

func TestAuthorityRotatesWithoutARefusedStart(t *testing.T) {
	t.Parallel()
	admin, homes := startNamedStores(t, "alpha", "beta", "gamma")
	homes["early"], homes["late"] = startFleetHost(t, admin, "early"), startFleetHost(t, admin, "late")
	homes["reader"] = issueLimitedReader(t, admin, "reader", "--host", "late")
	issueHome(t, admin, "reader", "revoked")
	admin.RequireSuccess("cluster", "revoke", "revoked")
	var isFinished atomic.Bool
	var startCount atomic.Int64
	var load sync.WaitGroup
	defer load.Wait()
	defer isFinished.Store(true)
	for _, name := range []string{"early", "late"} {
		load.Go(func() {
			for ; !isFinished.Load(); time.Sleep(100 * time.Millisecond) {
				command := homes[name].NewCommand("record", "--required", "--label", "load=1", "--", "true")
				if output, err := command.CombinedOutput(); err != nil {
					t.Errorf("a start on %s was refused: %s", name, output)
				}
				startCount.Add(1)
			}
		})
	}
	issued := t.TempDir()
	admin.RequireSuccess("cluster", "rotate-authority", "-o", issued)
	if entries, _ := os.ReadDir(issued); len(entries) != len(homes) {
		t.Fatalf("issued %v", entries)
	}
	install := func(name string) { installIdentity(t, filepath.Join(issued, name), homes[name]) }
	steps := [][2]string{{"early", "alpha"}, {"alpha", "beta"}, {"beta", "gamma"}, {"gamma", ": agent late;"}}
	for _, step := range steps {
		install(step[0])
		testcluster.WaitUntil(t, "--finish names "+step[1], func() bool {
			return strings.Contains(admin.RunCommand("cluster", "rotate-authority", "--finish").Stderr, step[1])
		})
		recordOnHost(t, homes["late"], step[0])
		admin.RequireSuccess("rm", step[0]) // stores of both authorities verify the signature
	}
	install("late")
	testcluster.WaitUntil(t, "the rotation finishes", func() bool {
		return admin.RunCommand("cluster", "rotate-authority", "--finish").ExitStatus == 0
	})
	recordOnHost(t, homes["late"], "after")
	if result := homes["reader"].RunCommand("replay", "after"); !strings.Contains(result.Stderr, "is revoked") {
		t.Errorf("the former certificate: %+v", result)
	}
	install("reader")
	homes["reader"].RequireSuccess("replay", "after")
	recordOnHost(t, homes["early"], "hidden")
	requireHidden(t, homes["reader"], "hidden")

	isFinished.Store(true)
	load.Wait()
	for _, name := range []string{"early", "late"} {
		requireNoError(t, admission.Flush(t.Context(), homes[name].LoadConfig().Agent.SocketPath, "*"))
	}
	listing := admin.RequireSuccess("ls", "--json", "--label", "load=1")
	if count := strings.Count(listing, `"gap_count":0`); int64(count) != startCount.Load() {
		t.Errorf("%d runs have no gap, expected %d:\n%s", count, startCount.Load(), listing)
	}
}

func TestDoctorWarnsBeforeTheAuthorityExpires(t *testing.T) {
	admin := testcluster.New(t)
	admin.RequireSuccess("cluster", "init", "a=127.0.0.1:1", "b=127.0.0.1:2", "c=127.0.0.1:3")
	findings, _ := doctor.CheckIdentities(admin.LoadConfig(), time.Now().AddDate(10, -4, 0))
	if len(findings) != 1 || !strings.Contains(fmt.Sprint(findings[0]), "rotate-authority") {
		t.Errorf("findings: %+v", findings)
	}
}

func TestRotationKnowsRequestsThatPrecedeTheStoresNewIdentities(t *testing.T) {
	t.Parallel()
	admin, homes := startNamedStores(t, "alpha", "beta", "gamma")
	homes["early"], homes["late"] = issueHome(t, admin, "reader", "early"), issueHome(t, admin, "reader", "late")
	testcluster.WaitUntil(t, "the stores answer", func() bool { return homes["late"].RunCommand("ls").ExitStatus == 0 })
	issued := t.TempDir()
	admin.RequireSuccess("cluster", "rotate-authority", "-o", issued)
	for _, name := range []string{"early", "alpha", "beta", "gamma"} {
		installIdentity(t, filepath.Join(issued, name), homes[name])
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
