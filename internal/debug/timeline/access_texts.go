package timeline

import (
	"cmp"
	"context"
	"sync"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
)

// Formatting an access takes a pass over all earlier events of its process, and someone who steps asks for its
// neighbors next. Each pass therefore keeps the texts of textRadius accesses on either side.
const (
	textRadius = 1024
	// maxTextWindowCount bounds the processes that have a window, and maxWindowPayloadLimit the length of its texts.
	maxTextWindowCount    = 64
	maxWindowPayloadLimit = 256
)

type textWindow struct {
	center       uint64
	radius       uint64
	payloadLimit int
	loadTexts    func() (map[uint64]string, error)
}

type textCache struct {
	mutex   sync.Mutex
	windows map[int]*textWindow // by process
}

func (w *textWindow) includes(number uint64) bool {
	return number+w.radius >= w.center && number <= w.center+w.radius
}

// FormatAccessText returns the line of `dump` for an access.
func (t *Timeline) FormatAccessText(ctx context.Context, id causal.AccessID, payloadLimit int) (string, error) {
	t.texts.mutex.Lock()
	window := t.texts.windows[id.Process]
	if window == nil || window.payloadLimit != payloadLimit || !window.includes(id.Number) {
		if window = (&textWindow{center: id.Number, payloadLimit: payloadLimit}); payloadLimit > 0 && payloadLimit <= maxWindowPayloadLimit {
			window.radius = textRadius
		}
		window.loadTexts = sync.OnceValues(func() (map[uint64]string, error) { return t.readTexts(ctx, id.Process, window) })
		if t.texts.windows == nil || len(t.texts.windows) >= maxTextWindowCount {
			t.texts.windows = map[int]*textWindow{}
		}
		if window.radius > 0 {
			t.texts.windows[id.Process] = window
		}
	}
	t.texts.mutex.Unlock()
	texts, err := window.loadTexts()
	if err != nil { // such as an interruption
		t.texts.mutex.Lock()
		delete(t.texts.windows, id.Process)
		t.texts.mutex.Unlock()
	}
	return cmp.Or(texts[id.Number], t.FormatRecord(nil)), err
}

// readTexts reads on until every access of the window has returned, since records are in that order.
func (t *Timeline) readTexts(ctx context.Context, processIndex int, window *textWindow) (map[uint64]string, error) {
	verbose, texts := *t.Engine, map[uint64]string{}
	verbose.Formatter.PayloadLimit = window.payloadLimit
	accessCount := min(window.center-1, window.radius) + 1 + window.radius
	return texts, t.VisitRecords(ctx, processIndex, func(record *inspect.Record) (bool, error) {
		if record.Access != nil && window.includes(record.AccessNumber) {
			texts[record.AccessNumber] = verbose.FormatRecord(record)
		}
		return uint64(len(texts)) < accessCount && ctx.Err() == nil, ctx.Err()
	})
}
