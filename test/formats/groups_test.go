package formats

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
)

const (
	groupCount     = 2
	noLostGroup    = -1
	firstStorePort = 17400
)

// startGroups starts the stores of groups.tar.gz, and returns the administrator's home. Those of lostGroupIndex start
// with empty disks.
func startGroups(t *testing.T, directory string, lostGroupIndex int) *testcluster.Cluster {
	admin := testcluster.New(t)
	var names, stores []string
	for index := range groupCount * config.GroupSize {
		names = append(names, fmt.Sprint("store", index+1))
		address := fmt.Sprintf("%s:%d", config.GetLocalAddress(admin.Home), firstStorePort+index)
		stores = append(stores, names[index]+"="+address)
	}
	admin.RequireSuccess(append([]string{"cluster", "init"}, stores...)...)
	admin.AppendConfig(testcluster.LongAdmissionTimeout)
	for index, name := range names {
		home := testcluster.IssueHome(t, admin, "store", name)
		if index/config.GroupSize != lostGroupIndex {
			dataDirectory := home.LoadConfig().DataDirectory
			if err := os.MkdirAll(dataDirectory, 0o700); err != nil {
				t.Fatal(err)
			}
			testcluster.RequireOutput(t, home.NewProgramCommand("tar", "--extract", "--no-same-owner",
				"--file", filepath.Join(directory, "groups.tar.gz"), "--directory", dataDirectory, name))
		}
		testcluster.StartForegroundNode(t, home, "store", "--name", name)
	}
	testcluster.WaitUntil(t, "both groups answer", func() bool {
		result := admin.RunCommand("ls")
		return result.ExitStatus == 0 && result.Stderr == ""
	})
	return admin
}

func TestTwoGroupsOutlastAnUpgrade(t *testing.T) {
	testEachFixture(t, "groups.tar.gz", func(t *testing.T, directory string) {
		admin := startGroups(t, directory, noLostGroup)
		expected := testcluster.DecodeJSONLines[runRow](t, readFixture(t, directory, "groups.json"))
		actual := testcluster.DecodeJSONLines[runRow](t, admin.RequireSuccess("ls", "--json"))
		if !slices.Equal(actual, expected) {
			t.Fatalf("the runs are %v, expected %v", actual, expected)
		}
		for _, row := range expected {
			admin.RequireSuccess("replay", row.Run, "--strict")
		}
		// The run has checkpoints, which a later release must restore or pass over.
		replayed := admin.RequireSuccess("replay", "failed", "--from", "failure")
		if recorded := readFixture(t, directory, "failed.stdout"); replayed != recorded {
			t.Errorf("replay --from printed %q, expected %q", replayed, recorded)
		}
	})
}

// A run that was in the lost group shows its pin, its mark and the gap of its witness once its name is used again.
func TestWitnessesAndPinsOutlastAnUpgradeAndALostGroup(t *testing.T) {
	testEachFixture(t, "groups.tar.gz", func(t *testing.T, directory string) {
		for lostGroupIndex := range groupCount {
			t.Run(fmt.Sprint("group", lostGroupIndex+1), func(t *testing.T) {
				t.Parallel()
				checkLostGroup(t, directory, startGroups(t, directory, lostGroupIndex))
			})
		}
	})
}

func checkLostGroup(t *testing.T, directory string, admin *testcluster.Cluster) {
	host := testcluster.IssueHome(t, admin, "agent", "host-2")
	testcluster.StartForegroundNode(t, host, "agent")
	testcluster.WaitUntil(t, "the host can record", func() bool { return host.RunCommand("doctor").ExitStatus == 0 })
	lostCount := 0
	for _, saved := range testcluster.DecodeJSONLines[runRow](t, readFixture(t, directory, "groups.json")) {
		if !strings.HasPrefix(saved.Run, "pinned-") && !strings.HasPrefix(saved.Run, "marked-") {
			continue
		}
		isLost := admin.RunCommand("replay", saved.Run, "--strict").ExitStatus != 0
		if isLost {
			lostCount++
			host.RequireSuccess("record", "--required", "--run", saved.Run, "--", "true")
		}
		var actual runRow
		testcluster.WaitUntil(t, saved.Run+" is sealed and listed", func() bool {
			admin.RunCommand("seal", saved.Run)
			rows := testcluster.DecodeJSONLines[runRow](t, admin.RequireSuccess("ls", "--json"))
			index := slices.IndexFunc(rows, func(row runRow) bool { return row.Run == saved.Run && row.Recording != "" })
			if index >= 0 {
				actual = rows[index]
			}
			return index >= 0
		})
		expected := saved
		if isLost {
			expected.Recording, expected.GapCount = actual.Recording, max(1, actual.GapCount)
			expected.State = map[string]string{"succeeded": "lost", "failed": "failed"}[saved.State]
		}
		if actual != expected {
			t.Errorf("the run is %+v, expected %+v", actual, expected)
		}
	}
	if lostCount == 0 {
		t.Error("no pinned or marked run was in the lost group")
	}
}
