package inspect

import (
	"cmp"
	"container/heap"
	"context"
	"fmt"
	"time"

	"reprise/internal/model/event"
)

// DumpOptions select the records of a dump.
type DumpOptions struct {
	Processes []int
	// FirstAccess and LastAccess bound the access numbers, inclusively. 0 is no bound.
	FirstAccess, LastAccess uint64
	// ErrorsOnly selects the records for which Record.IsError is true.
	ErrorsOnly bool
	// ShowCodeLoading lists the accesses that load code, instead of one line for each series.
	ShowCodeLoading bool
	// ShowInputs adds the calls that are not accesses.
	ShowInputs bool
}

// DumpLine is one line of a human-readable dump.
type DumpLine struct {
	Time time.Time
	// Location is PROCESS:NUMBER for an access, and otherwise PROCESS.
	Location string
	Text     string
}

// isBeforeRange and isAfterRange keep a gap that overlaps the range.
func (o *DumpOptions) isBeforeRange(accessNumber uint64, gap *event.Gap) bool {
	if gap != nil {
		return gap.AccessCount != event.UnknownCount && gap.FirstAccess+uint64(max(gap.AccessCount, 1)) <= o.FirstAccess
	}
	return accessNumber < o.FirstAccess
}

func (o *DumpOptions) isAfterRange(accessNumber uint64, gap *event.Gap) bool {
	if gap != nil {
		accessNumber = gap.FirstAccess
	}
	return o.LastAccess != 0 && accessNumber > o.LastAccess
}

// DumpRecords calls write for each selected record, in order of wall-clock time.
func (e *Engine) DumpRecords(ctx context.Context, options DumpOptions, write func(DumpLine) error) error {
	group := newProducerGroup(ctx)
	defer group.stopProducers()
	var cursors dumpHeap
	for _, processIndex := range options.Processes {
		lines := startProducer(group, func(ctx context.Context, emit func(DumpLine) error) error {
			return e.dumpProcess(ctx, processIndex, &options, emit)
		})
		cursors = append(cursors, &dumpCursor{lines: lines, processIndex: processIndex, line: &DumpLine{}})
	}
	// Each cursor starts at a line of the zero time, which is not written.
	for heap.Init(&cursors); len(cursors) > 0; {
		cursor := cursors[0]
		var err error
		if cursor.line.Text != "" {
			err = write(*cursor.line)
		}
		if err == nil {
			cursor.line, err = cursor.lines.takeItem()
		}
		if err != nil {
			return err
		} else if cursor.line == nil {
			heap.Pop(&cursors)
		} else {
			heap.Fix(&cursors, 0)
		}
	}
	return nil
}

// dumpCursor is the next line of one process.
type dumpCursor struct {
	lines        *queue[DumpLine]
	line         *DumpLine
	processIndex int
}

type dumpHeap []*dumpCursor

func (h dumpHeap) Len() int { return len(h) }
func (h dumpHeap) Less(i, j int) bool {
	return cmp.Or(h[i].line.Time.Compare(h[j].line.Time), cmp.Compare(h[i].processIndex, h[j].processIndex)) < 0
}
func (h dumpHeap) Swap(i, j int)    { h[i], h[j] = h[j], h[i] }
func (h *dumpHeap) Push(cursor any) { *h = append(*h, cursor.(*dumpCursor)) }
func (h *dumpHeap) Pop() any {
	last := (*h)[len(*h)-1]
	*h = (*h)[:len(*h)-1]
	return last
}

func (e *Engine) dumpProcess(ctx context.Context, processIndex int, options *DumpOptions, emit func(DumpLine) error) error {
	var firstLoading, lastLoading uint64 // consecutive accesses that load code
	return e.VisitRecords(ctx, processIndex, func(record *Record) (bool, error) {
		switch {
		case options.isAfterRange(record.AccessNumber, record.Gap):
			pending := record.reader.pending
			return len(pending) > 0 && pending[0].GetNumber() <= options.LastAccess, nil
		case options.isBeforeRange(record.AccessNumber, record.Gap), options.ErrorsOnly && !record.IsError() && !record.isFailedCheck():
			return true, nil
		case options.ErrorsOnly:
		case !options.ShowCodeLoading && record.IsCodeLoading():
			firstLoading, lastLoading = cmp.Or(firstLoading, record.AccessNumber), record.AccessNumber
			return true, nil
		case !options.ShowInputs && record.Event != nil && record.Event.Kind == event.KindInput && !record.IsError() && record.GetPlaintext() == nil:
			return true, nil
		}
		if firstLoading != 0 {
			text := fmt.Sprintf("... accesses %d-%d load code and system files (see --all)", firstLoading, lastLoading)
			if err := emit(DumpLine{record.GetTime(), e.GetProcessName(processIndex), text}); err != nil {
				return false, err
			}
			firstLoading = 0
		}
		return true, emit(DumpLine{record.GetTime(), e.FormatLocation(record), e.FormatRecord(record)})
	})
}
