package operations

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"reprise/internal/fleet/testcluster"
)

var (
	retentionSeed      = flag.Uint64("retention-seed", 1, "seed of TestNothingIsDeletedAgainstAPromise")
	retentionStepCount = flag.Int("retention-steps", 100, "number of operations in TestNothingIsDeletedAgainstAPromise")
)

// modelScript is a recorded script, and the promises that commands have made about it.
type modelScript struct {
	run, name string
	startTime time.Time
	// pinHolders are the names whose pin covers it, and sealHolders those whose seal as a failed combination does.
	pinHolders, sealHolders map[string]bool
	isPermanent             bool // it has failed or is marked
	// listedExpiry is the time in the latest listing, or zero if that showed the script as kept.
	listedExpiry time.Time
}

type retentionRow struct {
	Run, State   string
	Runs, Labels []string
	Pinned       bool
	Expires      time.Time
}

// retentionModel applies random commands to a cluster, and knows only what they have printed.
type retentionModel struct {
	*testcluster.Cluster
	t       *testing.T
	random  *rand.Rand
	scripts []*modelScript
	// combinations has the runs of each name.
	combinations map[string][]string
	rows         map[string]retentionRow
}

const modelRetention = 6 * time.Second

func (m *retentionModel) listScripts(name string) []*modelScript {
	return slices.DeleteFunc(slices.Clone(m.scripts), func(script *modelScript) bool {
		return script.run != name && !slices.Contains(m.combinations[name], script.run)
	})
}

// tryCommand reports whether a command has succeeded. Its run may be absent or expiring.
func (m *retentionModel) tryCommand(arguments ...string) (output string, isSuccess bool) {
	result := m.RunCommand(arguments...)
	m.t.Logf("%s %q: status %d %s", time.Now().Format("15:04:05.0"), arguments, result.ExitStatus, result.Stderr)
	return result.Stdout, result.ExitStatus == 0
}

// forgetListing precedes a command that may release runs which the latest listing showed as kept.
func (m *retentionModel) forgetListing() {
	for _, script := range m.scripts {
		if script.listedExpiry.IsZero() {
			script.listedExpiry = script.startTime.Add(modelRetention)
		}
	}
}

func (m *retentionModel) recordScript(run string, step int) {
	script := &modelScript{
		run: run, name: fmt.Sprintf("step%03d", step), pinHolders: map[string]bool{}, sealHolders: map[string]bool{},
		isPermanent: m.random.IntN(12) == 0, startTime: time.Now(), listedExpiry: time.Now().Add(modelRetention),
	}
	if output, _ := m.tryCommand("record", "--required", "--run", run, "--name", script.name, "--label", script.name+"=1", "--",
		"sh", "-c", fmt.Sprint("echo ", script.name, "; ", !script.isPermanent)); output == "" {
		m.t.Fatalf("script %s did not run", script.name)
	}
	m.scripts = append(m.scripts, script)
}

func (m *retentionModel) sealCombination(name, pattern string) {
	output, isSuccess := m.tryCommand("seal", name, "--runs", pattern, "--json")
	if !isSuccess {
		return
	}
	m.combinations[name] = testcluster.DecodeJSONLines[retentionRow](m.t, output)[0].Runs
	m.checkScripts() // some may have expired before the command
	scripts := m.listScripts(name)
	isFailed := len(m.combinations[name]) > 1 && slices.ContainsFunc(scripts, func(script *modelScript) bool { return script.isPermanent })
	for _, script := range scripts {
		if isFailed {
			script.sealHolders[name] = true
		}
	}
}

func (m *retentionModel) removeName(name string) {
	m.forgetListing()
	if _, isSuccess := m.tryCommand("rm", name); !isSuccess {
		return
	}
	for _, script := range m.scripts {
		if script.run == name && len(script.pinHolders) > 0 {
			m.t.Fatalf("rm removed run %s, which is pinned by %v", name, script.pinHolders)
		}
		for holder := range script.sealHolders {
			if holder == name || slices.Contains(m.combinations[holder], name) {
				delete(script.sealHolders, holder)
			}
		}
	}
	m.scripts = slices.DeleteFunc(m.scripts, func(script *modelScript) bool { return script.run == name })
}

