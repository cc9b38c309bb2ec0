package operations

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"reprise/internal/fleet/config"
	"reprise/internal/fleet/testcluster"
)

// twoGroups is a running fleet of two groups in three sites, and one host.
type twoGroups struct {
	test          *testing.T
	admin, host   *testcluster.Cluster
	homes         []*testcluster.Cluster
	stopFunctions []func()
}

func startTwoGroups(t *testing.T) *twoGroups {
	f := &twoGroups{test: t, admin: testcluster.New(t), stopFunctions: make([]func(), 2*config.GroupSize)}
	arguments := []string{"cluster", "init"}
	for index := range f.stopFunctions {
		address := config.GetLocalAddress(f.admin.Home)
		arguments = append(arguments, fmt.Sprintf("store%d=%s:%d@site%d", index+1, address, 17400+index, index%config.GroupSize))
	}
	f.admin.RequireSuccess(arguments...)
	f.admin.AppendConfig(testcluster.LongAdmissionTimeout)
	for index := range f.stopFunctions {
		f.homes = append(f.homes, issueHome(t, f.admin, "store", fmt.Sprint("store", index+1)))
	}
	f.host = issueHome(t, f.admin, "agent", "edge-1")
	startForegroundNode(t, f.host, "agent")
	f.startGroups(0, 1)
	return f
}

func (f *twoGroups) startGroups(groupIndexes ...int) {
	for index, home := range f.homes {
		if slices.Contains(groupIndexes, index/config.GroupSize) {
			f.stopFunctions[index] = startForegroundNode(f.test, home, "store", "--name", fmt.Sprint("store", index+1))
		}
	}
	testcluster.WaitUntil(f.test, "all stores are caught up", func() bool {
		result := f.host.RunCommand("doctor")
		return result.ExitStatus == 0 && strings.Count(result.Stdout, " holds ") == len(f.homes)
	})
}

func (f *twoGroups) stopGroup(groupIndex int) {
	for _, stop := range f.stopFunctions[groupIndex*config.GroupSize:][:config.GroupSize] {
		stop()
	}
}

// startScript returns once the first output of a script is saved. The result lets it end.
func (f *twoGroups) startScript(run string) (finish func()) {
	command := f.host.NewCommand("record", "--required", "--run", run, "--", "sh", "-c", "echo before; read line; echo after")
	input, err := command.StdinPipe()
	requireNoError(f.test, err)
	output, err := command.StdoutPipe()
	requireNoError(f.test, err)
	requireNoError(f.test, command.Start())
	_, err = bufio.NewReader(output).ReadString('\n')
	requireNoError(f.test, err)
	testcluster.WaitUntil(f.test, "the output is saved", func() bool {
		return strings.Contains(f.admin.RunCommand("logs", run).Stdout, "before")
	})
	return func() {
		_, err := io.WriteString(input, "\n")
		requireNoError(f.test, err)
		requireNoError(f.test, command.Wait())
	}
}

type gapRow struct {
	Run      string `json:"run"`
	State    string `json:"state"`
	GapCount int    `json:"gap_count"`
}

// waitUntilEnded returns the listing once it has runCount runs that match pattern, of which none is running.
func (f *twoGroups) waitUntilEnded(pattern string, runCount int) (rows []gapRow) {
	f.test.Helper()
	testcluster.WaitUntil(f.test, "the runs "+pattern+" have ended", func() bool {
		rows = testcluster.DecodeJSONLines[gapRow](f.test, f.admin.RequireSuccess("ls", "--json", "--runs", pattern))
		return len(rows) == runCount && !slices.ContainsFunc(rows, func(row gapRow) bool { return row.State == "running" })
	})
	return rows
}

func (f *twoGroups) requireComplete(pattern string, runCount int) {
	f.test.Helper()
	for _, row := range f.waitUntilEnded(pattern, runCount) {
		if row.GapCount > 0 || row.State != "succeeded" {
			f.test.Fatalf("the run is %+v, expected a success without gaps", row)
		}
		f.admin.RequireSuccess("replay", row.Run)
	}
}

// Rendezvous hashing puts two of the runs job0 to job3 in each group.
const failoverRunCount = 4

func TestScriptsMoveToAHealthyGroup(t *testing.T) {
	t.Parallel()
	f := startTwoGroups(t)
	var finishFunctions []func()
	for index := range failoverRunCount {
		finishFunctions = append(finishFunctions, f.startScript(fmt.Sprint("job", index)))
	}
	f.stopGroup(1)
	for index, finish := range finishFunctions {
		finish()
		f.host.RequireSuccess("record", "--required", "--run", fmt.Sprint("new", index), "--", "true")
	}
	f.requireComplete("new*", failoverRunCount)
	var split []string
	for _, row := range f.waitUntilEnded("job*", failoverRunCount) {
		if row.GapCount > 0 {
			split = append(split, row.Run)
		}
	}
	if len(split) == 0 || len(split) == failoverRunCount {
		t.Fatalf("the runs %q have a gap, expected only those that began in the stopped group", split)
	}
	const absence = `group "group2" does not answer`
	if gaps, listing := f.admin.RunCommand("dump", split[0]), f.admin.RunCommand("ls"); !strings.Contains(gaps.Stdout, absence) ||
		!strings.Contains(listing.Stderr, absence) {
		t.Errorf("dump printed %+v and ls %+v, expected that both name the group", gaps, listing)
	}
	if result := f.admin.RunCommand("rm", "new0"); result.ExitStatus == 0 || !strings.Contains(result.Stderr, `"group2"`) {
		t.Errorf("rm printed %+v, expected a failure that names the group", result)
	}
	f.startGroups(1)
	f.requireComplete("*", 2*failoverRunCount)
}

