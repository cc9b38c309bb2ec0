package quorum

import (
	"context"
	"sync"
	"time"

	"reprise/internal/base/stall"
)

// ProbeStores calls SetStoreDown for each store, by whether it answers within timeout. It does nothing in a fleet of
// one group, whose writes cannot go elsewhere. A caller that keeps the client must repeat it.
func (c *Client) ProbeStores(ctx context.Context, timeout time.Duration) {
	names := c.GetStoreNames()
	if len(names) == GroupSize {
		return
	}
	ctx, cancel := stall.WithTimeout(ctx, timeout)
	defer cancel()
	var probes sync.WaitGroup
	for _, name := range names {
		probes.Go(func() {
			_, err := c.GetStatus(ctx, name)
			c.SetStoreDown(name, err != nil)
		})
	}
	probes.Wait()
}
