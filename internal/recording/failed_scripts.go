package recording

import (
	"context"
	"errors"
	"slices"
	"strings"

	"reprise/internal/model/event"
	"reprise/internal/storage/quorum"
)

// FailureGroupPrefix starts the name of a run without streams whose records are the state of a group of failures
// (package triage). No script can choose such a name, since it has a control character.
const FailureGroupPrefix = "\x01failure-group/"

// IsFailureGroup reports whether runName has FailureGroupPrefix.
func IsFailureGroup(runName string) bool { return strings.HasPrefix(runName, FailureGroupPrefix) }

// ScriptLister lists the scripts of one run as that grows. It reads each segment header at most once, and saves no
// recording.
type ScriptLister struct {
	catalog *Catalog
	scanner *runScanner
	// roots are the scripts of the recording sealedID.
	sealedID Hash
	roots    []event.Process
}

// NewScriptLister returns a lister, which is not safe for concurrent use.
func (c *Catalog) NewScriptLister() *ScriptLister {
	return &ScriptLister{catalog: c}
}

// ListScripts returns the first process of each script of a snapshot.
func (l *ScriptLister) ListScripts(ctx context.Context, run *quorum.Run) ([]event.Process, error) {
	status := DescribeRun(run)
	if status.IsSealed {
		manifest, err := l.catalog.fetchManifest(ctx, event.Hash(status.Recording))
		if err == nil {
			return manifest.listRoots(), nil
		} else if !errors.Is(err, quorum.ErrNotFound) {
			return nil, err
		}
	}
	if len(ListWindows(run)) > 0 && !status.IsSealed {
		l.scanner = nil
		return l.listFollowedScripts(ctx, run)
	} else if l.scanner == nil {
		l.scanner = &runScanner{client: l.catalog.client}
		_ = l.scanner.loadCheckpoint(ctx, run) // without one, all headers are read
	}
	if err := l.scanner.scanRun(ctx, run); err != nil {
		return nil, err
	}
	set := scanSet{
		scans:  l.scanner.listScans(),
		runs:   []runState{{name: run.Name, isVerified: true}},
		isLive: isAlwaysLive,
	}
	return buildManifest(&set).listRoots(), nil
}

// listFollowedScripts scans nothing: the follower of run seals it as soon as a script has failed.
func (l *ScriptLister) listFollowedScripts(ctx context.Context, run *quorum.Run) ([]event.Process, error) {
	if latest := findLatestSeal(run); latest.HasFailed && latest.Recording != l.sealedID {
		manifest, err := l.catalog.fetchManifest(ctx, event.Hash(latest.Recording))
		if err != nil {
			return nil, err
		}
		l.sealedID, l.roots = latest.Recording, manifest.listRoots()
	}
	return l.roots, nil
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

func (m *Manifest) listRoots() []event.Process {
	return slices.DeleteFunc(
		m.listProcesses(),
		func(process event.Process) bool { return process.Parent != event.NoParent },
	)
}

// FailurePrefix starts the name of the record SCRIPT/GROUP/HASH that describes one failed script of a run (package
// triage).
const FailurePrefix = "failure1/"

// ListFailureGroups returns the group of each failed script of run that has been read, by the ID of the script.
func ListFailureGroups(run *quorum.Run) map[string]string {
	groups := map[string]string{}
	for _, record := range slices.Backward(listRecords(run, FailurePrefix)) {
		if fields := strings.Split(record.Name, "/"); len(fields) == 4 {
			groups[fields[1]] = fields[2]
		}
	}
	return groups
}
