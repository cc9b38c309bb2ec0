package web

import (
	"bytes"
	"context"
	"fmt"
	"net/http"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/timeline"
)

// maxMarkCount is about as many marks as one lane has room for.
const maxMarkCount = 600

type windowResponse struct {
	Lanes []laneResponse `json:"lanes"`
	Edges []edgeResponse `json:"edges"`
}

type laneResponse struct {
	Process    int            `json:"process"`
	Marks      []markResponse `json:"marks,omitempty"`
	Bins       []float32      `json:"bins,omitempty"`
	ErrorTimes []float64      `json:"errorTimes,omitempty"`
	Gaps       []gapResponse  `json:"gaps,omitempty"`
}

type markResponse struct {
	Process   int      `json:"process"`
	Access    uint64   `json:"access"`
	Start     float64  `json:"start"`
	End       float64  `json:"end"`
	Kind      string   `json:"kind"`
	Call      string   `json:"call,omitempty"`
	Label     string   `json:"label,omitempty"`
	Channel   string   `json:"channel,omitempty"`
	Reply     *float64 `json:"reply,omitempty"`
	IsRefused bool     `json:"isRefused,omitempty"`
}

type gapResponse struct {
	Start float64  `json:"start"`
	End   *float64 `json:"end,omitempty"`
	Text  string   `json:"text"`
}

type edgeResponse struct {
	From       markResponse `json:"from"`
	To         markResponse `json:"to"`
	IsInferred bool         `json:"isInferred,omitempty"`
	IsRejected bool         `json:"isRejected,omitempty"`
	Confidence string       `json:"confidence"`
	// Reason says what the edge means and what it rests on.
	Reason string `json:"reason"`
}

func (s *Server) newMarkResponse(processIndex int, mark *timeline.Mark) markResponse {
	return markResponse{processIndex, mark.Access, s.getUnixOffset(mark.Start), s.getUnixOffset(mark.End), mark.Kind, mark.Call.String(), mark.Label,
		formatChannelID(mark.ChannelID), s.getOptionalOffset(mark.ReplyTime), mark.Outcome == protocol.OutcomeFailed}
}

func (s *Server) getWindow(ctx context.Context, parameters *query) (any, error) {
	const maxBinCount = 4096
	options := timeline.WindowOptions{Processes: parameters.getProcesses("processes"), MaxMarkCount: maxMarkCount, BinCount: parameters.getInteger("bins", 1, maxBinCount)}
	options.Pinned = parameters.getAccessIDs("pinned")
	nextProcesses := parameters.getProcesses("next")
	if options.Start, options.End = parameters.getTimeRange(); parameters.err != nil {
		return nil, parameters.err
	}
	window, err := s.timeline.ReadWindow(ctx, options)
	if err != nil {
		return nil, err
	}
	s.preloadLanes(ctx, nextProcesses)
	response := windowResponse{Lanes: []laneResponse{}, Edges: []edgeResponse{}}
	for _, lane := range window.Lanes {
		converted := laneResponse{Process: lane.Process, Bins: lane.Bins}
		for index := range lane.Marks {
			converted.Marks = append(converted.Marks, s.newMarkResponse(lane.Process, &lane.Marks[index]))
		}
		for _, errorTime := range lane.ErrorTimes {
			converted.ErrorTimes = append(converted.ErrorTimes, s.getUnixOffset(errorTime))
		}
		for _, gap := range lane.Gaps {
			converted.Gaps = append(converted.Gaps, gapResponse{s.getUnixOffset(gap.Start), s.getOptionalOffset(gap.End), gap.Text})
		}
		response.Lanes = append(response.Lanes, converted)
	}
	for _, edge := range window.Edges {
		edge.FromMark.Label, edge.ToMark.Label = "", ""
		response.Edges = append(response.Edges, edgeResponse{s.newMarkResponse(edge.From.Process, &edge.FromMark), s.newMarkResponse(edge.To.Process, &edge.ToMark),
			edge.IsInferred(), edge.IsRejected, edge.Confidence.String(), s.describeEdge(&edge.Edge)})
	}
	return response, nil
}

func (s *Server) describeEdge(edge *causal.Edge) string {
	link, relation := s.timeline.NewLink(edge), "happened before"
	if edge.IsInferred() {
		relation = "took effect before"
	}
	text := fmt.Sprintf("%s %s %s (%s)", link.From, relation, s.timeline.FormatAccess(edge.To.Process, edge.To.Number), link.FormatReason())
	if edge.IsRejected {
		text += ". Replay does not enforce this edge, because it would close a cycle."
	}
	return text
}

func (s *Server) servePerfetto(writer http.ResponseWriter, request *http.Request) {
	parameters := &query{server: s, request: request}
	start, end := parameters.getTimeRange()
	processIndexes := parameters.getProcessesOrAll("processes")
	err := parameters.err
	var trace bytes.Buffer
	if err == nil {
		err = s.timeline.WritePerfettoTrace(request.Context(), &trace, processIndexes, start, end)
	}
	if err != nil {
		writeError(writer, err)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_, _ = trace.WriteTo(writer) // it fails only if the browser has gone
}
