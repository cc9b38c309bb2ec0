package recording

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// FailureGroupPrefix starts the name of a run without streams whose records are the state of a group of failures
// (package triage). No script can choose such a name, since it has a control character.
const FailureGroupPrefix = "\x01failure-group/"

// IsFailureGroup reports whether runName has FailureGroupPrefix.
func IsFailureGroup(runName string) bool { return strings.HasPrefix(runName, FailureGroupPrefix) }

// ScriptLister lists the scripts of one run as that grows. It reads each segment header at most once, saves no
// recording, and keeps only the outline of a run that is not sealed.
type ScriptLister struct {
	catalog *Catalog
	scanner runScanner
}

// NewScriptLister returns a lister, which is not safe for concurrent use.
func (c *Catalog) NewScriptLister() *ScriptLister {
	return &ScriptLister{catalog: c, scanner: runScanner{client: c.client, isOutline: true, skipsChildren: true}}
}

// ListedScript is the first process of a script or a step.
type ListedScript struct {
	event.Process
	// LastTime is its host's clock at the last segment of its streams.
	LastTime time.Time
}

// ListScripts returns each script and step of a snapshot, which needs the data of the records with ListedPrefixes.
func (l *ScriptLister) ListScripts(ctx context.Context, run *quorum.Run) ([]ListedScript, error) {
	if status := DescribeRun(run); status.IsSealed {
		manifest, err := l.catalog.fetchManifest(ctx, event.Hash(status.Recording))
		if err == nil {
			return manifest.listScripts(), nil
		} else if !errors.Is(err, quorum.ErrNotFound) && !errors.Is(err, ErrMemoryBudget) {
			return nil, err
		}
	}
	outline, err := l.scanOutline(ctx, run)
	if err != nil {
		return nil, err
	}
	return outline.listScripts(), nil
}

// ListScriptsWithLostTails is ListScripts, except that a script whose host is silent has a lost tail also before the
// run is sealed.
func (l *ScriptLister) ListScriptsWithLostTails(ctx context.Context, run *quorum.Run) ([]ListedScript, error) {
	scripts, err := l.ListScripts(ctx, run)
	if err != nil || l.scanner.run != run || !run.IsVerified {
		return scripts, err
	}
	ages, err := l.catalog.client.GetListedStreamAges(ctx, run)
	runs := []runState{{name: run.Name, isVerified: true}}
	set := scanSet{scans: l.scanner.listScans(), runs: runs, isLive: l.catalog.newLivenessTest(ages.Saved)}
	return buildManifest(&set).listScripts(), err
}

func (l *ScriptLister) scanOutline(ctx context.Context, run *quorum.Run) (*Manifest, error) {
	isListed := make(map[string]bool, len(run.Streams))
	for _, stream := range run.Streams {
		isListed[stream.Name] = true
	}
	maps.DeleteFunc(l.scanner.scans, func(name string, _ *streamScan) bool { return !isListed[name] })
	if err := l.scanner.scanRun(ctx, run); err != nil {
		return nil, err
	}
	return buildLiveManifest(run.Name, l.scanner.listScans()), nil
}

// buildLiveManifest takes each process without an end for one that is still running.
func buildLiveManifest(runName string, scans []*streamScan) *Manifest {
	runs := []runState{{name: runName, isVerified: true}}
	manifest := buildManifest(&scanSet{scans: scans, runs: runs, isLive: isAlwaysLive})
	for index := range manifest.Scripts { // a host can put any name in a registration
		manifest.Scripts[index].Run = runName
	}
	return manifest
}

func (m *Manifest) listScripts() (scripts []ListedScript) {
	for index := range m.Processes {
		if process := &m.Processes[index]; process.Parent == event.NoParent {
			script := ListedScript{m.convertProcess(index), m.Scripts[process.Script].StartTime}
			if last := len(process.Spans) - 1; last >= 0 {
				script.LastTime = time.Unix(0, m.Streams[process.Spans[last].Stream].LastTime)
			}
			scripts = append(scripts, script)
		}
	}
	return scripts
}

// ScriptFamily is a script with its steps.
type ScriptFamily struct {
	// Roots are their first processes. The first is that of the script.
	Roots   []event.Process
	Streams []quorum.Object
}

