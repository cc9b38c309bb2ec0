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
func newFollowerName(run *quorum.Run) string {
	term := 0
	for _, window := range ListWindows(run) {
		term = max(term, getFollowerTerm(getFollowerName(window)))
	}
	return fmt.Sprint(term+1, ".", rand.Text())
}

// isSuperseded reports whether the run has a greater follower, or had one that has removed windows of this one.
func (f *Follower) isSuperseded(listing followerListing) bool {
	ownCount := int64(0)
	for _, window := range ListWindows(listing.run) {
		name := getFollowerName(window)
		order := cmp.Or(cmp.Compare(getFollowerTerm(name), getFollowerTerm(f.name)), cmp.Compare(name, f.name))
		if order > 0 {
			return true
		}
		if order == 0 {
			ownCount++
		}
	}
	return ownCount < listing.savedWindowCount
}

// removeUnusedWindows frees those of windows whose follower has published nothing: it was lost, or the run has passed unopened.
func (f *Follower) removeUnusedWindows(ctx context.Context, run *quorum.Run, windows []quorum.Object) error {
	isUsed := map[string]bool{}
	for _, record := range run.Records {
		if _, follower, isDone := strings.Cut(record.Name, doneSuffix); isDone && strings.HasPrefix(record.Name, repackPrefix) {
			isUsed[follower] = true
		}
	}
	isPublished := func(window quorum.Object) bool { return isUsed[getFollowerName(window)] }
	return f.catalog.client.RemoveObjects(ctx, slices.DeleteFunc(windows, isPublished))
}

// removeOwnWindows is removeUnusedWindows for a follower that is superseded. It lists the run again, since it may have published meanwhile.
func (f *Follower) removeOwnWindows(ctx context.Context) error {
	run, err := f.catalog.getVerifiedRun(ctx, f.runName)
	if err != nil {
		return err
	}
	isForeign := func(window quorum.Object) bool { return getFollowerName(window) != f.name }
	return f.removeUnusedWindows(ctx, run, slices.DeleteFunc(ListWindows(run), isForeign))
}
