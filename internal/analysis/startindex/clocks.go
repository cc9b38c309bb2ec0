package startindex

import (
	"context"
	"maps"
	"time"

	"reprise/internal/analysis/summarize"
)

const referenceMaxAge, referenceTimeout = 10 * time.Second, 300 * time.Millisecond

// updateReferences keeps the clocks of earlier incarnations known.
func (e *LocalExaminer) updateReferences(ctx context.Context) {
	if time.Since(e.referenceTime) < referenceMaxAge {
		return
	}
	fetched := summarize.FetchReferences(ctx, e.Catalog.GetOptions().Client, referenceTimeout)
	if e.referenceTime = time.Now(); e.references == nil {
		e.references = summarize.References{}
	}
	maps.Copy(e.references, fetched)
}
