// Package visibility decides, for a store, what a certificate that is limited to hosts or labels may see.
//
// A run is visible if all its scripts are within the scope, since its pack, index and checkpoints mix them. Any script
// can join a run later. A decision therefore covers the streams only as far as it has read them, and of the other
// objects only those that existed before it listed the streams (decision.go).
package visibility

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/fleet/pki"
	"reprise/internal/recording"
	"reprise/internal/recording/activity"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const (
	// maxGrantCount and grantLifetime bound the memory of the cached decisions.
	maxGrantCount = 1024
	grantLifetime = 10 * time.Minute
	// maxDecisionAge is how long a decision answers questions that return no recorded data.
	maxDecisionAge = time.Second
	concurrency    = 32
)

// RunSearch serves storerpc.MethodSearchRuns.
type RunSearch func(ctx context.Context, query []byte) ([]byte, error)

// StartSearch serves storerpc.MethodSearchStarts from the starts that isVisible accepts.
type StartSearch func(ctx context.Context, query []byte, isVisible activity.Filter) ([]byte, error)

// Checker implements store.Visibility. It is safe for concurrent use.
type Checker struct {
	catalog      *recording.Catalog
	client       *quorum.Client
	searchRuns   RunSearch
	searchStarts StartSearch
	provenances  provenanceCache

	mutex  sync.Mutex
	grants map[grantKey]*grant
}

type grantKey struct {
	scope pki.Scope
	run   string
}

// grant is what the decisions about one run have shown since the last one that hid it.
type grant struct {
	grantKey
	creationTime time.Time

	mutex        sync.Mutex
	decisionTime time.Time
	verdict      verdict
	// ends has the zero Position for a hidden object.
	ends map[object.Key]object.Position
	// blobs has the hashes of the links in isLinkKnown, except those of unreadLinks.
	blobs       map[object.Hash]bool
	isLinkKnown map[object.Key]bool
	unreadLinks []quorum.Object
}

// NewChecker returns a checker. The catalog's client needs a store's identity.
func NewChecker(catalog *recording.Catalog, searchRuns RunSearch, searchStarts StartSearch) *Checker {
	return &Checker{
		catalog: catalog, client: catalog.GetOptions().Client, searchRuns: searchRuns, searchStarts: searchStarts,
		grants: map[grantKey]*grant{},
	}
}

// lockGrant returns a grant whose mutex the caller unlocks.
func (c *Checker) lockGrant(scope pki.Scope, run string) *grant {
	key := grantKey{scope, run}
	c.mutex.Lock()
	found := c.grants[key]
	if found == nil || time.Since(found.creationTime) > grantLifetime {
		for other := range c.grants { // a random one
			if len(c.grants) < maxGrantCount {
				break
			}
			delete(c.grants, other)
		}
		found = &grant{grantKey: key, creationTime: time.Now()}
		c.grants[key] = found
	}
	c.mutex.Unlock()
	found.mutex.Lock()
	return found
}

// refreshGrant decides about objects, which must exist already. If that is nil, it decides about all of the run.
func (c *Checker) refreshGrant(ctx context.Context, g *grant, objects []object.Info) error {
	startTime := time.Now()
	if objects == nil {
		runs, err := c.listRuns(ctx, []string{g.run})
		if err != nil {
			return err
		}
		for _, listed := range runs[0].ListObjects() {
			objects = append(objects, listed.Info)
		}
	}
	decisions, err := c.decideRuns(ctx, g.scope, []string{g.run}, map[string][]object.Info{g.run: objects})
	if err != nil {
		return err
	}
	latest := decisions[0]
	if g.ends == nil || latest.verdict != verdictVisible {
		g.ends, g.blobs, g.isLinkKnown = map[object.Key]object.Position{}, map[object.Hash]bool{}, map[object.Key]bool{}
		g.unreadLinks = nil
	}
	g.decisionTime, g.verdict = startTime, latest.verdict
	maps.Copy(g.ends, latest.ends)
	for _, link := range latest.links {
		if !g.isLinkKnown[link.Key] {
			g.isLinkKnown[link.Key], g.unreadLinks = true, append(g.unreadLinks, link)
		}
	}
	return nil
}

// selectEnds returns the visible end of each of objects.
func selectEnds(decided map[object.Key]object.Position, objects []object.Info) []object.Position {
	ends := make([]object.Position, len(objects))
	for index, info := range objects {
		if ends[index] = decided[info.Key]; ends[index].Size >= info.Size {
			ends[index] = info.Position // this store may have less of a stream than the others
		}
	}
	return ends
}

