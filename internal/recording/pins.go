package recording

// The name of a pin starts with a tag for the command that saved it, so that withdrawing one promise leaves the others:
//
//	run-                        pin RUN
//	mark-RANDOM-                mark, until the mark is saved; that of a reader stays until any unpin
//	combination-HASH-           pin COMBINATION, with the hash of its name or ID
//
// The pins of earlier releases have no tag.

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"sync/atomic"

	"reprise/internal/base/atomicfile"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const runPinTag, markPinTag, combinationPinTag = "run-", "mark-", "combination-"

func listPins(run *quorum.Run, isSelected func(pinName string) bool) []quorum.Object {
	return slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool { return listed.Kind != object.KindPin || !isSelected(listed.Name) })
}

func isUntaggedPin(pinName string) bool { return !strings.Contains(pinName, "-") }

func (t *target) isCombination() bool { return t.alias != "" || len(t.runs) > 1 }

func (t *target) getPinTag() string {
	if !t.isCombination() {
		return runPinTag
	}
	return getCombinationPinTag(cmp.Or(t.alias, t.getID().String()))
}

func getCombinationPinTag(nameOrID string) string {
	return combinationPinTag + getStreamTag(nameOrID) + "-"
}

func hasPinWithTag(run *quorum.Run, tag string) bool {
	return len(listPins(run, func(pinName string) bool { return strings.HasPrefix(pinName, tag) })) > 0
}

// PinRun exempts the runs that name stands for from expiry. An imported recording never expires, but RemoveRun then needs force.
func (c *Catalog) PinRun(ctx context.Context, name string) error {
	found, err := c.findChangeable(ctx, name)
	if err != nil {
		return err
	}
	if found.isImported {
		return atomicfile.WriteFile(getSibling(found.archivePath, pinExtension), nil, privateFileMode)
	}
	return c.pinTarget(ctx, found)
}

func (c *Catalog) pinTarget(ctx context.Context, found *target) error {
	tag := found.getPinTag()
	return found.changeRuns(ctx, func(ctx context.Context, runName string) error {
		_, err := c.pinMember(ctx, found, runName, tag)
		return err
	})
}

// pinMember returns the snapshot that the pin covers. It fails if a start of the named recording has expired since it was found.
func (c *Catalog) pinMember(ctx context.Context, found *target, runName, tag string) (*quorum.Run, error) {
	pinned, err := c.client.PinWithPrefix(ctx, runName, tag)
	if err != nil {
		return nil, err
	}
	isExpired := func(stream Stream) bool { return stream.Run == runName && !hasStream(pinned, stream.Name) }
	if len(pinned.Streams) == 0 && runName != found.alias || found.manifest != nil && slices.ContainsFunc(found.manifest.Streams, isExpired) {
		return nil, fmt.Errorf("keep run %q: %w", runName, quorum.ErrExpiring)
	}
	return pinned, nil
}

// markRun holds a pin while it saves the mark, which every later expiry sees. A confirmed
// mark therefore never loses to an expiry, just as a confirmed pin does not.
func (c *Catalog) markRun(ctx context.Context, found *target, name string) error {
	tag := markPinTag + rand.Text() + "-"
	before, err := c.pinMember(ctx, found, name, tag)
	if err != nil {
		return err
	}
	if err := c.saveMark(ctx, before); err != nil {
		return err
	}
	after, err := c.getVerifiedRun(ctx, name)
	if err != nil {
		return err
	}
	pins := listPins(after, func(pinName string) bool { return strings.HasPrefix(pinName, tag) })
	if len(pins) == 0 { // a concurrent unpin has withdrawn it
		return c.client.ConfirmKept(ctx, before)
	}
	// A reader may pin but not unpin, and the pin is harmless on a run that is kept anyway.
	if err := c.client.RemoveObjects(ctx, pins); !errors.Is(err, quorum.ErrDenied) {
		return err
	}
	return nil
}

// saveMark saves a mark that covers the streams of run.
func (c *Catalog) saveMark(ctx context.Context, run *quorum.Run) error {
	restoredTag, err := c.client.GetRestoredTag(ctx, run)
	if err != nil {
		return err
	}
	mark := object.Key{Run: run.Name, Kind: object.KindRecord, Name: markRecord + "/" + restoredTag + rand.Text()}
	if err := c.client.PutRecord(ctx, run.Name, mark.Name, run.EncodeCoverage()); err != nil {
		return err
	}
	return c.client.CopyCoverage(ctx, run, mark)
}

