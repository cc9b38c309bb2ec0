package quorum

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"reprise/internal/base/stall"
	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// QuarantinedRun is the part of a run that one store has quarantined.
type QuarantinedRun struct {
	StoreName   string `json:"store"`
	Run         string `json:"run"`
	StreamCount int    `json:"stream_count"`
	// StoredBytes omits blobs, which runs share.
	StoredBytes uint64 `json:"stored_bytes"`
	IsPinned    bool   `json:"pinned"`
}

// ListQuarantined returns the quarantined runs of each store that answers, by store and name. The error names the other stores.
func (c *Client) ListQuarantined(ctx context.Context) ([]QuarantinedRun, error) {
	refreshErr := c.RefreshGroups(ctx)
	runs, err := c.collectQuarantined(ctx, "")
	return runs, cmp.Or(err, refreshErr)
}

// FindQuarantined is ListQuarantined for one run, after a listing. It waits only briefly for a store that is frozen.
func (c *Client) FindQuarantined(ctx context.Context, run string) ([]QuarantinedRun, error) {
	ctx, cancel := stall.WithTimeout(ctx, c.timeout/5)
	defer cancel()
	return c.collectQuarantined(ctx, run)
}

// collectQuarantined asks each store for the run runName, or for all runs if that is "".
func (c *Client) collectQuarantined(ctx context.Context, runName string) ([]QuarantinedRun, error) {
	var members []*member
	for _, group := range c.getGroups() {
		members = append(members, group.members[:]...)
	}
	runs, failures := make([][]QuarantinedRun, len(members)), make([]error, len(members))
	var requests sync.WaitGroup
	for index, member := range members {
		requests.Go(func() { runs[index], failures[index] = c.listQuarantinedOn(ctx, member, runName) })
	}
	requests.Wait()
	return slices.Concat(runs...), joinErrors(failures)
}

func (c *Client) listQuarantinedOn(ctx context.Context, member *member, runName string) (runs []QuarantinedRun, err error) {
	for after, hasMore := (object.Key{}), true; hasMore; {
		response, err := c.callMember(ctx, member, &storerpc.Request{Method: storerpc.MethodListQuarantined, Run: runName, Key: after})
		if err != nil {
			return nil, member.wrapError(err)
		}
		for _, listed := range response.Objects {
			if listed.Run != after.Run {
				runs = append(runs, QuarantinedRun{StoreName: member.name, Run: listed.Run})
			}
			run := &runs[len(runs)-1]
			run.StoredBytes += listed.Size
			run.IsPinned = run.IsPinned || listed.Kind == object.KindPin
			if listed.Kind == object.KindStream {
				run.StreamCount++
			}
			after = listed.Key
		}
		hasMore = response.HasMore && len(response.Objects) > 0
	}
	return runs, nil
}

// RestoreQuarantined returns once what a store has quarantined of the given sorted runs is saved again.
func (c *Client) RestoreQuarantined(ctx context.Context, storeName string, runs ...string) error {
	restricted, err := c.WithStore(storeName)
	if err != nil {
		return err
	}
	var damageErr error
	for _, run := range runs {
		err := c.repeatUntilDone(ctx, storeName, storerpc.Request{Method: storerpc.MethodRestoreQuarantined, Run: run})
		if errors.Is(err, storerpc.CodeDamaged) {
			damageErr = errors.Join(damageErr, err)
		} else if err != nil {
			return err
		}
	}
	var repairErr error
	err = restricted.ScanNamedRuns(ctx, runs, nil, func(restored []*Run, _ bool) {
		for index := 0; index < len(restored) && repairErr == nil; index++ {
			repairErr = c.Repair(ctx, restored[index])
		}
	})
	return cmp.Or(err, repairErr, damageErr)
}

// DiscardQuarantined deletes what a store has quarantined of the given runs.
func (c *Client) DiscardQuarantined(ctx context.Context, storeName string, runs ...string) error {
	for _, run := range runs {
		if err := c.repeatUntilDone(ctx, storeName, storerpc.Request{Method: storerpc.MethodDiscardQuarantined, Run: run}); err != nil {
			return err
		}
	}
	return nil
}

// DeleteQuarantine deletes all that a store has quarantined, also if it is too damaged to be listed.
func (c *Client) DeleteQuarantine(ctx context.Context, storeName string) error {
	return c.repeatUntilDone(ctx, storeName, storerpc.Request{Method: storerpc.MethodDiscardQuarantined, Limit: storerpc.SelectAllRuns})
}

func (c *Client) repeatUntilDone(ctx context.Context, storeName string, request storerpc.Request) error {
	member, err := c.findMember(storeName)
	if err != nil {
		return err
	}
	for {
		response, err := c.callMember(ctx, member, new(request))
		if err != nil || !response.HasMore {
			return member.wrapError(err)
		}
	}
}

// HasQuarantine reports whether a store had a quarantine when it last answered GetStatus.
func (c *Client) HasQuarantine() bool {
	return slices.ContainsFunc(c.getGroups(), func(g *group) bool {
		return slices.ContainsFunc(g.members[:], func(m *member) bool { return m.hasQuarantine.Load() })
	})
}
