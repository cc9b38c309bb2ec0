package timeline

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"time"

	"reprise/internal/base/parallel"
	"reprise/internal/model/display"
)

// maxTraceMarkCount keeps an export within what the Perfetto UI loads.
const maxTraceMarkCount = 1_000_000

// traceEvent is an event of the Chrome trace event format. Its times are microseconds.
type traceEvent struct {
	Name      string         `json:"name"`
	Category  string         `json:"cat,omitempty"`
	Phase     string         `json:"ph"`
	Time      float64        `json:"ts"`
	Duration  float64        `json:"dur,omitempty"`
	Process   int            `json:"pid"`
	Thread    uint32         `json:"tid"`
	ID        int            `json:"id,omitempty"`
	Binding   string         `json:"bp,omitempty"`
	Arguments map[string]any `json:"args,omitempty"`
}

// traceBuilder converts a window. Perfetto treats process 0 as the idle task, so they count from 1.
type traceBuilder struct {
	origin int64
	events []traceEvent
	// trackByChannel gives each hidden component a process of its own.
	trackByChannel map[uint64]int
}

func (b *traceBuilder) addEvent(added traceEvent, instant int64) {
	added.Time = float64(instant-b.origin) / float64(time.Microsecond)
	b.events = append(b.events, added)
}

func (b *traceBuilder) addTrack(track int, name string) {
	b.addEvent(traceEvent{Name: "process_name", Phase: "M", Process: track, Arguments: map[string]any{"name": name}}, b.origin)
}

func (b *traceBuilder) addMark(processIndex int, processName string, mark *Mark) {
	arguments := map[string]any{"access": fmt.Sprintf("%s:%d", processName, mark.Access), "call": mark.Call.String()}
	b.addEvent(traceEvent{Name: cmp.Or(mark.Label, mark.Call.String()), Category: mark.Kind, Phase: "X", Process: processIndex + 1, Thread: mark.Thread,
		Duration: float64(max(mark.End-mark.Start, 1)) / float64(time.Microsecond), Arguments: arguments}, mark.Start)
	if track := b.trackByChannel[mark.ChannelID]; track != 0 {
		// Requests overlap, so they are asynchronous slices, which need not nest.
		slice := traceEvent{Name: processName + ": " + mark.Label, Category: "request", Phase: "b", Process: track, ID: len(b.events), Arguments: arguments}
		b.addEvent(slice, mark.Start)
		slice.Phase = "e"
		b.addEvent(slice, max(mark.End, mark.ReplyTime))
	}
}

// addEdge adds a flow. A flow must run forward in time, so one that clock skew reverses is left out.
func (b *traceBuilder) addEdge(edge *WindowEdge) {
	endTime := max(edge.ToMark.Start, edge.ToMark.End-1)
	if edge.IsRejected || endTime < edge.FromMark.Start {
		return
	}
	flow := traceEvent{Name: edge.GetOrigin() + " " + edge.Rule.String(), Category: edge.GetOrigin(), Phase: "s",
		Process: edge.From.Process + 1, Thread: edge.FromMark.Thread, ID: len(b.events)}
	b.addEvent(flow, edge.FromMark.Start)
	flow.Phase, flow.Binding, flow.Process, flow.Thread = "f", "e", edge.To.Process+1, edge.ToMark.Thread
	b.addEvent(flow, endTime)
}

// WritePerfettoTrace writes a window in the Chrome trace event format, which Perfetto opens.
func (t *Timeline) WritePerfettoTrace(ctx context.Context, output io.Writer, processIndexes []int, start, end time.Time) error {
	lanes, err := parallel.MapSlice(ctx, processIndexes, t.GetLane)
	if err != nil {
		return err
	}
	markCount := 0
	for _, loaded := range lanes {
		for _, chunk := range loaded.selectChunks(start.UnixNano(), end.UnixNano()) {
			markCount += chunk.MarkCount
		}
	}
	if markCount > maxTraceMarkCount {
		return fmt.Errorf("the window has about %d accesses and the limit is %d: select a shorter time or fewer scripts", markCount, maxTraceMarkCount)
	}
	window, err := t.ReadWindow(ctx, WindowOptions{Processes: processIndexes, Start: start, End: end, MaxMarkCount: maxTraceMarkCount})
	if err != nil {
		return err
	}
	runStart, _ := t.GetRunSpan()
	builder := &traceBuilder{origin: runStart.UnixNano(), trackByChannel: map[uint64]int{}}
	for index, component := range t.Index.ListComponents() {
		builder.trackByChannel[component.ChannelID] = len(t.Processes) + index + 1
		builder.addTrack(len(t.Processes)+index+1, display.Escape(component.Name)+" (hidden)")
	}
	for _, current := range window.Lanes {
		name := t.GetProcessName(current.Process)
		builder.addTrack(current.Process+1, name)
		for index := range current.Marks {
			builder.addMark(current.Process, name, &current.Marks[index])
		}
		for _, gap := range current.Gaps {
			builder.addEvent(traceEvent{Name: gap.Text, Category: "gap", Phase: "i", Process: current.Process + 1}, gap.Start)
		}
	}
	for index := range window.Edges {
		builder.addEdge(&window.Edges[index])
	}
	return json.NewEncoder(output).Encode(map[string]any{"traceEvents": builder.events, "metadata": map[string]any{"start_time": runStart.UTC()}})
}
