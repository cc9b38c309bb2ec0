package faultcheck

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"reprise/testbed/driver"
)

// judge holds the state of one Reader.Judge.
type judge struct {
	Reader
	expectation    Expectation
	verdict        *Verdict
	recording      string
	greetingAccess int                 // the same in every script, since they run the same program
	confirmed      map[string]int      // the accesses of each script that a snapshot held without a gap
	memberNames    map[string][]string // the access logs of each script's children or threads
	snapshots      []Snapshot
	stealLogs      map[string]stealLog // by host

	mutex                    sync.Mutex
	savedCount, droppedCount int
	gapCounts, replayCounts  map[string]int
	unknownScriptCount       int               // of those for which lostHostProcess stands
	completeOutputs          map[string]string // of the scripts that have no gap
	longestTail              time.Duration
	longestDelays            Delays
	longestRawDelays         Delays // with steal time
}

// Judge checks every promise. All stores and the remaining agents must be running, and have
// saved their backlog. An error means that the check could not be completed.
func (r Reader) Judge(ctx context.Context, expectation Expectation) (*Verdict, error) {
	snapshots, err := readJSON[[]Snapshot](filepath.Join(r.Directory, snapshotsFile))
	if err != nil {
		return nil, err
	}
	if err := r.clearCache(); err != nil {
		return nil, err
	}
	recording, err := r.Client.Seal(ctx, r.Run)
	if err != nil {
		return nil, err
	}
	j := &judge{Reader: r, expectation: expectation, verdict: newVerdict(), recording: recording.ID,
		confirmed: findConfirmedAccesses(snapshots), gapCounts: map[string]int{}, replayCounts: map[string]int{},
		completeOutputs: map[string]string{}, memberNames: map[string][]string{}, snapshots: snapshots}
	if j.stealLogs, err = readStealLogs(r.Directory); err != nil {
		return nil, err
	}
	if err := j.checkScripts(ctx); err != nil {
		return nil, err
	}
	if err := j.checkCompleteReplay(ctx); err != nil {
		return nil, err
	}
	if err := j.checkExports(ctx, append(snapshots, Snapshot{Recording: recording.ID})); err != nil {
		return nil, err
	}
	if err := j.checkRace(ctx); err != nil {
		return nil, err
	}
	confirmedCount := 0
	for _, count := range j.confirmed {
		confirmedCount += count
	}
	j.verdict.setEvidence(Durability, "%d recordings sealed during the run confirmed %d accesses", len(snapshots), confirmedCount)
	j.verdict.setEvidence(Accounting, "%d processes, %d accesses saved, %d in gaps, %d unknown scripts",
		recording.ProcessCount, j.savedCount, j.droppedCount, j.unknownScriptCount)
	j.verdict.setEvidence(NoLoss, "gaps %v", j.gapCounts)
	j.verdict.setEvidence(Tail, "longest %v", j.longestTail)
	j.verdict.setEvidence(Delay, "longest %v; with steal time %v", j.longestDelays, j.longestRawDelays)
	j.verdict.setEvidence(Replay, "%v", j.replayCounts)
	return j.verdict, nil
}

// findConfirmedAccesses uses the processes that have no gap, or only the one that stands for their missing end.
func findConfirmedAccesses(snapshots []Snapshot) map[string]int {
	confirmed := map[string]int{}
	for _, snapshot := range snapshots {
		for _, process := range snapshot.Processes {
			if process.IsRecorded && (process.GapCount == 0 || process.GapCount == 1 && process.ExitStatus == nil) {
				confirmed[process.Name] = max(confirmed[process.Name], process.AccessCount)
			}
		}
	}
	return confirmed
}

func (j *judge) readRows(ctx context.Context, name string) ([]Row, error) {
	return driver.Query[Row](ctx, j.Client, "dump", "--reveal", j.recording, "-p", name)
}

