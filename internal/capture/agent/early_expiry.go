package agent

// Release 0.4.0 lists the full retention period for each run. A stream therefore says in its name whether it may expire
// early, which lasts through catch-ups, backups and restores.

import (
	"crypto/rand"
	"slices"

	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// hasMinRetention reports whether two stores of some group have reported a minimum retention, which listings then show.
func (c *clockProber) hasMinRetention(storeNames []string) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for group := range slices.Chunk(storeNames, quorum.GroupSize) {
		count := 0
		for _, name := range group {
			if c.results[name].status.MinRetention > 0 {
				count++
			}
		}
		if count >= 2 {
			return true
		}
	}
	return false
}

func (u *uploader) newStreamName() string {
	if u.allowsEarlyExpiry.Load() {
		return storerpc.EarlyExpiryPrefix + rand.Text()
	}
	return rand.Text()
}
