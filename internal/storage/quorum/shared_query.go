package quorum

// A pass of a store's maintenance asks every store of the fleet about the tombstones of thousands of runs at once.

import (
	"context"
	"slices"
	"sync"

	"reprise/internal/base/stall"
	"reprise/internal/storage/object"
)

const (
	// maxSharedObjectCount is the most objects for which a call of SelectRemoved shares its request.
	maxSharedObjectCount = 4
	// maxOwnQueryCount is the number of such requests in flight from which further calls wait and share the next.
	maxOwnQueryCount = 4
)

// removalQueries lets concurrent calls share a request. Each request starts after all its calls have.
type removalQueries struct {
	mutex        sync.Mutex
	runningCount int
	next         *removalQuery // nil unless some call waits
}

type removalQuery struct {
	objects []object.Info
	done    chan struct{} // is closed once the other fields are set
	removed map[object.Removal]bool
	err     error
}

// SelectRemoved returns those of objects for which two stores have a tombstone. It fails if that depends on a store
// that does not answer.
func (c *Client) SelectRemoved(ctx context.Context, objects []object.Info) ([]object.Info, error) {
	if len(objects) == 0 || len(objects) > maxSharedObjectCount {
		return c.selectRemovedIn(ctx, c.getGroups(), objects)
	}
	queries := &c.groupSet.removalQueries
	queries.mutex.Lock()
	if queries.runningCount < maxOwnQueryCount {
		queries.runningCount++
		queries.mutex.Unlock()
		defer c.startNextRemovalQuery()
		return c.selectRemovedIn(ctx, c.getGroups(), objects)
	}
	if queries.next == nil {
		queries.next = &removalQuery{done: make(chan struct{}), removed: map[object.Removal]bool{}}
	}
	query := queries.next
	query.objects = append(query.objects, objects...)
	queries.mutex.Unlock()
	select {
	case <-query.done:
	case <-ctx.Done():
		return nil, stall.GetError(ctx)
	}
	if query.err != nil { // the stores may have differed about the object of another call
		return c.selectRemovedIn(ctx, c.getGroups(), objects)
	}
	isPresent := func(info object.Info) bool { return !query.removed[object.NewRemoval(info)] }
	return slices.DeleteFunc(slices.Clone(objects), isPresent), nil
}

// startNextRemovalQuery follows the end of a request.
func (c *Client) startNextRemovalQuery() {
	queries := &c.groupSet.removalQueries
	queries.mutex.Lock()
	defer queries.mutex.Unlock()
	query := queries.next
	if queries.next = nil; query == nil {
		queries.runningCount--
		return
	}
	go func() {
		defer c.startNextRemovalQuery()
		defer close(query.done)
		// A store that is asked twice about one object would count as two witnesses.
		isAsked := map[object.Removal]bool{}
		distinct := slices.DeleteFunc(query.objects, func(info object.Info) bool {
			removal := object.NewRemoval(info)
			defer func() { isAsked[removal] = true }()
			return isAsked[removal]
		})
		var removed []object.Info
		removed, query.err = c.selectRemovedIn(context.Background(), c.getGroups(), distinct) // each call has a timeout
		for _, info := range removed {
			query.removed[object.NewRemoval(info)] = true
		}
	}()
}