// coversObjects reports whether the grant shows neededSize bytes of each of objects, or has just hidden the object.
func (g *grant) coversObjects(objects []object.Info, neededSize uint64) bool {
	isRecent := time.Since(g.decisionTime) < maxDecisionAge
	return !slices.ContainsFunc(objects, func(info object.Info) bool {
		end, isDecided := g.ends[info.Key]
		isHidden := isDecided && end.Size == 0 && info.Kind != object.KindStream
		return end.Size < min(info.Size, neededSize) && (!isHidden || !isRecent)
	})
}

// FindListedEnds implements store.Visibility.
func (c *Checker) FindListedEnds(
	ctx context.Context, scope pki.Scope, objects []object.Info, areRunsNamed bool,
) ([]object.Position, error) {
	var names []string
	objectsByRun := map[string][]object.Info{}
	for _, info := range objects {
		if objectsByRun[info.Run] == nil && (areRunsNamed || !recording.IsFailureGroup(info.Run)) {
			names = append(names, info.Run)
		}
		objectsByRun[info.Run] = append(objectsByRun[info.Run], info)
	}
	slices.Sort(names)
	decisions, err := c.decideRuns(ctx, scope, names, objectsByRun)
	decided := map[object.Key]object.Position{}
	for _, found := range decisions {
		maps.Copy(decided, found.ends)
	}
	return selectEnds(decided, objects), err
}

// FindRunEnds implements store.Visibility.
func (c *Checker) FindRunEnds(
	ctx context.Context, scope pki.Scope, objects []object.Info, neededSize uint64,
) (_ []object.Position, isHidden bool, err error) {
	g := c.lockGrant(scope, objects[0].Run)
	defer g.mutex.Unlock()
	if neededSize != 0 && len(g.ends) == 0 { // a reader goes on to the other objects
		err = c.refreshGrant(ctx, g, nil)
	}
	if err == nil && (neededSize == 0 || !g.coversObjects(objects, neededSize)) {
		err = c.refreshGrant(ctx, g, objects)
	}
	return selectEnds(g.ends, objects), g.verdict == verdictHidden, err
}

// IsRunVisible implements store.Visibility.
func (c *Checker) IsRunVisible(ctx context.Context, scope pki.Scope, run string) (bool, error) {
	g := c.lockGrant(scope, run)
	defer g.mutex.Unlock()
	if g.verdict != verdictVisible || time.Since(g.decisionTime) > maxDecisionAge {
		if err := c.refreshGrant(ctx, g, []object.Info{}); err != nil {
			return false, err
		}
	}
	return g.verdict == verdictVisible, nil
}

// IsWritable implements store.Visibility.
func (*Checker) IsWritable(key object.Key) bool { return recording.IsWrittenByScopedReader(key) }

// IsBlobVisible implements store.Visibility. A hash is no capability: people paste the IDs of recordings into tickets.
func (c *Checker) IsBlobVisible(ctx context.Context, scope pki.Scope, hash object.Hash, run string) (bool, error) {
	for _, refreshes := range []bool{false, true} {
		if isLinked, err := c.isBlobLinked(ctx, scope, hash, run, refreshes); isLinked || err != nil {
			return isLinked, err
		}
	}
	provenance, err := c.getRecordingProvenance(ctx, recording.Hash(hash))
	return err == nil && isWithinScope(provenance, scope), err
}

func (c *Checker) isBlobLinked(
	ctx context.Context, scope pki.Scope, hash object.Hash, run string, refreshes bool,
) (bool, error) {
	if run == "" {
		return false, nil
	}
	g := c.lockGrant(scope, run)
	defer g.mutex.Unlock()
	if refreshes && !g.blobs[hash] {
		if err := c.refreshGrant(ctx, g, nil); err != nil {
			return false, err
		}
	}
	for !g.blobs[hash] && len(g.unreadLinks) > 0 {
		links := g.unreadLinks[:min(len(g.unreadLinks), concurrency)]
		contents, err := parallel.MapSlice(ctx, links, c.readLink)
		if err != nil {
			return false, err
		}
		for _, hashes := range contents {
			for _, linked := range hashes {
				g.blobs[linked] = true
			}
		}
		g.unreadLinks = g.unreadLinks[len(links):]
	}
	return g.blobs[hash], nil
}