func (j *judge) checkScripts(ctx context.Context) error {
	processes, err := driver.Query[driver.Process](ctx, j.Client, "ps", j.recording)
	if err != nil {
		return err
	}
	accessLogNames, err := listNames(getAccessLogPath(j.Directory, "*"))
	if err != nil {
		return err
	}
	hasAccessLog := map[string]bool{}
	for _, name := range accessLogNames {
		if script := getScriptName(name); script != name {
			j.memberNames[script] = append(j.memberNames[script], name)
		} else {
			hasAccessLog[name] = true
		}
	}
	var names []string
	hasLostHost := false
	for _, process := range processes {
		if strings.Contains(process.Name, "/") { // checked with its script
			continue
		}
		if process.Name == lostHostProcess && process.GapCount > 0 && len(j.expectation.LostHosts) > 0 {
			hasLostHost = true
			continue
		}
		host, _, _ := strings.Cut(process.Name, ".")
		if _, isHostLost := j.expectation.LostHosts[host]; hasAccessLog[process.Name] {
			names = append(names, process.Name)
			delete(hasAccessLog, process.Name)
		} else if !isHostLost || process.GapCount == 0 {
			j.verdict.addViolation(Accounting, "the recording has a process that never ran: %+v", process)
		}
	}
	j.unknownScriptCount = len(hasAccessLog)
	if err := j.checkUnknownScripts(ctx, hasAccessLog, processes, hasLostHost); err != nil {
		return err
	}
	for index := len(names) - 1; index >= 0 && j.greetingAccess == 0; index-- {
		if len(j.memberNames[names[index]]) > 0 {
			continue
		}
		rows, err := j.readRows(ctx, names[index])
		if err != nil {
			return err
		}
		j.greetingAccess = findGreeting(rows)
	}
	if j.greetingAccess == 0 {
		return fmt.Errorf("recording %s has no script with a saved greeting", j.recording)
	}
	var group errgroup.Group
	group.SetLimit(min(runtime.NumCPU(), 8))
	for _, name := range names {
		group.Go(func() error { return j.checkScript(ctx, name) })
	}
	return group.Wait()
}

func (j *judge) checkScript(ctx context.Context, name string) error {
	accessLog, err := ReadAccessLog(j.Directory, name)
	if err != nil {
		return err
	}
	rows, err := j.readRows(ctx, name)
	if err != nil {
		return err
	}
	otherRows := checkLostProcess(j.verdict, accessLog, rows)
	if accessLog.greeting.Kind != kindForking {
		rows = otherRows
	}
	if accessLog.greeting.Kind != kindSingle {
		return j.checkTree(ctx, accessLog, rows)
	}
	result := compareRows(j.verdict, accessLog, rows, j.greetingAccess)
	j.checkProcess(name, accessLog, result)
	if result.firstGap != 0 {
		return j.checkReplayToGap(ctx, accessLog, result)
	}
	j.expectOutput(name, accessLog.getOutput(len(accessLog.Accesses)))
	return nil
}

// checkProcess checks the gaps, the delays and the confirmed accesses of process name, and adds it to the totals.
func (j *judge) checkProcess(name string, accessLog *AccessLog, result comparison) {
	delays := accessLog.measureDelays(j.stealLogs[accessLog.GetHost()])
	rawDelays := accessLog.measureDelays(nil)
	j.expectation.checkGaps(j.verdict, accessLog, result)
	j.expectation.checkDelays(j.verdict, name, delays)
	if confirmed := j.confirmed[name]; result.savedCount < confirmed || result.firstGap != 0 && result.firstGap <= confirmed {
		j.verdict.addViolation(Durability, "%s: %d accesses were confirmed; now %d are saved and the first gap is at %d", name, confirmed, result.savedCount, result.firstGap)
	}

	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.savedCount += result.savedCount
	j.droppedCount += result.droppedCount
	for _, kind := range result.gapKinds {
		j.gapCounts[kind]++
	}
	if slices.Contains(result.gapKinds, gapLostTail) {
		j.longestTail = max(j.longestTail, result.tail)
	}
	j.longestDelays.raiseTo(delays)
	j.longestRawDelays.raiseTo(rawDelays)
}

// expectOutput adds script name, which has no gap, to the replay of checkCompleteReplay.
func (j *judge) expectOutput(name, output string) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.completeOutputs[name] = output
}