// UnpinRun withdraws all pins of a run, or those that a combination has on its runs.
func (c *Catalog) UnpinRun(ctx context.Context, name string) error {
	found, err := c.findPinned(ctx, name)
	if err != nil {
		return err
	}
	if found.isImported {
		if err := os.Remove(getSibling(found.archivePath, pinExtension)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	if !found.isCombination() {
		return found.changeRuns(ctx, c.client.Unpin)
	}
	ownedPinNames, err := c.findUntaggedPinOwnership(ctx, found)
	if err != nil {
		return err
	}
	var pinnedCount atomic.Int64
	tag := found.getPinTag()
	err = found.changeRuns(ctx, func(ctx context.Context, runName string) error {
		run, err := c.getVerifiedRun(ctx, runName)
		if err != nil {
			return err
		}
		isOwn := func(pinName string) bool {
			return strings.HasPrefix(pinName, tag) || strings.HasPrefix(pinName, markPinTag) || slices.Contains(ownedPinNames[runName], pinName)
		}
		if len(listPins(run, func(pinName string) bool { return !isOwn(pinName) })) > 0 {
			pinnedCount.Add(1)
		}
		return c.client.RemoveObjects(ctx, listPins(run, isOwn))
	})
	if err == nil && pinnedCount.Load() > 0 {
		c.notify("other pins still keep %d of the runs of %q; 'reprise ls' shows them, and 'reprise unpin RUN' withdraws all pins of one", pinnedCount.Load(), name)
	}
	return err
}

// findPinned is findRemovable, except that the name of a combination stands for all runs that it has ever had, also if some are gone.
func (c *Catalog) findPinned(ctx context.Context, name string) (*target, error) {
	found, err := c.findRemovable(ctx, name)
	if c.client == nil || name == "" || err == nil && found.alias == "" || err != nil && !errors.Is(err, ErrNotFound) {
		return found, err
	}
	named, listErr := c.getVerifiedRun(ctx, name)
	if listErr != nil || !hasRecord(named, aliasPrefix) {
		return found, cmp.Or(err, listErr)
	}
	runs, err := c.getRuns(ctx, listMemberNames(listSummaries(named, aliasPrefix)))
	return &target{runs: runs, alias: name}, err
}

// listUntaggedPinNames returns sorted names. Those of the copies in other groups are not repeated.
func listUntaggedPinNames(run *quorum.Run) (pinNames []string) {
	for _, pin := range listPins(run, isUntaggedPin) {
		pinNames = append(pinNames, pin.Name)
	}
	slices.Sort(pinNames)
	return slices.Compact(pinNames)
}

// hasEqualUntaggedPins reports whether they all cover the same starts. Otherwise nothing tells which a combination may withdraw.
func hasEqualUntaggedPins(run *quorum.Run) bool {
	pins := listPins(run, isUntaggedPin)
	return !slices.ContainsFunc(pins, func(pin quorum.Object) bool { return pin.Head != pins[0].Head })
}

// findUntaggedPinOwnership returns, by run name, the pins without a tag that go with those of the combination. An earlier
// release saved one in each run and in the name whenever it pinned a combination, so a run with more has another reason to stay.
func (c *Catalog) findUntaggedPinOwnership(ctx context.Context, found *target) (map[string][]string, error) {
	aliasRuns, err := c.listAliasRuns(ctx)
	lacksUntaggedPin := func(run *quorum.Run) bool { return len(listPins(run, isUntaggedPin)) == 0 }
	ownedNames, isShared, ownCount := map[string][]string{}, map[string]bool{}, 0
	for _, run := range slices.DeleteFunc(aliasRuns, lacksUntaggedPin) {
		if alias, _ := FindAlias(run); run.Name == found.alias || alias.Recording == found.getID() {
			ownCount += len(listUntaggedPinNames(run))
			ownedNames[run.Name] = listUntaggedPinNames(run)
		} else {
			for _, name := range alias.Runs {
				isShared[name] = true
			}
		}
	}
	if found.alias == "" && !slices.ContainsFunc(found.runs, func(run *quorum.Run) bool { return hasPinWithTag(run, found.getPinTag()) }) {
		var pinCounts []int // it may have been pinned by its ID
		for _, run := range found.runs {
			pinCounts = append(pinCounts, len(listUntaggedPinNames(run)))
		}
		ownCount = max(ownCount, slices.Min(pinCounts))
	}
	maps.DeleteFunc(ownedNames, func(name string, _ []string) bool { return name != found.alias || isShared[name] })
	for _, run := range found.runs {
		// A run with a pin of its own keeps all, so that the repetition of an interrupted unpin cannot withdraw the last.
		switch pinNames := listUntaggedPinNames(run); {
		case !isShared[run.Name] && len(pinNames) <= ownCount:
			ownedNames[run.Name] = pinNames
		case isShared[run.Name] && len(pinNames) > ownCount && hasEqualUntaggedPins(run): // the last combination must not take these for the run's own
			ownedNames[run.Name] = pinNames[:ownCount]
		}
	}
	return ownedNames, err
}