func (m *retentionModel) applyStep(step int, combinationNames *[]string) {
	firstNumber := step / 10 // names go out of use, so that their runs can expire
	run := fmt.Sprintf("job-%02d", firstNumber+m.random.IntN(8))
	name := run
	if count := len(*combinationNames); count > 0 && m.random.IntN(2) == 0 {
		name = (*combinationNames)[max(count-1-m.random.IntN(3), 0)]
	}
	applyChange := func(change func(*modelScript), arguments ...string) {
		if _, isSuccess := m.tryCommand(append(arguments, name)...); isSuccess {
			if arguments[0] != "unpin" {
				m.checkScripts() // some may have expired before the command
			}
			for _, script := range m.listScripts(name) {
				change(script)
			}
		}
	}
	switch choice, store := m.random.IntN(50), fmt.Sprint("store", 1+m.random.IntN(3)); {
	case choice < 24:
		m.recordScript(run, step)
	case choice < 30:
		*combinationNames = append(*combinationNames, fmt.Sprint("incident-", step))
		m.sealCombination(fmt.Sprint("incident-", step), fmt.Sprintf("%s[%c%d]", run[:5], run[5], m.random.IntN(10)))
	case choice < 36:
		applyChange(func(script *modelScript) { script.pinHolders[name] = true }, "pin")
	case choice < 43:
		m.forgetListing()
		applyChange(func(script *modelScript) {
			if delete(script.pinHolders, name); name == script.run {
				clear(script.pinHolders)
			}
		}, "unpin")
	case choice < 45:
		applyChange(func(script *modelScript) { script.isPermanent = true }, "mark", "--failed")
	case choice < 47:
		m.removeName(name)
	default:
		[]func(){func() { m.KillNode(store) }, func() { m.EraseNode(store) }, func() { m.StopNode("agent") }}[choice-47]()
		m.StartNodes()
	}
}

// checkScripts requires that no promise covered a script that is gone, and then notes what a listing promises for the others.
func (m *retentionModel) checkScripts() {
	m.rows = map[string]retentionRow{}
	isSettled := true // a run whose end is not saved yet keeps others only until it is
	for _, row := range testcluster.DecodeJSONLines[retentionRow](m.t, m.RequireSuccess("ls", "--json")) {
		m.rows[row.Run], isSettled = row, isSettled && (row.State == "succeeded" || row.State == "failed")
	}
	m.scripts = slices.DeleteFunc(m.scripts, func(script *modelScript) bool {
		row := m.rows[script.run]
		if slices.Contains(row.Labels, script.name+"=1") {
			if isSettled && (script.listedExpiry.IsZero() || time.Now().Before(script.listedExpiry)) { // otherwise an expiry may have begun
				script.listedExpiry = row.Expires
			}
			return false
		}
		if script.isPermanent || len(script.pinHolders)+len(script.sealHolders) > 0 || script.listedExpiry.IsZero() || time.Now().Before(script.listedExpiry) {
			m.t.Fatalf("at %v the stores have deleted %+v", time.Now(), *script)
		}
		return true
	})
}

func TestNothingIsDeletedAgainstAPromise(t *testing.T) {
	t.Parallel()
	m := &retentionModel{
		Cluster: testcluster.Start(t, fmt.Sprintf("[store]\nretention = %q", modelRetention)), t: t, random: rand.New(rand.NewPCG(*retentionSeed, 0)), combinations: map[string][]string{},
	}
	var combinationNames []string
	for step := range *retentionStepCount {
		m.applyStep(step, &combinationNames)
		m.checkScripts()
		time.Sleep(150 * time.Millisecond) // spreads the steps over several retention periods
	}
	testcluster.WaitUntil(t, "all runs with an expiry time have expired", func() bool {
		m.checkScripts()
		return !slices.ContainsFunc(m.scripts, func(script *modelScript) bool { return !m.rows[script.run].Expires.IsZero() })
	})
	for name, row := range m.rows {
		if m.combinations[name] != nil && !row.Pinned {
			continue
		}
		m.RequireSuccess("verify", name)
		output := m.RequireSuccess("replay", name)
		for _, script := range m.listScripts(name) {
			if !strings.Contains(output, script.name) {
				t.Errorf("the replay of %s lacks the output of %s", name, script.name)
			}
		}
	}
}
