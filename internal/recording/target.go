package recording

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"reprise/internal/base/retry"
	"reprise/internal/base/stall"
	"reprise/internal/model/event"
	"reprise/internal/recording/archive"
	"reprise/internal/storage/quorum"
)

// target is what a RUN argument names. Exactly one of runs and archivePath is set.
type target struct {
	// runs are snapshots, sorted by name.
	runs []*quorum.Run
	// manifest is set if the argument named one recording in the stores and not a run.
	manifest *sealedManifest
	// alias is the name of the combination through which runs were found, or "".
	alias string
	// archivePath is an export file, which isImported says is in the import directory.
	archivePath string
	isImported  bool
	// storeErr, if archivePath is set, says why it is unknown whether the stores have a run of that name, which would take precedence.
	storeErr error
}

// getID returns the zero Hash unless the target is one recording in the stores, or an import.
func (t *target) getID() (id Hash) {
	if t.manifest != nil {
		return Hash(t.manifest.id)
	}
	if !t.isImported || id.UnmarshalText([]byte(filepath.Base(getSibling(t.archivePath, "")))) != nil {
		return Hash{}
	}
	return id
}

func (t *target) hasIDPrefix(name string) bool {
	return t.getID() != Hash{} && isIDPrefix(name) && strings.HasPrefix(t.getID().String(), strings.ToLower(name))
}

func (t *target) isShortIDPrefix(name string) bool {
	return len(name) < shortIDLength && t.hasIDPrefix(name)
}

// findTarget is lookUpTarget for a command that only reads, which works without the stores.
func (c *Catalog) findTarget(ctx context.Context, name string) (*target, error) {
	found, err := c.lookUpTarget(ctx, name)
	if err == nil && found.storeErr != nil && !found.hasIDPrefix(name) {
		c.notify("using this host's copy of %q, which may lack what the stores have: %v", name, found.storeErr)
	}
	return found, err
}

// findConfirmedTarget is lookUpTarget for a command whose success is a statement about the stores.
func (c *Catalog) findConfirmedTarget(ctx context.Context, name string) (*target, error) {
	found, err := c.lookUpTarget(ctx, name)
	switch {
	case err != nil || found.storeErr == nil:
		return found, err
	case c.client != nil:
		return nil, fmt.Errorf("this host has a copy of %q, but the stores may have that run too: %w", name, found.storeErr)
	case !found.hasIDPrefix(name):
		return nil, fmt.Errorf("the stores may have a run %q too, so name this host's copy by its ID: %w", name, c.options.ClientError)
	}
	c.notify("this user has no access to the stores, so %q means only the import", name)
	return found, nil
}

// lookUpTarget resolves a run name, a recording ID or a unique prefix of one, or the path of
// an export file. The stores come first, then imports, and then files, except that a name
// with a slash or the extension of an export file is tried as a path first. It seals nothing.
func (c *Catalog) lookUpTarget(ctx context.Context, name string) (*target, error) {
	if name == "" {
		return nil, fmt.Errorf("%w has an empty name", ErrNotFound)
	}
	status, err := os.Stat(name)
	isFile := err == nil && status.Mode().IsRegular()
	if isFile && (strings.Contains(name, "/") || strings.HasSuffix(name, archiveExtension)) && archive.HasMagic(name) {
		return &target{archivePath: name}, nil
	}
	found, storeErr := c.findInStores(ctx, name)
	if storeErr == nil || ctx.Err() != nil {
		return found, storeErr
	}
	found = &target{archivePath: name}
	if !errors.Is(storeErr, ErrNotFound) || c.client == nil && c.options.HasCluster {
		found.storeErr = storeErr
	}
	switch path, err := c.imports.findArchive(name, c.notify); {
	case err != nil:
		return nil, err
	case path != "":
		found.archivePath, found.isImported = path, true
		return found, nil
	case isFile && archive.HasMagic(name):
		return found, nil
	case isFile:
		return nil, fmt.Errorf("the file %q is not an export file, and %w", name, storeErr)
	case errors.Is(storeErr, ErrNotFound) && c.waitForRegistration(ctx, name):
		return c.findInStores(ctx, name)
	default:
		return nil, storeErr
	}
}

// waitForRegistration reports whether a run gets its first stream in time. A short script of another host can end
// before a store has its registration.
func (c *Catalog) waitForRegistration(ctx context.Context, name string) bool {
	const pollCount = 5
	for range pollCount {
		if c.client == nil || retry.SleepFor(ctx, c.timeouts.settle/pollCount) != nil {
			return false
		}
		if run, err := c.client.GetRun(ctx, name); err != nil || len(run.Streams) > 0 {
			return err == nil
		}
	}
	return false
}

