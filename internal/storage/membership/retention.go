package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"reprise/internal/base/stall"
	"reprise/internal/storage/quorum"
)

var errShortRetention = errors.New("would delete runs early")

// CheckRetention fails if two stores outside added keep runs for longer than retention, with which the stores of added would expire the runs of all groups.
func CheckRetention(ctx context.Context, client *quorum.Client, added quorum.Group, retention time.Duration) error {
	const unlimited, statusTimeout = time.Duration(math.MaxInt64), 5 * time.Second
	ctx, cancel := stall.WithTimeout(ctx, statusTimeout)
	defer cancel()
	names := slices.DeleteFunc(client.GetStoreNames(), added.HasStore)
	statuses := make([]quorum.Status, len(names))
	var requests sync.WaitGroup
	for index, name := range names {
		requests.Go(func() { statuses[index], _ = client.GetStatus(ctx, name) }) // one store of each group may be down
	}
	requests.Wait()
	longer := slices.DeleteFunc(statuses, func(status quorum.Status) bool {
		return status.Name == "" || cmp.Or(status.Retention, unlimited) <= cmp.Or(retention, unlimited)
	})
	if len(longer) < 2 {
		return nil
	}
	return fmt.Errorf("store.retention is %v, and %v on store %s, so group %q %w: correct the file",
		retention, longer[0].Retention, longer[0].Name, added.Name, errShortRetention)
}
