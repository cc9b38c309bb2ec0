package recording

// The stores do not agree on a run's follower. One that was only paused finds a successor when it resumes, and two may start at once.
// Followers are therefore totally ordered by name, and one ends when it sees a window of a greater one. No clock is involved.

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/storage/quorum"
)

func getFollowerName(window quorum.Object) string { return path.Base(path.Dir(window.Name)) }

// getFollowerTerm returns the number with which name starts, or 0 for a follower of release 0.2.0.
func getFollowerTerm(name string) int {
	prefix, _, _ := strings.Cut(name, ".")
	term, _ := strconv.Atoi(prefix)
	return term
}

// newFollowerName returns a name that is greater than that of each follower with a window in run.
// It has the form TERM.LINEAGE.RANDOM. An empty lineage starts a new one.
func newFollowerName(run *quorum.Run, lineage string) string {
	const randomSize = 13
	term := 0
	for _, window := range ListWindows(run) {
		term = max(term, getFollowerTerm(getFollowerName(window)))
	}
	return fmt.Sprint(term+1, ".", cmp.Or(lineage, rand.Text()[:randomSize]), ".", rand.Text()[:randomSize])
}

// getLineage returns what the name of a follower shares with those of the followers that inherit its windows.
func getLineage(name string) string {
	if parts := strings.Split(name, "."); len(parts) > 1 {
		return parts[1]
	}
	return name
}

// compareFollower returns a positive number if the follower of that name is greater than this one.
func (f *Follower) compareFollower(name string) int {
	return cmp.Or(cmp.Compare(getFollowerTerm(name), getFollowerTerm(f.name)), cmp.Compare(name, f.name))
}

// isSuperseded reports whether the run has a greater follower, or had one that has removed windows of this one.
func (f *Follower) isSuperseded(listing followerListing) bool {
	ownCount := int64(len(f.sweep.isOwnRemoved))
	for _, window := range ListWindows(listing.run) {
		order := f.compareFollower(getFollowerName(window))
		if order > 0 {
			return true
		}
		if order == 0 && !isStateWindow(window) && !f.sweep.isOwnRemoved[window.Name] {
			ownCount++
		}
	}
	return ownCount < listing.savedWindowCount || !hasWindows(listing.run, f.isInherited)
}

// removeUnusedWindows frees those of windows whose lineage has published nothing: it was lost, or the run has passed unopened.
// It also frees the states.
func (f *Follower) removeUnusedWindows(ctx context.Context, run *quorum.Run, windows []quorum.Object) error {
	isUsed := map[string]bool{}
	for _, record := range run.Records {
		if _, follower, isDone := strings.Cut(record.Name, doneSuffix); isDone && strings.HasPrefix(record.Name, repackPrefix) {
			isUsed[getLineage(follower)] = true
		}
	}
	isPublished := func(window quorum.Object) bool {
		return isUsed[getLineage(getFollowerName(window))] && !isStateWindow(window)
	}
	return f.catalog.client.RemoveObjects(ctx, slices.DeleteFunc(windows, isPublished))
}

// removeOwnWindows is removeUnusedWindows for a follower that is superseded. It lists the run again, since it may have published meanwhile.
func (f *Follower) removeOwnWindows(ctx context.Context) error {
	run, err := f.catalog.getVerifiedRun(ctx, f.runName)
	if err != nil {
		return err
	}
	isForeign := func(window quorum.Object) bool { return getFollowerName(window) != f.name }
	if slices.ContainsFunc(ListWindows(run), func(window quorum.Object) bool {
		name := getFollowerName(window)
		return getLineage(name) == getLineage(f.name) && getFollowerTerm(name) > getFollowerTerm(f.name)
	}) {
		return nil // a successor may have inherited them
	}
	return f.removeUnusedWindows(ctx, run, slices.DeleteFunc(ListWindows(run), isForeign))
}
