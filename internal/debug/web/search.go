package web

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"regexp"
	"slices"
	"time"

	"reprise/internal/analysis/causal"
	"reprise/internal/base/parallel"
	"reprise/internal/debug/inspect"
)

const maxMatchCountPerProcess = 50

type matchResponse struct {
	Process  int     `json:"process"`
	Access   uint64  `json:"access"`
	Location string  `json:"location"`
	Time     float64 `json:"time"`
	Text     string  `json:"text"`
}

func (s *Server) newMatchResponse(processIndex int, accessNumber uint64, instant time.Time, text string) matchResponse {
	return matchResponse{processIndex, accessNumber, s.timeline.FormatAccess(processIndex, accessNumber), s.getOffset(instant), text}
}

type requestMatch struct {
	matchResponse
	replyAccess uint64
}

// includesAccess reports whether an access of the same process is the request or the start of its reply.
func (m *requestMatch) includesAccess(number uint64) bool {
	return number == m.Access || number == m.replyAccess
}

func compileSearch(text string) (*inspect.Pattern, error) {
	const maxTextLength = 1024
	pattern, err := inspect.CompilePattern("(?i)" + regexp.QuoteMeta(text))
	if err != nil || text == "" || len(text) > maxTextLength {
		return nil, fmt.Errorf("%w: text has %d bytes, expected 1 to %d bytes of UTF-8", errInvalidParameter, len(text), maxTextLength)
	}
	return pattern, nil
}

// getMatches searches the given processes, or else all, for literal text, ignoring case. It looks
// at requests as the page shows them, such as `GET vlan`, and at the bytes of payloads.
func (s *Server) getMatches(ctx context.Context, parameters *query) (any, error) {
	const maxMatchCount = 200
	pattern, err := compileSearch(parameters.getText("text"))
	if err != nil {
		return nil, err
	}
	processIndexes := parameters.getProcessesOrAll("processes")
	if parameters.err != nil {
		return nil, parameters.err
	}
	requestMatches, err := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) ([]requestMatch, error) {
		return s.searchRequests(ctx, processIndex, pattern)
	})
	if err != nil {
		return nil, err
	}
	matches, requestsByProcess := []matchResponse{}, map[int][]requestMatch{}
	for _, request := range slices.Concat(requestMatches...) {
		matches = append(matches, request.matchResponse)
		requestsByProcess[request.Process] = append(requestsByProcess[request.Process], request)
	}
	payloadMatches, err := s.timeline.SearchPayloads(ctx, inspect.SearchOptions{Pattern: pattern, Processes: processIndexes, MaxCount: maxMatchCountPerProcess})
	for _, match := range payloadMatches {
		if !slices.ContainsFunc(requestsByProcess[match.ProcessIndex], func(m requestMatch) bool { return m.includesAccess(match.Access) }) {
			matches = append(matches, s.newMatchResponse(match.ProcessIndex, match.Access, match.Time, match.FormatText()))
		}
	}
	slices.SortStableFunc(matches, func(first, second matchResponse) int { return cmp.Compare(first.Time, second.Time) })
	return matches[:min(len(matches), maxMatchCount)], err
}

func (s *Server) searchRequests(ctx context.Context, processIndex int, pattern *inspect.Pattern) (matches []requestMatch, err error) {
	err = s.timeline.VisitRequests(ctx, processIndex, func(request *inspect.DecodedRequest) {
		if len(matches) == maxMatchCountPerProcess {
			return
		}
		if summary := s.timeline.SummarizeRequest(request); pattern.Match([]byte(summary)) {
			matches = append(matches, requestMatch{s.newMatchResponse(processIndex, request.GetAccess(), request.GetSendTime(), summary),
				request.Reply.First.Access})
		}
	})
	return matches, err
}

// getNeighbor returns the next access of a process from the given number on, or with backward the
// previous one, leaving out those that load code. It returns null if there is none.
func (s *Server) getNeighbor(ctx context.Context, parameters *query) (any, error) {
	id := causal.AccessID{Process: parameters.parseProcess(parameters.getText("process")), Number: uint64(parameters.getInteger("access", 0, math.MaxInt32*1024))}
	if parameters.err != nil {
		return nil, parameters.err
	}
	mark, err := s.timeline.FindMark(ctx, id, parameters.getText("backward") == "true")
	if mark == nil {
		return nil, err
	}
	return s.newMatchResponse(id.Process, mark.Access, time.Unix(0, mark.Start), mark.Label), err
}
