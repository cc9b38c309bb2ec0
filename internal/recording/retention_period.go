package recording

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/storage/quorum"
)

// RetentionSettings are the settings of the stores that say when a run may expire.
type RetentionSettings struct {
	Retention, MinimumRetention time.Duration
	// FailureLimit is 0 if failures never expire.
	FailureLimit int
}

// FetchRetention returns the shortest period after which the stores may expire a run.
func (c *Catalog) FetchRetention(ctx context.Context) time.Duration {
	return c.FetchRetentionSettings(ctx).MinimumRetention
}

// FetchRetentionSettings returns the strictest settings on which two stores of any one group agree, whatever
// the reader's own are. Options.Retention replaces the setting of a store that reports none.
func (c *Catalog) FetchRetentionSettings(ctx context.Context) RetentionSettings {
	local := RetentionSettings{Retention: c.options.Retention, MinimumRetention: c.options.Retention}
	if c.client == nil {
		return local
	}
	var mutex sync.Mutex
	var byGroup []RetentionSettings
	var requests sync.WaitGroup
	for _, group := range c.client.GetGroups() {
		isAbsent := slices.ContainsFunc(c.client.GetAbsentGroups(), func(absent quorum.AbsentGroup) bool {
			return absent.Name == group.Name
		})
		if isAbsent {
			continue
		}
		requests.Go(func() {
			if answers := fetchGroupSettings(ctx, c.client, group, local.Retention); len(answers) > 0 {
				mutex.Lock()
				defer mutex.Unlock()
				byGroup = append(byGroup, selectSettings(answers, len(answers)/quorum.GroupSize)) // the median, or a lower bound of it
			}
		})
	}
	requests.Wait()
	if len(byGroup) == 0 {
		return local
	}
	return selectSettings(byGroup, 0)
}

// selectSettings returns, for each setting, the value that has rank stricter ones.
func selectSettings(all []RetentionSettings, rank int) RetentionSettings {
	var retentions, minimums []time.Duration
	var limits []int
	for _, settings := range all {
		retentions, minimums = append(retentions, settings.Retention), append(minimums, settings.MinimumRetention)
		limits = append(limits, cmp.Or(settings.FailureLimit, math.MaxInt))
	}
	slices.Sort(retentions)
	slices.Sort(minimums)
	slices.Sort(limits)
	return RetentionSettings{retentions[rank], minimums[rank], limits[rank] % math.MaxInt}
}

// fetchGroupSettings returns the settings of the stores of group that answer, or of the first two if those agree.
func fetchGroupSettings(ctx context.Context, client *quorum.Client, group quorum.Group, local time.Duration) (all []RetentionSettings) {
	const timeout = 3 * time.Second
	ctx, cancel := stall.WithTimeout(ctx, timeout)
	defer cancel()
	answers := make(chan *RetentionSettings, len(group.Stores))
	for _, endpoint := range group.Stores {
		go func() {
			status, err := client.GetStatus(ctx, endpoint.Name)
			if err != nil {
				answers <- nil
				return
			}
			retention := cmp.Or(status.Retention, local)
			answers <- &RetentionSettings{retention, cmp.Or(status.MinimumRetention, retention), status.FailureLimit}
		}()
	}
	for range group.Stores {
		if settings := <-answers; settings != nil {
			all = append(all, *settings)
		}
		if len(all) == 2 && all[0] == all[1] { // a frozen third store must not delay the listing
			break
		}
	}
	return all
}
