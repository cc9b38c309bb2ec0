package traffic

import (
	"context"
	"maps"
	"math"
	"runtime"
	"slices"

	"reprise/internal/base/parallel"
	"reprise/internal/model/descriptor"
)

// FindReleaseTimes returns the monotonic time at which the last recorded holder of each of sockets closed it or ended.
// That is math.MaxInt64 if a gap may hide the close.
func (r *Resolver) FindReleaseTimes(ctx context.Context, sockets map[descriptor.ID]bool) (map[descriptor.ID]int64, error) {
	readings, err := r.listHolderReadings(ctx, sockets)
	if err != nil {
		return nil, err
	}
	err = parallel.RunWithLimit(ctx, len(readings), runtime.GOMAXPROCS(0), func(ctx context.Context, index int) error {
		return readings[index].readUsages(ctx, r.source, false)
	})
	releaseTimes := map[descriptor.ID]int64{}
	for _, reading := range readings {
		for id, used := range reading.open {
			if releaseTimes[id] = max(releaseTimes[id], used.releaseTime); used.gapTime != 0 {
				releaseTimes[id] = math.MaxInt64
			}
		}
	}
	return releaseTimes, err
}

// listHolderReadings returns a reading of each process that has created or inherited one of sockets.
func (r *Resolver) listHolderReadings(ctx context.Context, sockets map[descriptor.ID]bool) ([]*usageReading, error) {
	readings, families := map[int]*usageReading{}, map[*family]bool{}
	addHolder := func(process int, id descriptor.ID) {
		if readings[process] == nil {
			readings[process] = &usageReading{process: process, open: map[descriptor.ID]*usage{}, ignoresTransfers: true}
		}
		readings[process].open[id] = &usage{}
	}
	for id := range sockets {
		addHolder(int(id.Process), id)
		families[r.families[id.Process]] = true
	}
	for current := range families {
		for _, child := range current.members[1:] {
			table, err := r.source.NewStartTable(ctx, child)
			if err != nil {
				return nil, err
			}
			for _, description := range table.All() {
				if isShareable(description) && sockets[description.ID] {
					addHolder(child, description.ID)
				}
			}
		}
	}
	return slices.Collect(maps.Values(readings)), nil
}
