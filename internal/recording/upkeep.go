package recording

import (
	"context"
	"encoding/base32"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// This file has the steps of a store's maintenance that need the sealer. Package retention schedules them.

// AdvanceRun seals a run that has stopped growing, and checkpoints one that has grown much.
// After a failure it also seals one that has windows.
func (c *Catalog) AdvanceRun(ctx context.Context, run *quorum.Run, isUnchanged bool) error {
	return c.advanceRun(ctx, run, isUnchanged, len(ListWindows(run)) > 0)
}

// AdvanceFollowedRun is AdvanceRun while a Follower is at work, which seals the failures.
func (c *Catalog) AdvanceFollowedRun(ctx context.Context, run *quorum.Run, isUnchanged bool) error {
	return c.advanceRun(ctx, run, isUnchanged, false)
}

func (c *Catalog) advanceRun(ctx context.Context, run *quorum.Run, isUnchanged, sealsFailures bool) error {
	if !isUnchanged && !needsCheckpoint(run, c.checkpointInterval) && !sealsFailures {
		if isNeeded, err := c.needsLossRecord(ctx, run); !isNeeded {
			return err
		}
	}
	sealer := c.newSealer(1)
	if err := sealer.scanRuns(ctx, []*quorum.Run{run}); err != nil {
		return err
	}
	if !isUnchanged {
		if err := sealer.scanners[0].saveLossRecord(ctx); err != nil { // a busy name is never sealed, and its later starts must expire
			return err
		}
		interval := max(c.checkpointInterval, sealer.scanners[0].encodedCheckpointSize)
		if err := sealer.scanners[0].saveCheckpoint(ctx, interval); err != nil || !sealsFailures {
			return err
		}
		return sealer.sealFailure(ctx, run)
	}
	sealed, err := sealer.saveManifest(ctx, sealer.buildManifest(isNeverLive))
	if err == nil {
		c.cache.RemoveRecording(sealed.id)
	}
	return err
}

// SealIfEnded seals a run all of whose processes have ended. checked is the recording if CheckCode would have nothing
// to add, and otherwise zero.
func (c *Catalog) SealIfEnded(ctx context.Context, run *quorum.Run) (isSealed bool, checked Hash, _ error) {
	sealer := c.newSealer(1)
	if err := sealer.scanRuns(ctx, []*quorum.Run{run}); err != nil || sealer.hasOpenScript() {
		return false, Hash{}, err
	}
	manifest := sealer.buildManifest(isAlwaysLive)
	if len(manifest.Scripts) == 0 || manifest.countOpenProcesses() > 0 {
		return false, Hash{}, nil
	}
	sealed, err := sealer.saveManifest(ctx, manifest)
	if err != nil {
		return false, Hash{}, err
	}
	c.cache.RemoveRecording(sealed.id)
	if loss := &sealer.scanners[0].loss; loss.code.isDecided && !loss.affectsRun() && sealed.getLostHostDetail() == "" {
		checked = Hash(sealed.id)
	}
	return true, checked, nil
}

// Start is a part of a run that can expire by itself: the streams of scripts that share no stream with any other script.
type Start struct {
	// Summary has all peers, and no Recording.
	Summary
	StreamNames []string
	Blobs       []Hash
	Scripts     []ScriptKey
	// ScriptIDs omits the script that stands for lost ones, which no removal can have named.
	ScriptIDs []event.ScriptID
	// Uptimes has, by boot ID, the span of the starts and ends of its processes on CLOCK_MONOTONIC, as times since the Unix epoch.
	Uptimes map[string]Interval
}

func computeUptimes(scans []*streamScan) map[string]Interval {
	uptimes := map[string]Interval{}
	for _, scan := range scans {
		addTime := func(nanoseconds int64) {
			if nanoseconds == 0 {
				return
			}
			span := Interval{time.Unix(0, nanoseconds), time.Unix(0, nanoseconds)}
			if known, isKnown := uptimes[scan.Stream.BootID]; isKnown {
				span = computeSpan([]Interval{known, span})
			}
			uptimes[scan.Stream.BootID] = span
		}
		for _, process := range scan.Processes {
			if process.Start != nil {
				addTime(process.Start.Time)
			}
			if process.End != nil {
				addTime(process.End.Time)
			}
		}
	}
	return uptimes
}

// listOwners returns, in order, the scripts that are no step of another one in the manifest.
func (m *Manifest) listOwners() (scripts []*event.Script) {
	owners := event.MapOwners(m.Scripts)
	for index := range m.Scripts {
		if script := &m.Scripts[index]; !script.IsStep() || owners[script.ID] == script {
			scripts = append(scripts, script)
		}
	}
	return scripts
}

// ScriptKey is the same for two starts of one command.
type ScriptKey struct{ Host, Name, Command string }

func newScriptKey(script *event.Script) ScriptKey {
	// A number that is far from the script's time, such as that of a circuit, gets a prefix with which GetPattern takes it for no Unix time.
	protectNumbers := func(text string) string {
		return getLongNumberPattern().ReplaceAllStringFunc(text, func(digits string) string {
			if seconds, _ := strconv.ParseInt(digits[:10], 10, 64); time.Unix(seconds, 0).Sub(script.StartTime).Abs() > maxTimeArgumentDistance && len(digits)%3 == 1 {
				return "0" + digits
			}
			return digits
		})
	}
	command := protectNumbers(strings.Join(script.Argv, "\x00"))
	if isTruncatedWithoutHash(script.Argv) { // it may differ from every other command line
		command += "\x00" + base32.StdEncoding.EncodeToString(script.ID[:])
	}
	return ScriptKey{script.Host, protectNumbers(script.Name), command}
}

// isTruncatedWithoutHash reports whether the record command of an earlier release has cut argv, with no hash of the rest.
func isTruncatedWithoutHash(argv []string) bool {
	const maxSize, quotingSize = 16 << 10, 3
	size := 0
	for _, argument := range argv {
		size += len(argument) + quotingSize
	}
	return size > maxSize && strings.HasSuffix(argv[len(argv)-1], "...")
}

const maxTimeArgumentDistance = 32 * 24 * time.Hour

var getLongNumberPattern = sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(`\d{10,}`) })

