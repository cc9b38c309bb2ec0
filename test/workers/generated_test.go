package workers

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/recording"
	"reprise/testbed/driver"
)

const (
	fleetScriptCount, fleetStepCount = 6, 40
	fleetPeriodMargin                = 800 * time.Millisecond
	// namespaceVariable is set for the copy of the test that runs on the first emulated host.
	namespaceVariable = "REPRISE_TEST_IN_NAMESPACE"
	firstHostAddress  = "10.89.0.1"
	// secondHostScript takes the binary and the PID of a process of the first host.
	secondHostScript = `cat /proc/sys/kernel/random/uuid >boot_id; mount --bind boot_id /proc/sys/kernel/random/boot_id; hostname second
ip link add eth1 type veth peer name eth0 netns $1
ip address add 10.89.0.2/24 dev eth1; ip link set eth1 up; ip link set lo up
read -r line; exec "$0" agent`
)

var (
	firstFleetSeed = flag.Int("fleet-first-seed", 0, "first seed of TestGeneratedFleetReplaysInItsOrder")
	fleetSeedCount = flag.Int("fleet-seeds", 2, "number of generated runs of TestGeneratedFleetReplaysInItsOrder")
)

// secondHost has its own network, boot ID and agent.
type secondHost struct {
	client driver.Client
	pid    int
}

func (h secondHost) newRecordCommand(run, name string, script driver.Command) driver.Command {
	command := h.client.NewRecordCommand(run, name, script)
	command.Arguments = append([]string{"nsenter", fmt.Sprint("--target=", h.pid), "--net", "--mount", "--uts", "env", "--chdir=" + script.Directory}, command.Arguments...)
	return command
}

func (f *fleet) startSecondHost() secondHost {
	home := f.t.TempDir()
	agent := exec.Command("unshare", "--net", "--mount", "--uts", "sh", "-ec", secondHostScript, f.Binary, fmt.Sprint(os.Getpid()))
	agent.Dir, agent.Env = home, append(os.Environ(), config.HomeVariable+"="+home)
	input, err := agent.StdinPipe()
	requireNoError(f.t, err)
	requireNoError(f.t, agent.Start())
	f.t.Cleanup(func() { _, _ = agent.Process.Signal(os.Interrupt), agent.Wait() })
	testcluster.WaitUntil(f.t, "the hosts are linked", func() bool {
		return exec.Command("sh", "-c", "ip link set eth0 up && ip address add "+firstHostAddress+"/24 dev eth0").Run() == nil
	})
	requireNoError(f.t, os.WriteFile(filepath.Join(home, config.FileName), []byte(f.startStoreProxies(firstHostAddress)), 0o644))
	_, err = fmt.Fprintln(input)
	requireNoError(f.t, err)
	host := secondHost{driver.Client{Binary: f.Binary, Home: home}, agent.Process.Pid}
	testcluster.WaitUntil(f.t, "the second agent records", func() bool {
		_, err := host.newRecordCommand("probe", "probe", driver.Command{Arguments: []string{"/bin/true"}, Directory: "/"}).RunSuccessfully(f.t.Context())
		return err == nil
	})
	return host
}

// recordGeneratedRun returns the script that printed each step.
func (f *fleet) recordGeneratedRun(t *testing.T, host secondHost, run string, seed int) (owners [fleetStepCount]string) {
	var scripts sync.WaitGroup
	root, directory := testcluster.GetRepositoryRoot(t), t.TempDir()
	for index := range fleetScriptCount {
		scripts.Go(func() {
			name, newCommand := fmt.Sprint("p", index), f.client.NewRecordCommand
			if index%2 == 1 {
				newCommand = host.newRecordCommand
			}
			result, err := newCommand(run, name, driver.Command{
				Arguments: append([]string{"/usr/bin/python3", root + "/test/workers/testdata/generated_fleet.py"}, strings.Fields(fmt.Sprint(seed, index, fleetScriptCount, fleetStepCount))...),
				Directory: directory, Environment: []string{"PYTHONPATH=" + root + "/test/e2e/testdata"},
			}).RunSuccessfully(t.Context())
			if err != nil || strings.Contains(result.Stderr, "Traceback") {
				t.Errorf("script %s failed with the error %v: %s", name, err, result.Stderr)
			}
			for step := range fleetStepCount {
				if slices.Contains(strings.Fields(result.Stdout), fmt.Sprint(step)) {
					owners[step] = name
				}
			}
		})
	}
	scripts.Wait()
	time.Sleep(2 * fleetPeriodMargin)                                         // the end of a run is not divided, and on a fast machine would hold all steps
	f.RequireSuccess("record", "--required", "--run", run, "--", "/bin/true") // its clock sample gives the run a duration
	return owners
}