func selectScripts(names []string) (flags []string) {
	for _, name := range names {
		flags = append(flags, "-p", name)
	}
	return flags
}

// replayScripts replays on workers, or locally if that is empty.
func (j *judge) replayScripts(ctx context.Context, workers string, names ...string) (driver.Replay, error) {
	ctx, cancel := context.WithTimeout(ctx, commandTimeout)
	defer cancel()
	directory, location, flags := "replay", "", append(selectScripts(names), "--strict")
	if workers != "" {
		directory, location, flags = "replay-on-workers", " on workers", append(flags, "--all-workers", "--workers", workers)
	}
	replay, err := j.Client.Replay(ctx, j.recording, filepath.Join(j.Directory, directory), flags...)
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.replayCounts[replay.Report.Status+location] += len(names)
	return replay, err
}

// checkCompleteReplay replays the scripts that have no gap, and requires the whole output of each.
func (j *judge) checkCompleteReplay(ctx context.Context) error {
	if len(j.completeOutputs) == 0 {
		return nil
	}
	for _, workers := range slices.Compact([]string{"", j.Workers}) {
		replay, err := j.replayScripts(ctx, workers, slices.Collect(maps.Keys(j.completeOutputs))...)
		if err != nil {
			return err
		}
		for name, output := range j.completeOutputs {
			if err := replay.CheckScript(name, driver.Result{Stdout: output}); err != nil {
				j.verdict.addViolation(Replay, "%s with workers %q: %v", name, workers, err)
			}
		}
	}
	return nil
}

// checkReplayToGap requires a halt at the script's first gap, after exactly the output that precedes it.
func (j *judge) checkReplayToGap(ctx context.Context, accessLog *AccessLog, result comparison) error {
	replay, err := j.replayScripts(ctx, "", accessLog.Name)
	if err != nil {
		return err
	}
	// A missing file is empty output.
	contents, _ := os.ReadFile(filepath.Join(replay.OutputDirectory, accessLog.Name+".stdout"))
	// The last access before the gap may lack its exit. The reference server may lack a destroyed script's last lines.
	accessCount := result.firstGap - j.greetingAccess
	output, shortest, longest := string(contents), accessLog.getOutput(accessCount-1), accessLog.getOutput(accessCount)
	isOutputCorrect := output == shortest || output == longest || accessCount > len(accessLog.Accesses) && strings.HasPrefix(output, longest)
	if replay.ExitStatus != driver.ExitGap || replay.Report.Status != "gap" || !isOutputCorrect {
		j.verdict.addViolation(Replay, "%s: exit status %d after %d bytes of output, expected a halt at access %d after %d bytes: %s",
			accessLog.Name, replay.ExitStatus, len(output), result.firstGap, len(longest), replay.Describe())
	}
	return nil
}

// checkExports requires every recording from every store, with the bytes that it had during the run.
func (j *judge) checkExports(ctx context.Context, snapshots []Snapshot) error {
	exportCount := 0
	for _, snapshot := range snapshots {
		if err := j.clearCache(); err != nil {
			return err
		}
		hashes := make([]string, len(j.StoreNames))
		var exports sync.WaitGroup
		for index, store := range j.StoreNames {
			exports.Go(func() {
				var err error
				if hashes[index], err = j.hashExport(ctx, snapshot.Recording, store); err != nil {
					j.verdict.addViolation(Durability, "store %s does not serve a confirmed recording: %v", store, err)
				}
			})
		}
		exports.Wait()
		for _, hash := range snapshot.Hashes {
			hashes = append(hashes, hash)
		}
		hashes = slices.DeleteFunc(hashes, func(hash string) bool { return hash == "" })
		exportCount += len(hashes)
		if len(slices.Compact(slices.Clone(hashes))) > 1 {
			j.verdict.addViolation(Identical, "exports of recording %s differ: now from %v and then during the run, %.12s", snapshot.Recording, j.StoreNames, hashes)
		}
	}
	j.verdict.setEvidence(Identical, "%d exports of %d recordings", exportCount, len(snapshots))
	return nil
}
