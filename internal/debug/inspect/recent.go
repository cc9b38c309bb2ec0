package inspect

import (
	"context"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// skippedMargin is the least number of accesses that a reader of SkipEarlierRecords reads before the first requested one.
// A record's text depends on those before it, as a password does on its prompt.
const skippedMargin = 8192

// SkipEarlierRecords returns a copy that may omit the records of a process before the access getFirstAccess(processIndex), since it
// starts at a resume point of the index. It cannot decrypt a connection that began earlier. ReadAccess still finds every access.
// getFirstAccess is called concurrently.
func (a *Analyzer) SkipEarlierRecords(getFirstAccess func(processIndex int) uint64) *Analyzer {
	skipping, engine := *a, *a.Engine
	skipping.Engine = &engine
	engine.openReader = func(ctx context.Context, processIndex int, neededAccess uint64) (*access.Reader, error) {
		firstAccess := min(getFirstAccess(processIndex), neededAccess)
		return a.Index.OpenEventsBefore(ctx, processIndex,
			event.AccessRange{First: firstAccess - min(firstAccess, skippedMargin), Last: neededAccess})
	}
	return &skipping
}
