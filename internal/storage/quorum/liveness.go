package quorum

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// streamAges is StreamAges for one stream, from the copies in a listing.
type streamAges struct {
	highest, saved, lease time.Duration
	copyCount             int
}

func (a *streamAges) addCopy(data []byte) {
	listed, isValid := storerpc.DecodeListedAge(data)
	if !isValid {
		return
	}
	a.highest, a.saved, a.copyCount = max(a.highest, listed.Age), max(a.saved, min(a.highest, listed.Age)), a.copyCount+1
	if listed.LeaseAge > 0 {
		a.lease = min(cmp.Or(a.lease, listed.LeaseAge), listed.LeaseAge)
	}
}

func newStreamAges(isComplete bool) StreamAges {
	return StreamAges{map[string]time.Duration{}, map[string]time.Duration{}, map[string]time.Duration{}, isComplete, time.Now()}
}

// GetListedAges is Client.GetStreamAges as of the listing, which usually lacks the slowest store.
// isKnown is false unless two stores have reported an age for each stream.
func (r *Run) GetListedAges() (ages StreamAges, isKnown bool) {
	ages, isKnown = newStreamAges(true), len(r.Streams) > 0
	ages.Time = r.listingTime
	for _, stream := range r.Streams {
		ages.Saved[stream.Name], ages.Highest[stream.Name] = stream.ages.saved, stream.ages.highest
		if stream.ages.lease > 0 {
			ages.Lease[stream.Name] = stream.ages.lease
		}
		// A copy in a later generation is younger than its original.
		ages.IsComplete, isKnown = ages.IsComplete && stream.ages.copyCount == GroupSize,
			isKnown && stream.ages.copyCount >= 2 && stream.Generation == 0
	}
	return ages, isKnown
}

// FindStreamAges returns the listed ages of run, and asks the stores only if those are not known.
func (c *Client) FindStreamAges(ctx context.Context, run *Run) (StreamAges, error) {
	if ages, isKnown := run.GetListedAges(); isKnown {
		return ages, nil
	}
	return c.GetStreamAges(ctx, run)
}

// HasLease reports whether the writer of a listed stream has renewed its lease within maxAge before the listing, and after its last append.
func (o Object) HasLease(maxAge time.Duration) bool {
	return o.ages.lease > 0 && o.ages.lease <= min(maxAge, o.ages.highest)
}

// SupportsLeases reports whether every store that the client has reached understands leases. Any other could take a leased
// stream's host for lost.
func (c *Client) SupportsLeases() bool {
	for _, group := range c.getGroups() {
		for _, member := range group.members {
			if status := member.getStatus(); status.hasAnswered && status.protocolLevel == 0 {
				return false
			}
		}
	}
	return true
}

// RenewLeases stands for a heartbeat in each of the streams of writers, with one request for each store of their groups.
// For each writer whose lease has reached two stores, it returns the number of leases that those have.
func (c *Client) RenewLeases(ctx context.Context, writers []*StreamWriter) map[*StreamWriter]uint64 {
	byGroup, payloads := map[*group][]*StreamWriter{}, map[*group]*object.Encoder{}
	for _, w := range writers {
		w.mutex.Lock()
		byGroup[w.group] = append(byGroup[w.group], w)
		if payloads[w.group] == nil {
			payloads[w.group] = &object.Encoder{}
		}
		payloads[w.group].PutKey(w.window.key)
		w.mutex.Unlock()
	}
	var mutex sync.Mutex
	leaseCounts := map[*StreamWriter]uint64{}
	c.visitConcurrently(ctx, slices.Collect(maps.Keys(byGroup)), func(ctx context.Context, g *group) error {
		request := storerpc.Request{Method: storerpc.MethodRenewLeases, Payload: [][]byte{payloads[g].Buffer}}
		responses, err := c.askGroup(ctx, g, request, 0, false)
		if err != nil || g.isDraining.Load() {
			return err
		}
		mutex.Lock()
		defer mutex.Unlock()
		for _, w := range byGroup[g] {
			for _, response := range responses {
				leaseCounts[w] = max(leaseCounts[w], (&object.Decoder{Buffer: response}).GetUint())
			}
		}
		return nil
	})
	return leaseCounts
}
