package quorum

// An object with storerpc.HasTwoCopies goes to the third store only while one of its two fails or is late. Any two
// stores therefore still include one that has it, so listings and reads need no more stores than for other objects.

import (
	"context"
	"slices"
	"sync"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

const (
	// spareDelay is how long a write waits for its two stores before it also goes to the spare.
	spareDelay = time.Second
	// lateDuration is how long writes do not wait for a store that has missed spareDelay.
	lateDuration = 10 * time.Second
)

// findSpare returns the index of the member that need not have key, or -1.
func (g *group) findSpare(key object.Key) int {
	if !storerpc.HasTwoCopies(key) {
		return -1
	}
	return slices.IndexFunc(g.members[:], func(candidate *member) bool {
		return storerpc.IsSpare(key, candidate.name, g.members[0].name, g.members[1].name, g.members[2].name)
	})
}

func (m *member) isLate() bool {
	lateTime := m.lateTime.Load()
	return m.isDown.Load() || lateTime != nil && time.Since(*lateTime) < lateDuration
}

// delaySpare returns a writeFunc that calls write for the spare of key only once another store has failed or is late.
func (g *group) delaySpare(key object.Key, write writeFunc) writeFunc {
	spareIndex := g.findSpare(key)
	if spareIndex < 0 {
		return write
	}
	spare := g.members[spareIndex]
	if slices.ContainsFunc(g.members[:], func(other *member) bool { return other != spare && other.isLate() }) {
		return write
	}
	isNeeded := make(chan struct{})
	releaseSpare := sync.OnceFunc(func() { close(isNeeded) })
	return func(ctx context.Context, target *member, key object.Key) (*storerpc.Response, error) {
		if target == spare {
			select {
			case <-isNeeded:
			case <-time.After(2 * spareDelay): // the two confirmations do not form a quorum
				releaseSpare()
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			return write(ctx, target, key)
		}
		timer := time.AfterFunc(spareDelay, func() {
			target.lateTime.Store(new(time.Now()))
			releaseSpare()
		})
		defer timer.Stop()
		response, err := write(ctx, target, key)
		if err != nil {
			releaseSpare()
		}
		return response, err
	}
}
