package visibility

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"reprise/internal/base/parallel"
	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

type verdict uint8

const (
	verdictEmpty   verdict = iota // the run has no script, so none of its objects is shown
	verdictHidden                 // it has a script outside the scope, or is the name of a combination
	verdictVisible                // all its scripts are within the scope
)

// decision is about one snapshot of a run.
type decision struct {
	verdict    verdict
	run        *quorum.Run
	provenance *recording.Provenance
	// ends has each stream of run, and each other object that was asked about.
	ends map[object.Key]object.Position
	// links are those whose blobs are visible.
	links []quorum.Object
}

// listRuns returns a verified snapshot for each of the sorted names.
func (c *Checker) listRuns(ctx context.Context, names []string) (runs []*quorum.Run, _ error) {
	err := c.client.ScanNamedRuns(ctx, names, recording.ListedPrefixes, func(batch []*quorum.Run, _ bool) {
		runs = append(runs, batch...)
	})
	if err == nil && slices.ContainsFunc(runs, func(run *quorum.Run) bool { return !run.IsVerified }) {
		err = fmt.Errorf("list runs: %w", quorum.ErrNoQuorum)
	}
	return runs, err
}

// judgeRuns returns a decision without ends and links for each of the sorted names.
func (c *Checker) judgeRuns(ctx context.Context, scope pki.Scope, names []string) ([]*decision, error) {
	runs, err := c.listRuns(ctx, names)
	if err != nil {
		return nil, err
	}
	decisions := make([]*decision, len(runs))
	return decisions, parallel.RunWithLimit(ctx, len(runs), concurrency, func(ctx context.Context, index int) (err error) {
		decisions[index] = &decision{run: runs[index], ends: map[object.Key]object.Position{}}
		decisions[index].verdict, decisions[index].provenance, err = c.judgeRun(ctx, scope, runs[index])
		return err
	})
}

func (c *Checker) judgeRun(
	ctx context.Context, scope pki.Scope, run *quorum.Run,
) (_ verdict, provenance *recording.Provenance, err error) {
	if _, isAlias := recording.FindAlias(run); isAlias && len(run.Streams) == 0 {
		return verdictHidden, nil, nil
	} else if len(run.Streams) == 0 {
		return verdictEmpty, nil, nil
	}
	// A summary is bound to the heads of the streams, which only someone who may read them knows.
	if status := recording.DescribeRun(run); status.IsSealed {
		if slices.ContainsFunc(status.Hosts, func(host string) bool { return !scope.Includes(host, status.Labels) }) {
			return verdictHidden, nil, nil
		}
		provenance, err = c.getRecordingProvenance(ctx, status.Recording)
	}
	if provenance == nil && err == nil {
		provenance, err = c.scanRun(ctx, run)
	}
	switch {
	case err != nil:
		return verdictEmpty, nil, err
	case provenance != nil && len(provenance.Origins) == 0:
		return verdictEmpty, nil, nil
	case isWithinScope(provenance, scope):
		return verdictVisible, provenance, nil
	default:
		return verdictHidden, nil, nil
	}
}

// scanRun takes the registrations that run lacks from a later snapshot, since a listing is not atomic.
func (c *Checker) scanRun(ctx context.Context, run *quorum.Run) (*recording.Provenance, error) {
	provenance, err := c.getRunProvenance(ctx, run)
	isUnregistered := func(origin recording.Origin) bool { return origin.Host == "" }
	if provenance == nil || !slices.ContainsFunc(slices.Collect(maps.Values(provenance.Origins)), isUnregistered) {
		return provenance, err
	}
	runs, err := c.listRuns(ctx, []string{run.Name})
	if err != nil {
		return nil, err
	}
	later, err := c.getRunProvenance(ctx, runs[0])
	if later == nil {
		return nil, err
	}
	completed := &recording.Provenance{Origins: maps.Clone(provenance.Origins), Runs: provenance.Runs}
	for id, origin := range completed.Origins {
		if isUnregistered(origin) {
			completed.Origins[id] = later.Origins[id]
		}
	}
	return completed, nil
}

// isWithinScope reports whether provenance, which may be nil, has scripts of one run that are all within scope.
func isWithinScope(provenance *recording.Provenance, scope pki.Scope) bool {
	if provenance == nil || len(provenance.Runs) != 1 || len(provenance.Origins) == 0 {
		return false
	}
	for _, origin := range provenance.Origins {
		if !scope.Includes(origin.Host, origin.Labels) {
			return false
		}
	}
	return true
}