func TestReusedNameHasAGapAfterItsGroupIsGivenUp(t *testing.T) {
	t.Parallel()
	requireGapsInReusedNames(t, "job%d")
}

func TestReusedNameOfTheGeneratedFormHasAGapAfterItsGroupIsGivenUp(t *testing.T) {
	t.Parallel()
	requireGapsInReusedNames(t, "job%d-20270131-021500-weekly")
}

// requireGapsInReusedNames records under the names that nameFormat gives for the run indexes, before and after the loss of a group.
func requireGapsInReusedNames(t *testing.T, nameFormat string) {
	f := startTwoGroups(t)
	recordAll := func() {
		for index := range failoverRunCount {
			f.host.RequireSuccess("record", "--required", "--run", fmt.Sprintf(nameFormat, index), "--", "true")
		}
	}
	recordAll()
	f.requireComplete("*", failoverRunCount)
	if result := f.admin.RunCommand("cluster", "remove-group", "--lost", "group2"); result.ExitStatus == 0 {
		t.Fatal("a group that answers was given up")
	}
	f.stopGroup(1)
	f.admin.RequireSuccess("cluster", "remove-group", "--lost", "group2")
	recordAll()
	var lostCount int
	for _, row := range f.waitUntilEnded("*", failoverRunCount) {
		if row.State == "lost" {
			lostCount++
			continue
		}
		testcluster.WaitUntil(t, "a run without a gap has both scripts", func() bool {
			return strings.Count(f.admin.RequireSuccess("ps", "--json", row.Run), "\n") == 2
		})
		f.admin.RequireSuccess("rm", row.Run)
	}
	if lostCount == 0 || lostCount == failoverRunCount {
		t.Errorf("%d of %d runs are lost, expected only those of the removed group", lostCount, failoverRunCount)
	}
}

func TestGeneratedRunIsLostWithTheGroupOfItsFirstPart(t *testing.T) {
	t.Parallel()
	const scriptCount = 24 // all begin in one group once in 8 million trials
	f := startTwoGroups(t)
	input, inputWriter, err := os.Pipe()
	requireNoError(t, err)
	defer input.Close()
	defer inputWriter.Close()
	var commands []*exec.Cmd
	for range scriptCount {
		command := f.host.NewCommand("record", "--required", "--", "cat")
		command.Stdin, commands = input, append(commands, command)
		requireNoError(t, command.Start())
	}
	testcluster.WaitUntil(t, "each script has saved events", func() bool {
		listing := f.admin.RequireSuccess("ls", "--json")
		return strings.Count(listing, "\n") == scriptCount && !strings.Contains(listing, `"access_count":0`)
	})
	f.stopGroup(1)
	requireNoError(t, inputWriter.Close())
	for _, command := range commands {
		requireNoError(t, command.Wait())
	}
	f.admin.RequireSuccess("cluster", "remove-group", "--lost", "group2")
	testcluster.WaitUntil(t, "some runs have a gap, and exactly those are lost", func() bool {
		rows := f.waitUntilEnded("*", scriptCount)
		return slices.ContainsFunc(rows, func(row gapRow) bool { return row.GapCount > 0 }) &&
			!slices.ContainsFunc(rows, func(row gapRow) bool { return (row.GapCount > 0) != (row.State == "lost") })
	})
}

func TestDrainedGroupLeavesAllItsRuns(t *testing.T) {
	t.Parallel()
	f := startTwoGroups(t)
	var finishFunctions []func()
	for index := range failoverRunCount {
		finishFunctions = append(finishFunctions, f.startScript(fmt.Sprint("job", index)))
		f.host.RequireSuccess("record", "--required", "--run", fmt.Sprint("new", index), "--", "true")
		f.admin.RequireSuccess("pin", fmt.Sprint("new", index))
	}
	f.admin.RequireSuccess("cluster", "remove-group", "group1")
	f.stopGroup(0)
	for _, finish := range finishFunctions {
		finish()
	}
	requireNoError(t, os.RemoveAll(f.admin.LoadConfig().CacheDirectory))
	f.requireComplete("*", 2*failoverRunCount)
	if listing := f.admin.RunCommand("ls"); strings.Count(listing.Stdout, "pinned") != failoverRunCount || listing.Stderr != "" {
		t.Errorf("ls printed %+v, expected %d pinned runs and no warning", listing, failoverRunCount)
	}
	if result := f.admin.RunCommand("cluster", "remove-group", "group2"); !strings.Contains(result.Stderr, "the last one") {
		t.Errorf("the removal of the last group printed %+v", result)
	}
	if result := f.host.RunCommand("doctor"); result.ExitStatus != 0 ||
		!strings.Contains(result.Stdout, "group group1, which has been removed") {
		t.Errorf("doctor printed %+v, expected only a warning about the stale file", result)
	}
}