// ListFamilies returns the scripts of a snapshot with their streams.
func (l *ScriptLister) ListFamilies(ctx context.Context, run *quorum.Run) (families []ScriptFamily, _ error) {
	outline, err := l.scanOutline(ctx, run)
	if err != nil {
		return nil, err
	}
	streamsByScript := map[event.ScriptID][]quorum.Object{}
	for _, stream := range run.Streams {
		for id := range l.scanner.scans[stream.Name].Scripts {
			streamsByScript[id] = append(streamsByScript[id], stream)
		}
	}
	processes := outline.listProcesses()
	tree := event.NewProcessTree(processes)
	for _, scriptIndex := range tree.ListScripts() {
		var family ScriptFamily
		for _, index := range tree.ListFamily(scriptIndex) {
			if root := processes[index]; root.Parent == event.NoParent {
				family.Roots = append(family.Roots, root)
				family.Streams = append(family.Streams, streamsByScript[root.Script.ID]...)
			}
		}
		families = append(families, family)
	}
	return families, nil
}

// ErrNotInMemory is the error of DecodeStreams for streams that need a pack.
var ErrNotInMemory = errNotDecoded

// DecodeStreams returns all of run.Streams as one log in memory, in which a process without an end is still running.
// It writes nothing. The caller has bounded their stored size.
func (c *Catalog) DecodeStreams(ctx context.Context, run *quorum.Run) (event.Log, error) {
	reader := groupReader{catalog: c, loaded: map[string][]loadedSegment{}}
	scans, err := reader.scanStreams(ctx, run)
	if err != nil {
		return nil, err
	}
	return reader.decodeLog(ctx, buildLiveManifest(run.Name, scans), new(segment.Decoder))
}

// OpenStreams is DecodeStreams for any size. It builds a pack in the cache, and saves nothing in the stores.
func (c *Catalog) OpenStreams(ctx context.Context, run *quorum.Run) (*Recording, error) {
	scanner := runScanner{client: c.client}
	if err := scanner.scanRun(ctx, run); err != nil {
		return nil, err
	}
	sealed, err := sealManifest(buildLiveManifest(run.Name, scanner.listScans()))
	if err != nil {
		return nil, err
	}
	return c.openResolved(ctx, &resolved{manifest: sealed, source: quorumSource{c, sealed.Manifest}})
}

// MarkStoredRun is MarkFailed for a store, which cannot remove a pin, and so sets one only if the run runName is
// being expired.
func (c *Catalog) MarkStoredRun(ctx context.Context, runName string) error {
	run, err := c.getVerifiedRun(ctx, runName)
	if err != nil || len(run.Streams) == 0 {
		return err
	}
	if err := c.saveMark(ctx, run); err != nil {
		return err
	}
	return c.client.ConfirmKept(ctx, run)
}

// FailurePrefix starts the name of the record SUBJECT/GROUP/HASH that describes one failure of a run (package triage).
// SUBJECT starts with the ID of its script.
const FailurePrefix = "failure1/"

// FailureName is the parsed name of a record with FailurePrefix.
type FailureName struct {
	// Suffix is the rest of the subject. It is empty for the complete record of a script that has failed by its status.
	ScriptID, Suffix, Group string
}

// ParseFailureName reports whether recordName has FailurePrefix. The parts that it lacks are empty.
func ParseFailureName(recordName string) (name FailureName, isFailure bool) {
	rest, isFailure := strings.CutPrefix(recordName, FailurePrefix)
	subject, rest, _ := strings.Cut(rest, "/")
	name.Suffix = strings.TrimLeft(subject, "0123456789abcdef")
	name.ScriptID = strings.TrimSuffix(subject, name.Suffix)
	name.Group, _, _ = strings.Cut(rest, "/")
	return name, isFailure
}

// ListFailureNames returns those of the records of run.
func ListFailureNames(run *quorum.Run) (names []FailureName) {
	for _, record := range run.Records {
		if name, isFailure := ParseFailureName(record.Name); isFailure {
			names = append(names, name)
		}
	}
	return names
}
