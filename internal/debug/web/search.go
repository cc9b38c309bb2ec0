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

type searchResponse struct {
	Matches []matchResponse `json:"matches"`
	// IsTruncated says that a limit has ended the search of some process, or the list.
	IsTruncated bool `json:"isTruncated"`
}

// requestMatch is a request that matches, with the first and the last access of each of its messages.
type requestMatch struct {
	matchResponse
	send, reply [2]uint64
}

// includesAccess reports whether an access of the same process transferred the request or its reply.
func (m *requestMatch) includesAccess(number uint64) bool {
	return number >= m.send[0] && number <= m.send[1] || number >= m.reply[0] && number <= m.reply[1]
}

func (s *Server) newMatchResponse(processIndex int, accessNumber uint64, instant time.Time, text string) matchResponse {
	return matchResponse{processIndex, accessNumber, s.timeline.FormatAccess(processIndex, accessNumber), s.getOffset(instant), text}
}

// getMatches searches the given processes, or else all, for literal text, ignoring case. It looks
// at requests as the page shows them, such as `GET vlan`, and at the bytes of payloads.
func (s *Server) getMatches(ctx context.Context, parameters *query) (any, error) {
	const maxTextLength = 1024
	text := parameters.getText("text")
	pattern, err := inspect.CompilePattern("(?i)" + regexp.QuoteMeta(text))
	if err != nil || text == "" || len(text) > maxTextLength {
		return nil, fmt.Errorf("%w: text has %d bytes, expected 1 to %d bytes of UTF-8", errInvalidParameter, len(text), maxTextLength)
	}
	processIndexes := parameters.getProcessesOrAll("processes")
	if parameters.err != nil {
		return nil, parameters.err
	}
	requests, err := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) ([]requestMatch, error) {
		return s.searchRequests(ctx, processIndex, pattern)
	})
	if err != nil {
		return nil, err
	}
	options := inspect.SearchOptions{Pattern: pattern, Processes: processIndexes, MaxCount: maxMatchCountPerProcess}
	payloads, err := s.timeline.SearchPayloads(ctx, options)
	return s.mergeMatches(slices.Concat(requests...), payloads), err
}

// mergeMatches leaves out the payloads of the requests that it lists.
func (s *Server) mergeMatches(requests []requestMatch, payloads []inspect.Match) searchResponse {
	const maxMatchCount = 200
	matches, isTruncated := []matchResponse{}, false
	requestsByProcess, payloadCounts := map[int][]requestMatch{}, map[int]int{}
	for _, request := range requests {
		requestsByProcess[request.Process] = append(requestsByProcess[request.Process], request)
		isTruncated = isTruncated || len(requestsByProcess[request.Process]) == maxMatchCountPerProcess
		matches = append(matches, request.matchResponse)
	}
	for _, payload := range payloads {
		payloadCounts[payload.ProcessIndex]++
		isTruncated = isTruncated || payloadCounts[payload.ProcessIndex] == maxMatchCountPerProcess
		if !slices.ContainsFunc(requestsByProcess[payload.ProcessIndex], func(m requestMatch) bool { return m.includesAccess(payload.Access) }) {
			matches = append(matches, s.newMatchResponse(payload.ProcessIndex, payload.Access, payload.Time, payload.FormatText()))
		}
	}
	slices.SortStableFunc(matches, func(first, second matchResponse) int { return cmp.Compare(first.Time, second.Time) })
	return searchResponse{matches[:min(len(matches), maxMatchCount)], isTruncated || len(matches) > maxMatchCount}
}

func (s *Server) searchRequests(ctx context.Context, processIndex int, pattern *inspect.Pattern) (matches []requestMatch, err error) {
	err = s.timeline.VisitRequests(ctx, processIndex, func(request *inspect.DecodedRequest) {
		if len(matches) == maxMatchCountPerProcess {
			return
		}
		if summary := s.timeline.SummarizeRequest(request); pattern.Match([]byte(summary)) {
			matches = append(matches, requestMatch{s.newMatchResponse(processIndex, request.GetAccess(), request.GetSendTime(), summary),
				[2]uint64{request.Send.First.Access, request.Send.Last.Access}, [2]uint64{request.Reply.First.Access, request.Reply.Last.Access}})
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