// decideRuns returns a decision for each of the sorted names. objectsByRun must have existed before the call, so that
// the snapshots have every stream from which one of them was derived.
func (c *Checker) decideRuns(
	ctx context.Context, scope pki.Scope, names []string, objectsByRun map[string][]object.Info,
) ([]*decision, error) {
	decisions, err := c.judgeRuns(ctx, scope, names)
	if err != nil {
		return nil, err
	}
	isOwnerVisible, err := c.judgeHoldOwners(ctx, scope, decisions)
	if err != nil {
		return nil, err
	}
	return decisions, parallel.RunWithLimit(ctx, len(names), concurrency, func(ctx context.Context, index int) error {
		found, objects := decisions[index], objectsByRun[names[index]]
		if recording.IsFailureGroup(names[index]) { // an empty record has only a time, and the others name a run
			for _, info := range objects {
				if found.ends[info.Key] = (object.Position{}); info.Size == object.EntryOverhead {
					found.ends[info.Key] = info.Position
				}
			}
		}
		if found.verdict != verdictVisible {
			return nil
		}
		return c.decideObjects(ctx, scope, found, objects, isOwnerVisible)
	})
}

// judgeHoldOwners returns the visible runs among those that the holds of visible runs name.
func (c *Checker) judgeHoldOwners(ctx context.Context, scope pki.Scope, held []*decision) (map[string]bool, error) {
	isVisible := map[string]bool{}
	for _, found := range held {
		for _, record := range recording.ListHoldRecords(found.run) {
			for _, hold := range record.Holds {
				if found.verdict == verdictVisible {
					isVisible[hold.GetOwnerName()] = false
				}
			}
		}
	}
	owners, err := c.judgeRuns(ctx, scope, slices.Sorted(maps.Keys(isVisible)))
	if err != nil {
		return nil, err
	}
	for _, owner := range owners {
		isVisible[owner.run.Name] = owner.verdict == verdictVisible
	}
	return isVisible, nil
}

// decideObjects sets the ends and links of a visible run. An object of it is visible unless it can have data of
// another run, or of a start that has expired.
func (c *Checker) decideObjects(
	ctx context.Context, scope pki.Scope, found *decision, objects []object.Info, isOwnerVisible map[string]bool,
) error {
	rules := newObjectRules(found, isOwnerVisible)
	for _, info := range objects {
		isVisible, err := c.isObjectVisible(ctx, scope, rules, info)
		if err != nil {
			return err
		}
		if found.ends[info.Key] = (object.Position{}); isVisible {
			found.ends[info.Key] = info.Position
		}
		// A limited reader can save the link of a manifest with any hashes.
		_, isOfRecording := recording.GetRecordingID(info.Key)
		if isVisible && isOfRecording && info.Kind == object.KindLink && !recording.IsManifestLink(info.Key) {
			found.links = append(found.links, quorum.Object{Info: info})
		}
	}
	for _, stream := range found.run.Streams {
		found.ends[stream.Key] = stream.Position
	}
	for _, link := range recording.ListAgentLinks(found.run) {
		if found.ends[link.Key].Size > 0 {
			found.links = append(found.links, link)
		}
	}
	return nil
}

// objectRules has what isObjectVisible needs of one snapshot.
type objectRules struct {
	// isAllowed has the derived objects whose stream exists, and the hold records that name only visible runs.
	isAllowed map[object.Key]bool
	hasScript map[string]bool
}

func newObjectRules(found *decision, isOwnerVisible map[string]bool) objectRules {
	rules := objectRules{map[object.Key]bool{}, map[string]bool{}}
	for _, derived := range found.run.Derived {
		rules.isAllowed[derived.Key] = true
	}
	for _, stray := range recording.ListStrayDerived(found.run) {
		delete(rules.isAllowed, stray.Key)
	}
	for _, record := range recording.ListHoldRecords(found.run) {
		rules.isAllowed[record.Object.Key] = !slices.ContainsFunc(record.Holds, func(hold recording.Hold) bool {
			return !isOwnerVisible[hold.GetOwnerName()]
		})
	}
	for id := range found.provenance.Origins {
		rules.hasScript[id.String()] = true
	}
	return rules
}

// isObjectVisible is false for a stream, whose end the snapshot decides.
func (c *Checker) isObjectVisible(
	ctx context.Context, scope pki.Scope, rules objectRules, info object.Info,
) (bool, error) {
	id, isOfRecording := recording.GetRecordingID(info.Key)
	failure, isFailure := recording.ParseFailureName(info.Name)
	switch {
	case info.Kind == object.KindStream || recording.IsCombinationRecord(info.Key):
		return false, nil
	case isOfRecording: // only the manifest is evidence, since any reader can write a summary
		provenance, err := c.getRecordingProvenance(ctx, id)
		return isWithinScope(provenance, scope) && provenance.Runs[0] == info.Run, err
	case recording.IsScanCheckpoint(info.Key):
		return rules.isAllowed[info.Key] && isWithinScope(c.getScanProvenance(ctx, info), scope), nil
	case info.Kind == object.KindDerived || recording.IsHoldRecord(info.Key):
		return rules.isAllowed[info.Key], nil
	case isFailure:
		return rules.hasScript[failure.ScriptID], nil
	default:
		return true, nil
	}
}

// readLink returns no hash for a link that has been removed.
func (c *Checker) readLink(ctx context.Context, link quorum.Object) ([]object.Hash, error) {
	hashes, err := c.client.ReadLink(ctx, link)
	if errors.Is(err, quorum.ErrNotFound) {
		return nil, nil
	}
	return hashes, err
}
