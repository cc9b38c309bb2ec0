package recording

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/storage/quorum"
)

// FetchRetention returns the shortest period after which stores that have room may expire a run. Two stores of any
// one group suffice for that, whatever the reader's own store.retention is. Options.Retention replaces the setting of
// a store that reports none.
func (c *Catalog) FetchRetention(ctx context.Context) time.Duration {
	return c.fetchPeriod(ctx, c.options.Retention, func(status *quorum.Status) time.Duration { return status.Retention })
}

// FetchMinRetention is FetchRetention for stores that are full.
func (c *Catalog) FetchMinRetention(ctx context.Context) time.Duration {
	local := cmp.Or(c.options.MinRetention, c.options.Retention)
	return c.fetchPeriod(ctx, local, func(status *quorum.Status) time.Duration {
		return cmp.Or(status.MinRetention, status.Retention)
	})
}

// periodGetter selects a setting of a store.
type periodGetter func(*quorum.Status) time.Duration

func (c *Catalog) fetchPeriod(ctx context.Context, local time.Duration, getPeriod periodGetter) time.Duration {
	client := c.client
	if client == nil {
		return local
	}
	groups := client.GetGroups()
	periods := make([]time.Duration, len(groups))
	var requests sync.WaitGroup
	for index, group := range groups {
		if periods[index] = local; !slices.Contains(client.GetAbsentGroups(), group.Name) {
			requests.Go(func() { periods[index] = fetchGroupRetention(ctx, client, group, local, getPeriod) })
		}
	}
	requests.Wait()
	return slices.Min(periods)
}

// fetchGroupRetention returns the median setting of the stores of group, or a lower bound if one does not answer.
func fetchGroupRetention(
	ctx context.Context, client *quorum.Client, group quorum.Group, local time.Duration, getPeriod periodGetter,
) time.Duration {
	const timeout, noAnswer = 3 * time.Second, -1
	ctx, cancel := stall.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make(chan time.Duration, len(group.Stores))
	for _, endpoint := range group.Stores {
		go func() {
			if status, err := client.GetStatus(ctx, endpoint.Name); err == nil {
				answers <- cmp.Or(getPeriod(&status), local)
			} else {
				answers <- noAnswer
			}
		}()
	}
	var periods []time.Duration
	for range group.Stores {
		period := <-answers
		if slices.Contains(periods, period) { // a frozen third store must not delay the listing
			return period
		}
		if period != noAnswer {
			periods = append(periods, period)
		}
	}
	if len(periods) == 0 {
		return local
	}
	slices.Sort(periods)
	return periods[len(periods)/quorum.GroupSize]
}