// installPeriodIndex replaces the cached index of run by one with periods of a fraction of a second.
func (f *fleet) installPeriodIndex(t *testing.T, run string) {
	directory := t.TempDir()
	f.RequireSuccess("export", run, "-o", directory+"/run.reprise")
	opened, err := recording.NewCatalog(recording.Options{CacheDirectory: t.TempDir()}).OpenRecording(t.Context(), directory+"/run.reprise")
	requireNoError(t, err)
	defer opened.Close()
	options := causal.Options{CacheDirectory: directory, Runs: opened.Runs,
		Periods: causal.PeriodOptions{Step: 100 * time.Millisecond, Margin: fleetPeriodMargin, MinEventCount: 1, MinRunEventCount: 1}}
	index, err := causal.Open(t.Context(), opened, options)
	requireNoError(t, err)
	defer index.Close()
	if periodCount := len(index.ListPeriods()); periodCount < 3 {
		t.Fatalf("the index has %d periods, expected at least 3", periodCount)
	}
	cachedPath := strings.TrimSpace(testcluster.RequireOutput(t, exec.Command("find", f.LoadConfig().CacheDirectory, "-name", options.GetFileName())))
	requireNoError(t, os.Rename(filepath.Join(directory, options.GetFileName()), cachedPath))
}

func (f *fleet) requireStepOrder(t *testing.T, run string, owners [fleetStepCount]string) {
	for _, selection := range [][]string{nil, {"-p", "p0", "-p", "p3", "-p", "p4"}} {
		var expected strings.Builder
		for step, owner := range owners {
			if selection == nil || slices.Contains(selection, owner) {
				fmt.Fprintf(&expected, "[%s] %d\n", owner, step)
			}
		}
		for _, flags := range [][]string{{"--run-ahead=false"}, {"--run-ahead"}, f.addWorkerFlags("--run-ahead=false"), f.addWorkerFlags("--run-ahead")} {
			arguments := slices.Concat([]string{"replay", run}, selection, flags)
			if result := f.RunCommand(arguments...); result.ExitStatus != 0 || result.Stdout != expected.String() {
				t.Fatalf("%q printed %q with status %d, expected ascending steps:\n%s", arguments, result.Stdout, result.ExitStatus, result.Stderr)
			}
		}
	}
}

// The scripts witness their own order, so a missing edge shows.
func TestGeneratedFleetReplaysInItsOrder(t *testing.T) {
	if os.Getenv(namespaceVariable) == "" {
		t.Parallel()
		command := exec.Command("unshare", "--map-root-user", "--net", "sh", "-ec", `PATH=$PATH:/usr/sbin; ip link set lo up; exec "$@"`, "sh",
			os.Args[0], "-test.run=^"+t.Name()+"$", fmt.Sprint("-fleet-first-seed=", *firstFleetSeed), fmt.Sprint("-fleet-seeds=", *fleetSeedCount))
		command.Env = append(os.Environ(), namespaceVariable+"=1", "REPRISE_TEST_BINARY="+testcluster.GetBinary(t))
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, output)
		}
		return
	}
	f := startFixture(t).startFleet(t)
	host := f.startSecondHost()
	for seed := *firstFleetSeed; seed < *firstFleetSeed+*fleetSeedCount; seed++ {
		run := fmt.Sprint("fleet", seed)
		owners := f.recordGeneratedRun(t, host, run, seed)
		t.Run(run, func(t *testing.T) { f.requireStepOrder(t, run, owners) })
		t.Run(run+"-periods", func(t *testing.T) {
			f.installPeriodIndex(t, run)
			f.requireStepOrder(t, run, owners)
		})
	}
}