// getDatePattern returns an expression that matches a calendar date with an optional time of day, or a Unix time, and the characters on both sides.
// Any other number may identify a step or a device.
var getDatePattern = sync.OnceValue(func() *regexp.Regexp {
	const year, month, day = `20\d\d`, `(?:0[1-9]|1[0-2])`, `(?:0[1-9]|[12]\d|3[01])`
	const date = `(?:` + year + `[-_./]?` + month + `[-_./]?` + day + `|` + day + `[-_./]` + day + `[-_./]` + year + `)`
	const timeOfDay = `(?:[-_.T ]?[0-2]\d(?:[-_.:]?[0-5]\d){1,2})?`
	return regexp.MustCompile(`(^|\D)(?:` + date + timeOfDay + `|(?:1[5-9]|2[01])\d{8}(?:\d{3}){0,3})(\D|$)`)
})

// GetPattern returns the key without the dates in its name and command line.
func (k ScriptKey) GetPattern() ScriptKey {
	removeDates := func(text string) string { return getDatePattern().ReplaceAllString(text, "${1}${2}") }
	removeAllDates := func(text string) string { return removeDates(removeDates(text)) } // adjacent matches overlap
	return ScriptKey{Host: k.Host, Name: removeAllDates(k.Name), Command: removeAllDates(k.Command)}
}

// GetCommandPattern returns the key without the dates in its command line.
func (k ScriptKey) GetCommandPattern() ScriptKey {
	k.Command = k.GetPattern().Command
	return k
}

// ScanStarts divides a run into its starts. It reads the segments alone: summaries and checkpoints
// are derived data that any reader may write, so they cannot justify a deletion.
func (c *Catalog) ScanStarts(ctx context.Context, run *quorum.Run) ([]Start, error) {
	sealer := c.newSealer(1)
	sealer.scanners[0].scans = map[string]*streamScan{}
	return c.scanStartsWith(ctx, run, sealer, true)
}

