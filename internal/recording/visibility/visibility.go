// Package visibility decides, for a store, what a certificate that is limited to hosts or labels may see.
//
// A run is visible if all its scripts are within the scope, since its pack, index and checkpoints mix them. Any script can join a run
// later, so a decision covers only the objects that the run had before it, and the streams as far as it has read them.
package visibility

import (
	"context"
	"fmt"
	"slices"
	"sync"

	"reprise/internal/base/parallel"
	"reprise/internal/fleet/pki"
	"reprise/internal/model/event"
	"reprise/internal/recording"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

const (
	// maxGrantCount bounds the cached decisions.
	maxGrantCount  = 4096
	runConcurrency = 32
)

// Checker implements store.Visibility. It is safe for concurrent use.
type Checker struct {
	catalog *recording.Catalog
	client  *quorum.Client

	mutex  sync.Mutex
	grants map[grantKey]*grant
}

type grantKey struct {
	scope pki.Scope
	run   string
}

// grant is the visible part of one run.
type grant struct {
	grantKey
	mutex sync.Mutex
	// isVisible is the latest decision. What an earlier one has shown stays in blobs.
	isVisible      bool
	objects        map[object.Key]quorum.Object
	isOwnRecording map[recording.Hash]bool
	scripts        *recording.ScriptLister
	isLinkRead     map[object.Key]bool
	blobs          map[object.Hash]bool
}

// NewChecker returns a checker. The catalog's client needs a store's identity.
func NewChecker(catalog *recording.Catalog) *Checker {
	return &Checker{catalog: catalog, client: catalog.GetOptions().Client, grants: map[grantKey]*grant{}}
}

// lockGrant returns a grant whose mutex the caller unlocks.
func (c *Checker) lockGrant(scope pki.Scope, run string) *grant {
	key := grantKey{scope, run}
	c.mutex.Lock()
	found := c.grants[key]
	if found == nil {
		if len(c.grants) >= maxGrantCount {
			clear(c.grants)
		}
		found = &grant{
			grantKey: key, isOwnRecording: map[recording.Hash]bool{}, scripts: c.catalog.NewScriptLister(),
			isLinkRead: map[object.Key]bool{}, blobs: map[object.Hash]bool{},
		}
		c.grants[key] = found
	}
	c.mutex.Unlock()
	found.mutex.Lock()
	return found
}

func (c *Checker) refreshGrant(ctx context.Context, g *grant) error {
	g.isVisible, g.objects = false, map[object.Key]quorum.Object{}
	// A listing is not atomic. The second has all streams from which an object of the first was derived.
	var listings [2]*quorum.Run
	for index := range listings {
		run, err := c.client.GetRun(ctx, g.run)
		if err != nil {
			return err
		} else if !run.IsVerified {
			return fmt.Errorf("list run %q: %w", g.run, quorum.ErrNoQuorum)
		}
		listings[index] = run
	}
	scripts, err := g.scripts.ListScripts(ctx, listings[1])
	isOutside := func(root event.Process) bool {
		return !g.scope.Includes(root.Script.Host, recording.ListLabels(root.Script))
	}
	if err != nil || len(listings[1].Streams) == 0 || len(scripts) == 0 || slices.ContainsFunc(scripts, isOutside) {
		g.scripts = c.catalog.NewScriptLister() // the scripts that it has seen may be removed
		return err
	}
	own, err := c.catalog.SelectOwnObjects(ctx, listings[0], g.isOwnRecording)
	own = slices.DeleteFunc(own, func(listed quorum.Object) bool { return listed.Kind == object.KindStream })
	for _, listed := range append(own, listings[1].Streams...) {
		listed.Data = nil
		g.objects[listed.Key] = listed
	}
	g.isVisible = true
	return err
}

// FindVisibleEnds implements store.Visibility.
func (c *Checker) FindVisibleEnds(ctx context.Context, scope pki.Scope, objects []object.Info) ([]object.Position, error) {
	var starts []int
	for index := range objects {
		if index == 0 || objects[index].Run != objects[index-1].Run {
			starts = append(starts, index)
		}
	}
	ends, limits := make([]object.Position, len(objects)), append(slices.Clone(starts), len(objects))
	return ends, parallel.RunWithLimit(ctx, len(starts), runConcurrency, func(ctx context.Context, index int) error {
		return c.findEndsInRun(ctx, scope, objects[limits[index]:limits[index+1]], ends[limits[index]:])
	})
}

func (c *Checker) findEndsInRun(ctx context.Context, scope pki.Scope, objects []object.Info, ends []object.Position) error {
	if objects[0].Run == "" {
		return nil
	}
	if recording.IsFailureGroup(objects[0].Run) { // an empty record has only a time, and the others name a run
		for index, info := range objects {
			if info.Size == object.EntryOverhead {
				ends[index] = info.Position
			}
		}
		return nil
	}
	g := c.lockGrant(scope, objects[0].Run)
	defer g.mutex.Unlock()
	if slices.ContainsFunc(objects, func(info object.Info) bool { return g.objects[info.Key].Size < info.Size }) {
		if err := c.refreshGrant(ctx, g); err != nil {
			return err
		}
	}
	for index, info := range objects {
		// This store may have less of a stream than the others.
		if ends[index] = g.objects[info.Key].Position; ends[index].Size >= info.Size && ends[index].Length > info.Length {
			ends[index] = info.Position
		}
	}
	return nil
}

// IsBlobVisible implements store.Visibility.
func (c *Checker) IsBlobVisible(ctx context.Context, scope pki.Scope, hash object.Hash, runs []string) (bool, error) {
	if isFound, err := c.searchBlob(ctx, scope, hash, runs, false); isFound || err != nil {
		return isFound, err
	}
	// A listing reads the manifests of runs that it has not opened.
	owner, err := c.catalog.FindOnlyRun(ctx, recording.Hash(hash))
	if err != nil {
		return false, err
	} else if owner != "" {
		runs = append([]string{owner}, runs...)
	}
	return c.searchBlob(ctx, scope, hash, runs, true)
}

func (c *Checker) searchBlob(ctx context.Context, scope pki.Scope, hash object.Hash, runs []string, refreshes bool) (isFound bool, err error) {
	for index := 0; index < len(runs) && !isFound && err == nil; index++ {
		g := c.lockGrant(scope, runs[index])
		if refreshes {
			err = c.refreshGrant(ctx, g)
		}
		if err == nil && !g.blobs[hash] {
			err = c.readLinks(ctx, g)
		}
		isFound = g.blobs[hash] || g.isOwnRecording[recording.Hash(hash)]
		g.mutex.Unlock()
	}
	return isFound, err
}

// readLinks skips the links of manifests, which a limited reader can write with any hash.
func (c *Checker) readLinks(ctx context.Context, g *grant) error {
	var links []quorum.Object
	for key, listed := range g.objects {
		if key.Kind == object.KindLink && !g.isLinkRead[key] && !recording.IsManifestLink(key) {
			links = append(links, listed)
		}
	}
	contents, err := parallel.MapSlice(ctx, links, c.client.ReadLink)
	if err != nil {
		return err
	}
	for index, hashes := range contents {
		g.isLinkRead[links[index].Key] = true
		for _, hash := range hashes {
			g.blobs[hash] = true
		}
	}
	return nil
}

// MayWrite implements store.Visibility. It allows what sealing, marking and pinning a visible run need.
func (c *Checker) MayWrite(ctx context.Context, scope pki.Scope, key object.Key) (bool, error) {
	if key.Kind == object.KindLink && !recording.IsManifestLink(key) {
		return false, nil
	}
	g := c.lockGrant(scope, key.Run)
	defer g.mutex.Unlock()
	err := c.refreshGrant(ctx, g)
	return g.isVisible && err == nil, err
}
