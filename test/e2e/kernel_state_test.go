package e2e

import (
	"fmt"
	"regexp"
	"testing"

	"reprise/internal/analysis/causal"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/recording"
)

func TestNetworkToolsAreOrderedThroughTheKernel(t *testing.T) {
	t.Parallel()
	const script = `PATH=$PATH:/usr/sbin
record() { name=$1; shift; "$0" record --required --run change --name "$name" -- "$@"; }
record link ip link set lo up
record state cat /proc/net/dev
record lister ip route show
record winner ip route add 203.0.113.0/24 dev lo
record loser ip route add 203.0.113.0/24 dev lo || true
record reader cat /proc/net/route`
	cluster := testcluster.Start(t)
	testcluster.RequireOutput(t, cluster.NewProgramCommand("unshare", "--map-root-user", "--net", "sh", "-ec", script, cluster.Binary))
	edges := cluster.RunCommand("edges", "change", "--inferred").Stdout
	for _, pair := range [][2]string{{"link", "state"}, {"lister", "winner"}, {"winner", "loser"}, {"winner", "reader"}} {
		if !regexp.MustCompile(fmt.Sprintf(`(?m)^%s:\d+ +%s:\d+ .* likely +kernel `, pair[0], pair[1])).MatchString(edges) {
			t.Errorf("no edge leads from %s to %s:\n%s", pair[0], pair[1], edges)
		}
	}
	race := regexp.MustCompile(`winner:\d+ .*changes routes .*\n.* loser:\d+ .*fails to change routes .*EEXIST`)
	for _, arguments := range [][]string{{"races", "change"}, {"history", "change", "--key", "routes*"}} {
		if output := cluster.RunCommand(arguments...).Stdout; !race.MatchString(output) {
			t.Errorf("%s lacks the race of winner and loser:\n%s", arguments[0], output)
		}
	}
}

// Only that sample can show that the machine was paused during the script's last second.
func TestEndOfAScriptIsFollowedByAClockSample(t *testing.T) {
	t.Parallel()
	cluster, path := testcluster.Start(t), t.TempDir()+"/job.reprise"
	cluster.RequireSuccess("record", "--required", "--run", "job", "--", "/bin/true")
	cluster.RequireSuccess("export", "job", "-o", path)
	opened, err := recording.NewCatalog(recording.Options{CacheDirectory: t.TempDir()}).OpenRecording(t.Context(), path)
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	index, err := causal.Open(t.Context(), opened, causal.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer index.Close()
	samples, endTime := opened.ListClockSamples(opened.ListProcesses()[0].Script.BootID), index.GetSpan(0).LastTime
	if samples[len(samples)-1].Monotonic < endTime {
		t.Errorf("the script ends at %d, after its last clock sample: %+v", endTime, samples)
	}
}

// The check has no number, and the access that follows it has no Exit.
func TestCheckBeforeTheExitOfAProcessWaitsForItsCause(t *testing.T) {
	t.Parallel()
	const script = `cd "$1"
"$0" record --required --run job --name writer -- python3 -c 'sum(range(20_000_000)); print("cause")' >log
"$0" record --required --run job --name checker -- sh -c 'python3 -c "import os; os.stat(\"log\"); os._exit(0)"; echo effect'`
	cluster := testcluster.Start(t)
	testcluster.RequireOutput(t, cluster.NewProgramCommand("sh", "-ec", script, cluster.Binary, t.TempDir()))
	if output := cluster.RunCommand("replay", "job").Stdout; !regexp.MustCompile(`(?s)cause.*effect`).MatchString(output) {
		t.Errorf("the replay printed %q, expected the cause before the effect", output)
	}
}