func (c *Catalog) findInStores(ctx context.Context, name string) (*target, error) {
	if c.client == nil {
		return nil, fmt.Errorf("%w is named %q: %w", ErrNotFound, name, c.options.ClientError)
	}
	// Any host that records chooses run names, so none may stand in for the recording with that hash.
	if len(name) == 2*len(Hash{}) && isIDPrefix(name) {
		if found, err := c.findRecording(ctx, strings.ToLower(name)); found != nil {
			return found, err
		}
	}
	run, err := c.getFlushedRun(ctx, name)
	if err != nil {
		return nil, err
	}
	// Any host can record under any name, so a run that is recorded later does not take that of a combination.
	if alias, isAlias := FindAlias(run); isAlias {
		c.flushAgent(ctx, "*")
		runs, err := c.GetMemberRuns(ctx, name, alias.Runs)
		if len(run.Streams) > 0 && err == nil {
			c.notify("%q means the combination of that name, not the run that was recorded under it later; 'reprise ls' shows the ID of that run's recording", name)
		}
		if len(run.Streams) == 0 || !errors.Is(err, ErrNotFound) {
			return &target{runs: runs, alias: name}, err
		}
	}
	if len(run.Streams) > 0 {
		return &target{runs: []*quorum.Run{run}}, nil
	}
	if isIDPrefix(name) {
		if found, err := c.findRecording(ctx, strings.ToLower(name)); found != nil || err != nil {
			return found, err
		}
	}
	if !run.IsVerified {
		return nil, newUnverifiedRunError(run)
	}
	return nil, fmt.Errorf("%w is named %q; 'reprise ls' lists the runs", ErrNotFound, name)
}

// getFlushedRun takes a snapshot that includes all that this host's scripts have done so far.
func (c *Catalog) getFlushedRun(ctx context.Context, name string) (*quorum.Run, error) {
	if c.flushAgent(ctx, globEscaper.Replace(name)); IsJoinable(name, 1) {
		c.startLeaseListing()
	}
	return c.client.GetRun(ctx, name)
}

var globEscaper = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`)

// flushAgent only warns of a failure, because whatever is not saved becomes a gap.
func (c *Catalog) flushAgent(ctx context.Context, runPattern string) {
	if c.options.Flush == nil {
		return
	}
	flushContext, cancel := stall.WithTimeout(ctx, c.timeouts.flush)
	defer cancel()
	// A slow agent is worth waiting for, but not one that has nowhere to save.
	flushContext, stopCheck := c.cancelIfUnwritable(flushContext)
	defer stopCheck()
	if err := c.options.Flush(flushContext, runPattern); err != nil && ctx.Err() == nil {
		c.notify("this host's agent may have unsaved events: %v", err)
	}
}

// cancelIfUnwritable returns a context for a write to the stores, which ends early if they cannot save anything.
func (c *Catalog) cancelIfUnwritable(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	timer := time.AfterFunc(c.timeouts.settle, func() {
		if err := c.client.CheckWritable(ctx); err != nil {
			cancel(err)
		}
	})
	return ctx, func() {
		timer.Stop()
		cancel(nil)
	}
}

// GetMemberRuns takes snapshots of the runs of a recording, all of which must still exist.
func (c *Catalog) GetMemberRuns(ctx context.Context, name string, runNames []string) ([]*quorum.Run, error) {
	runs, err := c.getRuns(ctx, runNames)
	if err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(runs, func(run *quorum.Run) bool { return run.IsVerified && len(run.Streams) == 0 }); index >= 0 {
		return nil, fmt.Errorf("%w is named %q any longer: its run %q has expired or been removed, or is lost",
			ErrNotFound, name, runNames[index])
	}
	return runs, nil
}

func isIDPrefix(text string) bool {
	return len(text) >= minPrefixLength && len(text) <= 2*len(Hash{}) && strings.Trim(text, "0123456789abcdefABCDEF") == ""
}

// findRecording returns nil if no recording in the stores has the ID prefix.
func (c *Catalog) findRecording(ctx context.Context, prefix string) (*target, error) {
	var id Hash
	if id.UnmarshalText([]byte(prefix)) != nil {
		ids, err := c.listIDs(ctx, prefix)
		if err != nil || len(ids) == 0 {
			return nil, err
		}
		if id = ids[0]; len(ids) > 1 {
			return nil, newAmbiguityError(prefix, ids)
		}
	}
	manifest, err := c.fetchManifest(ctx, event.Hash(id))
	if errors.Is(err, quorum.ErrNotFound) {
		manifest, err = c.findSuperseded(ctx, id)
	}
	if errors.Is(err, quorum.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, fmt.Errorf("recording %s: %w", FormatID(id), err)
	}
	runs, err := c.GetMemberRuns(ctx, prefix, manifest.Runs)
	if err != nil {
		return nil, err
	}
	for _, run := range runs { // the summary of a combination outlives its starts
		if len(runs) > 1 && run.IsVerified && slices.ContainsFunc(manifest.Streams, func(stream Stream) bool { return stream.Run == run.Name && !hasStream(run, stream.Name) }) {
			return nil, fmt.Errorf("%w is named %q any longer: a start of its run %q has expired or is lost", ErrNotFound, prefix, run.Name)
		}
	}
	// The cache may outlive a run whose name has been used again.
	if runs[0].IsVerified && !hasRecord(runs[0], summaryPrefix+id.String()) && manifest.countGaps(event.GapUnverified) == 0 {
		return nil, nil
	}
	return &target{runs: runs, manifest: manifest}, nil
}

func (c *Catalog) listIDs(ctx context.Context, prefix string) (ids []Hash, err error) {
	err = c.scanResult(ctx, c.searchRuns(ctx, Search{IDPrefix: prefix}), []string{summaryPrefix + prefix}, func(runs []*quorum.Run, _ bool) {
		for _, run := range runs {
			for _, summary := range listSummaries(run, summaryPrefix+prefix) {
				ids = append(ids, summary.Recording)
			}
		}
	})
	slices.SortFunc(ids, compareHashes)
	return slices.Compact(ids), err
}

func newAmbiguityError(prefix string, ids []Hash) error {
	return fmt.Errorf("%d recordings have the ID prefix %q, among them %s and %s", len(ids), prefix, ids[0], ids[1])
}