func (c *Catalog) scanStartsWith(ctx context.Context, run *quorum.Run, sealer *sealer, needsResources bool) (starts []Start, err error) {
	if err := sealer.scanRuns(ctx, []*quorum.Run{run}); err != nil {
		return nil, err
	}
	getAges := sync.OnceValues(func() (quorum.StreamAges, error) { return c.client.GetListedStreamAges(ctx, run) })
	groups := groupByScript(sealer.scanners[0].listScans())
	for _, scans := range groups {
		state := runState{name: run.Name, isVerified: run.IsVerified}
		if sealer.scanners[0].loss.affectsStart(scans) {
			state.loss = storeLossDetail
		}
		manifest := buildManifest(&scanSet{scans: scans, runs: []runState{state}, isLive: isAlwaysLive})
		if manifest.countGaps(event.GapStillRunning) > 0 {
			ages, err := getAges()
			if err != nil {
				return nil, err
			}
			manifest = buildManifest(&scanSet{scans: scans, runs: []runState{state}, isLive: c.newLivenessTest(ages.Saved)})
		}
		start := Start{Summary: manifest.summarizeFully(), Blobs: manifest.Blobs, Uptimes: computeUptimes(scans)}
		if needsResources && len(groups) > 1 { // a single start has the fate of its run
			if err := c.addLegacyResources(ctx, manifest, &start.Summary); err != nil {
				return nil, err
			}
		}
		start.HasSucceeded = start.HasSucceeded || start.ProcessCount == 0 // it has only heartbeats
		for _, stream := range manifest.Streams {
			start.StreamNames = append(start.StreamNames, stream.Name)
		}
		for _, script := range manifest.Scripts {
			if script.ID != (event.ScriptID{}) { // see newMissingScripts
				start.ScriptIDs = append(start.ScriptIDs, script.ID)
			}
		}
		for _, script := range manifest.listOwners() {
			start.Scripts = append(start.Scripts, newScriptKey(script))
		}
		starts = append(starts, start)
	}
	return starts, nil
}

// groupByScript returns the connected components of scans, where a script connects those that mention it or its steps.
func groupByScript(scans []*streamScan) [][]*streamScan {
	ids := make([][]event.ScriptID, len(scans))
	for index, scan := range scans {
		ids[index] = slices.Concat(slices.Collect(maps.Keys(scan.Scripts)), slices.Collect(maps.Keys(scan.Refusals)), slices.Collect(maps.Keys(scan.LostChildren)))
		for key := range scan.Processes {
			ids[index] = append(ids[index], key.Script)
		}
		addCaller := func(script *event.Script) {
			if script.IsStep() {
				ids[index] = append(ids[index], script.Caller)
			}
		}
		for _, script := range scan.Scripts {
			addCaller(&script)
		}
		for _, refusal := range scan.Refusals {
			addCaller(&refusal.Script)
		}
	}
	var groups [][]*streamScan
	for _, indexes := range findComponents(ids) {
		var group []*streamScan
		for _, index := range indexes {
			group = append(group, scans[index])
		}
		groups = append(groups, group)
	}
	return groups
}

// findComponents returns the indexes of the streams of each start, given the scripts that each stream mentions.
func findComponents[Script comparable](scriptsByStream [][]Script) [][]int {
	parents, firstIndexes := make([]int, len(scriptsByStream)), map[Script]int{}
	findRoot := func(index int) int {
		for ; parents[index] != index; index = parents[index] {
			parents[index] = parents[parents[index]]
		}
		return index
	}
	for index, scripts := range scriptsByStream {
		parents[index] = index
		for _, script := range scripts {
			if firstIndex, isKnown := firstIndexes[script]; isKnown {
				parents[findRoot(index)] = findRoot(firstIndex)
			} else {
				firstIndexes[script] = index
			}
		}
	}
	components := make([][]int, len(parents))
	for index := range parents {
		components[findRoot(index)] = append(components[findRoot(index)], index)
	}
	return slices.DeleteFunc(components, func(component []int) bool { return component == nil })
}
