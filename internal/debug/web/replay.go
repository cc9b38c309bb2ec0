package web

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/debug/player"
)

type replayResponse struct {
	Current   int                `json:"current"`
	Time      float64            `json:"time"`
	HasEnded  bool               `json:"hasEnded"`
	Positions []positionResponse `json:"positions"`
	// Stack is the script's own frames, if the current process is Python.
	Stack []string `json:"stack"`
	// IsNew is true if this move started a replay.
	IsNew bool `json:"isNew"`
	// Refusal says why the move did not reach its target, as when that follows a gap. The replay may have moved
	// nonetheless.
	Refusal string `json:"refusal,omitempty"`
}

type positionResponse struct {
	Process     int    `json:"process"`
	Access      uint64 `json:"access"`
	Description string `json:"description"`
	// Time is absent unless the process is live.
	Time *float64 `json:"time,omitempty"`
	// GapTime is absent unless the process has stopped at a gap. It is that of the last access before the gap.
	GapTime  *float64 `json:"gapTime,omitempty"`
	HasEnded bool     `json:"hasEnded"`
}

// moveReplay performs an action on the replay of a tab, and returns the stop. If the tab has no replay, or the action
// seeks to a process that is not part of it, a replay of the scripts of the given processes starts first. The action
// start is a seek that steps into a new replay if its target cannot be reached.
func (s *Server) moveReplay(ctx context.Context, parameters *query) (any, error) {
	processIndexes, requiredProcess := parameters.getProcesses("processes"), -1
	var move func(*player.Player) error
	switch action := parameters.getText("action"); action {
	case "forward":
		move = func(replayer *player.Player) error { return replayer.StepFleet(ctx) }
	case "backward":
		move = func(replayer *player.Player) error { return replayer.StepFleetBack(ctx, 1) }
	case "seek", "start":
		id := parameters.getAccessID()
		move = func(replayer *player.Player) error { return replayer.SeekAccess(ctx, id) }
		processIndexes, requiredProcess = append(processIndexes, id.Process), id.Process
	default:
		return nil, fmt.Errorf("%w: action is %q, expected forward, backward, seek or start", errInvalidParameter, action)
	}
	if parameters.err != nil {
		return nil, parameters.err
	}
	replay, err := s.replays.lockReplay(parameters.getText("tab"))
	if err != nil {
		return nil, err
	}
	defer replay.mutex.Unlock()
	isNew := replay.player == nil || requiredProcess >= 0 && !slices.Contains(replay.player.ListSelected(), requiredProcess)
	if isNew {
		if err := s.restartReplay(ctx, replay, processIndexes); err != nil {
			return nil, err
		}
	}
	refusal := move(replay.player)
	if errors.Is(refusal, player.ErrNoEarlierStop) {
		refusal = nil
	}
	if refusal != nil && parameters.getText("action") == "start" {
		if err := s.restartReplay(ctx, replay, processIndexes); err != nil {
			return nil, err
		}
		refusal = errors.Join(fmt.Errorf("%w. The replay starts at the beginning instead", refusal),
			replay.player.StepFleet(ctx))
	}
	response, err := s.describeStop(ctx, replay.player, isNew)
	if err != nil {
		return nil, errors.Join(refusal, err)
	}
	if refusal != nil {
		response.Refusal = refusal.Error()
	}
	return response, nil
}

func (s *Server) restartReplay(ctx context.Context, replay *tabReplay, processIndexes []int) (err error) {
	if err := replay.closePlayer(); err != nil {
		return err
	}
	if replay.player, err = player.New(ctx, s.timeline, processIndexes); err == nil {
		replay.player.EnableSnapshots()
	}
	return err
}

// closeReplay ends the replay of a tab that is being closed.
func (s *Server) closeReplay(_ context.Context, parameters *query) (any, error) {
	return nil, s.replays.closeReplay(parameters.getText("tab"))
}

// findGapTime returns the offset of the last mark before the first access of a gap.
func (s *Server) findGapTime(ctx context.Context, gap causal.AccessID) (float64, error) {
	mark, err := s.timeline.FindMark(ctx, causal.AccessID{Process: gap.Process, Number: max(gap.Number, 1) - 1}, true)
	if mark == nil {
		start, _ := s.timeline.GetTimeSpan(gap.Process)
		return s.getOffset(start), err
	}
	return s.getUnixOffset(mark.End), err
}

func (s *Server) describeStop(ctx context.Context, replayer *player.Player, isNew bool) (*replayResponse, error) {
	response := &replayResponse{Current: replayer.GetCurrent(), HasEnded: true, Stack: []string{}, IsNew: isNew}
	if instant := replayer.GetTime(); !instant.IsZero() {
		response.Time = s.getHostOffset(response.Current, instant)
	}
	for _, processIndex := range replayer.ListSelected() {
		position := replayer.GetPosition(processIndex)
		converted := positionResponse{Process: processIndex, Access: position.Access, HasEnded: position.HasEnded,
			Description: s.timeline.GetProcessName(processIndex) + " " + position.Description}
		if position.Access != 0 {
			converted.Time, response.HasEnded = new(s.getHostOffset(processIndex, position.Time)), false
		}
		if position.IsAtGap {
			gapTime, err := s.findGapTime(ctx, causal.AccessID{Process: processIndex, Number: position.GapAccess})
			if err != nil {
				return nil, err
			}
			converted.GapTime = &gapTime
		}
		if position.Awaited != nil {
			link, err := replayer.ExplainWait(processIndex)
			if err != nil {
				return nil, err
			}
			converted.Description += fmt.Sprintf(" and waits for %s (%s)", link.From, link.Origin)
		}
		response.Positions = append(response.Positions, converted)
	}
	// Most processes have no Python stack, and the stop is of use without one.
	if frames, err := replayer.ReadStack(ctx); err == nil {
		for _, frame := range inspect.SelectScriptFrames(frames) {
			response.Stack = append(response.Stack, frame.FormatLine())
		}
	}
	return response, nil
}
