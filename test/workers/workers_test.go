package workers

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/pki"
	"reprise/internal/fleet/testcluster"
	"reprise/testbed/driver"
)

func TestWorkersReproduceAndHonorEveryEdge(t *testing.T) {
	f := startFixture(t).recordLoad(t).startFleet(t)
	for _, flags := range [][]string{nil, {"--run-ahead"}} {
		replay, trace := f.replayLoad(flags...)
		f.requireSameResult(replay, trace, loadScriptCount)
		replay, trace = f.replayLoad(append(flags, "-p", "load-000[0-2]")...)
		if verdict := f.requireSameResult(replay, trace, 3); verdict.IndirectCount == 0 {
			t.Error("no path led through a stand-in")
		}
		replay, _ = f.replayLoad(append(flags, "--until", "load-0003/1:2000")...)
		isStopped := func(process driver.Process) bool { return process.Name == "load-0003/1" && process.AccessCount == 2000 }
		if replay.ExitStatus != driver.ExitReproduced || !slices.ContainsFunc(replay.Report.Processes, isStopped) {
			t.Errorf("--until gave %+v; %s", replay.Report, replay.Describe())
		}
	}
}

func TestGapOnOneWorkerEndsTheWaitOfAnother(t *testing.T) {
	f := startFixture(t).startFleet(t)
	directory := t.TempDir()
	writer := `import os, sys; os.sendfile(1, os.open("/proc/version", os.O_RDONLY), 0, 4); open(sys.argv[1], "w").write("token-4711")`
	f.RequireSuccess("record", "--required", "--run", "gap", "--name", "writer", "--", "/usr/bin/python3", "-c", writer, directory+"/file")
	f.RequireSuccess("record", "--required", "--run", "gap", "--name", "reader", "--", "perl", "-ne", "print", directory+"/file")
	local, remote := f.RunCommand("replay", "gap", "--json"), f.RunCommand(f.addWorkerFlags("replay", "gap", "--json", "--run-ahead=false")...)
	if local.ExitStatus != driver.ExitGap || !strings.Contains(local.Stdout, `"reader","exit_status":null`) || remote != local {
		t.Errorf("the workers gave %+v, and a local replay %+v; expected the same gap", remote, local)
	}
	if ahead := f.RunCommand(f.addWorkerFlags("replay", "gap", "--json", "--run-ahead")...); ahead != local {
		t.Errorf("with --run-ahead the workers gave %+v, and a local replay %+v", ahead, local)
	}
}

// RDTSC is not recorded, so the script prints another value when it is replayed.
func TestDivergenceOnWorkerIsReported(t *testing.T) {
	f := startFixture(t).startFleet(t)
	binary := filepath.Join(t.TempDir(), "timestamp")
	compile := f.NewProgramCommand("gcc", "-xc", "-o", binary, "-")
	// The program prints the address of the shim's entry point, which differs during replay.
	compile.Stdin = strings.NewReader(`#include <stdio.h>
int main(void) { printf("%lx\n", *(const long __seg_gs *)128); }`)
	testcluster.RequireOutput(t, compile)
	f.RequireSuccess("record", "--required", "--run", "diverging", "--name", "other", "--", "/bin/true")
	f.RequireSuccess("record", "--required", "--run", "diverging", "--name", "timestamp", "--", binary)
	replay, err := f.client.Replay(t.Context(), "diverging", t.TempDir(), f.addWorkerFlags()...)
	if err != nil || replay.ExitStatus != driver.ExitDiverged || replay.Report.Divergence.Process != "timestamp" {
		t.Errorf("expected a divergence of timestamp, got %v and %s", err, replay.Describe())
	}
}

func TestOnlyValidReadersStartReplays(t *testing.T) {
	f := startFixture(t).startFleet(t)
	f.RequireSuccess("record", "--required", "--run", "secret", "--", "/bin/echo", "password")
	exportPath := filepath.Join(t.TempDir(), "secret.reprise")
	f.RequireSuccess("export", "secret", "-o", exportPath)
	configuration := f.LoadConfig()
	authority, err := pki.LoadAuthority(configuration.GetAuthorityDirectory())
	requireNoError(t, err)
	for _, name := range []string{"reader", "agent", "worker", "revoked"} {
		_, err := authority.Issue("test-"+name, pki.Role(strings.Replace(name, "revoked", "reader", 1)), filepath.Join(f.Home, name+".pem"))
		requireNoError(t, err)
	}
	f.RequireSuccess("cluster", "revoke", "test-revoked")
	// The export file lets the command reach the worker without the stores' permission.
	for name, expected := range map[string]string{"reader": "", "agent": "may not start", "worker": "may not start", "revoked": "is revoked"} {
		requireNoError(t, os.Rename(filepath.Join(f.Home, name+".pem"), configuration.GetIdentityPath(config.ClientName)))
		result := f.RunCommand(f.addWorkerFlags("replay", exportPath)...)
		if isAllowed := expected == ""; (result.Stdout == "password\n") != isAllowed || !strings.Contains(result.Stderr, expected) {
			t.Errorf("%s: got %+v, expected the error %q", name, result, expected)
		}
	}
}

func TestRevokedWorkerIsRefused(t *testing.T) {
	f := startFixture(t).startFleet(t)
	f.RequireSuccess("record", "--required", "--run", "secret", "--", "/bin/echo", "password")
	f.RequireSuccess(f.addWorkerFlags("replay", "secret")...)
	f.RequireSuccess("cluster", "revoke", config.WorkerName)
	if result := f.RunCommand(f.addWorkerFlags("replay", "secret")...); result.ExitStatus != driver.ExitFailure || !strings.Contains(result.Stderr, "revoked") {
		t.Errorf("expected an error about the revocation, got %+v", result)
	}
}

func TestUnneededWorkersAreLeftOut(t *testing.T) {
	f := startFixture(t).startFleet(t)
	f.RequireSuccess("record", "--required", "--run", "single", "--", "/bin/echo", "output")
	result := f.RunCommand("replay", "single", "--workers", strings.Join(f.addresses, ","))
	if result.ExitStatus != driver.ExitReproduced || result.Stdout != "output\n" || !strings.Contains(result.Stderr, "using 1 of 3 workers") {
		t.Errorf("expected the output and a notice, got %+v", result)
	}
}

// Any host that records chooses the names of runs, and workers open a recording by its ID.
func TestRunNamedLikeRecordingIsNotReplayedInstead(t *testing.T) {
	f := startFixture(t).startFleet(t)
	f.RequireSuccess("record", "--required", "--run", "genuine", "--", "/bin/echo", "genuine")
	genuine, err := f.client.Seal(t.Context(), "genuine")
	requireNoError(t, err)
	f.RequireSuccess("record", "--required", "--run", genuine.ID, "--", "/bin/echo", "other")
	if result := f.RunCommand(f.addWorkerFlags("replay", "genuine")...); result.Stdout != "genuine\n" {
		t.Errorf("expected the output of the run genuine, got %+v", result)
	}
}
