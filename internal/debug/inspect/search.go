package inspect

import (
	"context"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

// maxMatchCount bounds the memory of a search, which sorts its matches.
const maxMatchCount = 1_000_000

// SearchOptions say what SearchPayloads looks for.
type SearchOptions struct {
	// Pattern is matched against each payload, TLS plaintext, path, command and connect address.
	// It does not match across two accesses.
	Pattern   *Pattern
	Processes []int
	// MaxCount bounds the matches in each process. 0 is no bound.
	MaxCount int
}

// Match is one access that a search found.
type Match struct {
	// Run is for callers that search several runs to set.
	Run          string    `json:"run,omitempty"`
	ProcessIndex int       `json:"-"`
	Process      string    `json:"process"`
	Access       uint64    `json:"access"`
	Time         time.Time `json:"time"`
	Call         string    `json:"call"`
	// Target is the masked peer address or path.
	Target string `json:"target"`
	// Excerpt is the masked and quoted text around the match.
	Excerpt string `json:"excerpt"`
}

// FormatText returns the call, its target and the excerpt.
func (m *Match) FormatText() string {
	if m.Target == "" {
		return m.Call + " " + m.Excerpt
	}
	return m.Call + " <" + m.Target + "> " + m.Excerpt
}

// SearchPayloads returns the matches in order of time. It skips the loading of code.
func (e *Engine) SearchPayloads(ctx context.Context, options SearchOptions) ([]Match, error) {
	var mutex sync.Mutex
	isWritten := map[string]bool{}
	matches, err := e.searchRecords(ctx, options, func(record *Record) bool {
		if name := record.getWrittenCodeName(); name != "" {
			mutex.Lock()
			defer mutex.Unlock()
			isWritten[name] = true
		}
		return record.isUnsearched()
	})
	if err != nil || len(isWritten) == 0 {
		return matches, err
	}
	// The reads of those files may precede their writes.
	return e.searchRecords(ctx, options, func(record *Record) bool { return record.isUnsearched() && !isWritten[path.Base(record.GetTarget())] })
}

// isUnsearched is IsCodeLoading without the data that is installed beside code.
func (r *Record) isUnsearched() bool {
	return r.IsCodeLoading() && (r.Description == nil || r.Description.Kind != descriptor.KindFile || !isInstalledData(r.Description.Path))
}

// searchRecords calls isSkipped concurrently for different processes.
func (e *Engine) searchRecords(ctx context.Context, options SearchOptions, isSkipped func(*Record) bool) ([]Match, error) {
	var matchCount atomic.Int64
	matchesByProcess, err := parallel.MapSlice(ctx, options.Processes, func(ctx context.Context, processIndex int) (matches []Match, err error) {
		err = e.VisitRecords(ctx, processIndex, func(record *Record) (bool, error) {
			if isSkipped(record) {
				return true, nil
			}
			content, err := record.matchContent(ctx, options.Pattern)
			if content == nil {
				return true, err
			}
			if matchCount.Add(1) > maxMatchCount {
				return false, fmt.Errorf("the pattern matches over %d accesses: narrow it, select scripts with -p, or pass --max-count", maxMatchCount)
			}
			matches = append(matches, Match{ProcessIndex: processIndex, Process: e.Processes[processIndex].Name, Access: record.AccessNumber,
				Time: record.GetTime().UTC(), Call: record.GetCall().String(), Target: e.Formatter.FormatText(record.GetTarget()),
				Excerpt: e.formatExcerpt(record, content, options.Pattern)})
			return len(matches) != options.MaxCount, nil
		})
		return matches, err
	})
	if err != nil {
		return nil, err
	}
	return SortByTime(slices.Concat(matchesByProcess...), func(match *Match) time.Time { return match.Time }), nil
}

// GetCall returns the call of an access or an input.
func (r *Record) GetCall() event.Call {
	if r.Access != nil {
		return r.Access.Entry.Call
	}
	return r.Event.Call
}

// FindMatch returns the searchable content of the record if pattern matches it, or nil.
func (r *Record) FindMatch(ctx context.Context, pattern *Pattern) (content []byte, err error) {
	if r.isUnsearched() {
		return nil, nil
	}
	return r.matchContent(ctx, pattern)
}

func (r *Record) matchContent(ctx context.Context, pattern *Pattern) (content []byte, err error) {
	switch {
	case r.Access == nil:
		content = r.GetPlaintext()
	case r.Access.IsSend() || r.Access.IsReceive():
		content, err = r.Access.ReadPayload(ctx)
	case r.Access.Entry.Call == unix.SYS_CONNECT:
		content = []byte(r.GetTarget())
	default:
		for role, buffer := range r.Access.Entry.Buffers.All() {
			if role == event.RoleArgument || role == event.RolePath && !r.Access.Entry.Call.IsExec() {
				content = append(append(content, buffer...), ' ')
			}
		}
		content = content[:max(len(content)-1, 0)]
	}
	if len(content) == 0 || !pattern.MatchLines(content) {
		return nil, err
	}
	return content, err
}

// FindExcerpt returns the text around a match of pattern in one access, or "".
func (e *Engine) FindExcerpt(ctx context.Context, id causal.AccessID, pattern *Pattern) (string, error) {
	record, err := e.ReadAccess(ctx, id)
	if record == nil {
		return "", err
	}
	content, err := record.matchContent(ctx, pattern)
	if content == nil {
		return "", err
	}
	return e.formatExcerpt(record, content, pattern), err
}

// formatExcerpt masks all of content first, so that the excerpt cannot start inside a secret.
func (e *Engine) formatExcerpt(record *Record, content []byte, pattern *Pattern) string {
	if !e.Formatter.Reveal && record.isSecret() {
		return masking.Mask
	}
	masked, limit := e.Formatter.MaskPart(record.preceding, content), e.Formatter.PayloadLimit
	if span := pattern.FindIndex(masked); span != nil && limit > 0 && span[1] > limit && span[0] > limit/3 {
		return "..." + display.Quote(masked[span[0]-limit/3:], limit)
	}
	return display.Quote(masked, limit)
}
