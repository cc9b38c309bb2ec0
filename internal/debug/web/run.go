package web

import (
	"context"
	"errors"
	"strconv"
	"time"

	"reprise/internal/debug/explain"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
	"reprise/internal/recording"
)

type runResponse struct {
	Name  string `json:"name"`
	Start string `json:"start"`
	// TimeOfDay is the start of the run in milliseconds since the server's midnight.
	TimeOfDay   float64             `json:"timeOfDay"`
	Duration    float64             `json:"duration"`
	AccessCount uint64              `json:"accessCount"`
	Processes   []processResponse   `json:"processes"`
	Components  []componentResponse `json:"components"`
	// GapWarning is empty unless a gap may hide a failure or a match.
	GapWarning string `json:"gapWarning"`
}

type processResponse struct {
	Index     int     `json:"index"`
	Script    int     `json:"script"`
	Name      string  `json:"name"`
	Host      string  `json:"host"`
	Start     float64 `json:"start"`
	End       float64 `json:"end"`
	Status    string  `json:"status"`
	HasFailed bool    `json:"hasFailed"`
	GapCount  int     `json:"gapCount"`
}

type componentResponse struct {
	ID       string `json:"id"`
	Name     string `json:"name"`
	Protocol string `json:"protocol"`
}

// formatChannelID returns text, because a JavaScript number cannot hold 64 bits.
func formatChannelID(id uint64) string {
	if id == 0 {
		return ""
	}
	return strconv.FormatUint(id, 36)
}

func (s *Server) getRun(ctx context.Context, _ *query) (any, error) {
	_, end := s.timeline.GetRunSpan()
	hour, minute, second := s.origin.Local().Clock()
	response := runResponse{Name: display.Escape(s.runName), Start: display.FormatTime(s.origin), Duration: s.getOffset(end),
		TimeOfDay: float64((hour*60+minute)*60+second)*1e3 + float64(s.origin.Nanosecond())/1e6, Components: []componentResponse{}}
	response.GapWarning = display.Escape(display.DescribeMissingAccesses(s.runName, s.timeline.Processes, s.selected))
	for _, index := range s.selected {
		process := &s.timeline.Processes[index]
		start, end, err := s.timeline.FindTimeSpan(ctx, index)
		if err != nil {
			return nil, err
		}
		response.AccessCount += process.AccessCount
		response.Processes = append(response.Processes, processResponse{
			Index: index, Script: s.timeline.GetScriptIndex(index), Name: s.timeline.GetProcessName(index), Host: display.Escape(process.Script.Host),
			Start: s.getOffset(start), End: s.getOffset(end), Status: display.FormatWaitStatus(process.WaitStatus),
			HasFailed: recording.GetOutcome(process) == recording.OutcomeFailed,
			GapCount:  len(process.Gaps) - process.CountCaveats(),
		})
	}
	for _, component := range s.timeline.Index.ListComponents() {
		response.Components = append(response.Components, componentResponse{formatChannelID(component.ChannelID), display.Escape(component.Name), component.Statistics.Protocol})
	}
	return response, nil
}

type explanationResponse struct {
	Failure     string         `json:"failure"`
	Process     int            `json:"process"`
	Time        float64        `json:"time"`
	Output      []string       `json:"output"`
	Title       string         `json:"title"`
	Description string         `json:"description"`
	Steps       []stepResponse `json:"steps"`
	Caveats     []string       `json:"caveats"`
	Command     string         `json:"command"`
}

type stepResponse struct {
	Process  int            `json:"process"`
	Access   uint64         `json:"access"`
	Location string         `json:"location"`
	Time     float64        `json:"time"`
	Channel  string         `json:"channel"`
	Text     string         `json:"text"`
	Note     string         `json:"note"`
	After    []inspect.Link `json:"after"`
	Code     string         `json:"code"`
}

// getExplanation explains the given access, or else the failure. It returns null if nothing failed.
func (s *Server) getExplanation(ctx context.Context, parameters *query) (any, error) {
	if parameters.getText("process") == "" {
		return s.explainFailure()
	}
	id := parameters.getAccessID()
	if parameters.err != nil {
		return nil, parameters.err
	}
	return s.buildExplanation(ctx, func(ctx context.Context) (*explain.Explanation, error) { return s.explainer.ExplainAccess(ctx, id) })
}

func (s *Server) buildExplanation(ctx context.Context, compute func(context.Context) (*explain.Explanation, error)) (*explanationResponse, error) {
	explanation, err := compute(ctx)
	if errors.Is(err, explain.ErrNoFailure) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, step := range explanation.Steps {
		s.preloadLanes(ctx, []int{step.ID.Process})
	}
	if err := s.explainer.LocateCode(ctx, explanation, explain.StacksIfQuick); err != nil {
		return nil, err
	}
	failure := explanation.Failure
	response := &explanationResponse{
		Failure: s.timeline.FormatAccess(failure.ID.Process, failure.Access) + " " + failure.Description, Process: failure.ID.Process,
		Time: s.getHostOffset(failure.ID.Process, failure.Time), Output: failure.Output, Steps: []stepResponse{}, Caveats: explanation.ListRemarks(s.runName),
		Title: explanation.FormatHeading(), Description: explanation.FormatDescription(), Command: explanation.FormatCommand("replay", s.runName),
	}
	for _, step := range explanation.Steps {
		code := ""
		if step.Code != nil {
			code = step.Code.FormatLine()
		}
		response.Steps = append(response.Steps, stepResponse{step.ID.Process, step.Access, step.FormatLocation(), s.getHostOffset(step.ID.Process, step.Time),
			display.Escape(step.Channel), step.Text, step.Note, step.After, code})
	}
	return response, nil
}

// getHostOffset is getOffset for a time of an explanation or a player. A lane has the times of its own host.
func (s *Server) getHostOffset(processIndex int, instant time.Time) float64 {
	return s.getOffset(instant.Add(-s.explainer.ClockSkews[s.timeline.Processes[processIndex].Script.BootID]))
}

func (s *Server) getAccess(ctx context.Context, parameters *query) (any, error) {
	const payloadLimit = 4096
	id := parameters.getAccessID()
	if parameters.err != nil {
		return nil, parameters.err
	}
	detail, err := s.timeline.DescribeAccess(ctx, id, payloadLimit)
	if err != nil || len(detail.Text) < payloadLimit || parameters.getText("searched") == "" {
		return detail, err
	}
	pattern, err := compileSearch(parameters.getText("searched"))
	if err != nil || pattern.Match([]byte(detail.Text)) {
		return detail, err
	}
	excerpt, err := s.timeline.FindExcerpt(ctx, id, pattern)
	if excerpt != "" {
		detail.Text += "\n\nLater in the payload: " + excerpt
	}
	return detail, err
}
