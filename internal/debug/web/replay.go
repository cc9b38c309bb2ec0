package web

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"reprise/internal/debug/player"
)

type replayResponse struct {
	Current   int                `json:"current"`
	Time      float64            `json:"time"`
	HasEnded  bool               `json:"hasEnded"`
	Positions []positionResponse `json:"positions"`
	// Stack is the script's own frames, if the current process is Python.
	Stack []string `json:"stack"`
}

type positionResponse struct {
	Process     int    `json:"process"`
	Access      uint64 `json:"access"`
	Description string `json:"description"`
	// Time is absent unless the process is live.
	Time     *float64 `json:"time,omitempty"`
	HasEnded bool     `json:"hasEnded"`
}

// moveReplay starts a replay of the scripts of the given processes, if they are not being
// replayed yet, performs the action and returns the stop.
func (s *Server) moveReplay(ctx context.Context, parameters *query) (any, error) {
	processIndexes := parameters.getProcesses("processes")
	var move func(*player.Player) error
	switch action := parameters.getText("action"); action {
	case "forward":
		move = func(replayer *player.Player) error { return replayer.StepFleet(ctx) }
	case "backward":
		move = func(replayer *player.Player) error { return replayer.StepFleetBack(ctx, 1) }
	case "seek":
		id := parameters.getAccessID()
		move, processIndexes = func(replayer *player.Player) error { return replayer.SeekAccess(ctx, id) }, append(processIndexes, id.Process)
	default:
		return nil, fmt.Errorf("%w: action is %q, expected forward, backward or seek", errInvalidParameter, action)
	}
	if parameters.err != nil {
		return nil, parameters.err
	}
	s.playerMutex.Lock()
	defer s.playerMutex.Unlock()
	if err := s.preparePlayer(ctx, processIndexes); err != nil {
		return nil, err
	}
	if err := move(s.player); err != nil && !errors.Is(err, player.ErrNoEarlierStop) {
		return nil, err
	}
	return s.describeStop(ctx)
}

func (s *Server) preparePlayer(ctx context.Context, processIndexes []int) (err error) {
	if s.player != nil {
		selected := s.player.ListSelected()
		if !slices.ContainsFunc(processIndexes, func(index int) bool { return !slices.Contains(selected, index) }) {
			return nil
		}
		if err, s.player = s.player.Close(), nil; err != nil {
			return err
		}
	}
	if s.player, err = player.New(ctx, s.timeline, processIndexes); err == nil {
		s.player.EnableCheckpoints()
	}
	return err
}

func (s *Server) describeStop(ctx context.Context) (*replayResponse, error) {
	response := &replayResponse{Current: s.player.GetCurrent(), HasEnded: true, Stack: []string{}}
	if instant := s.player.GetTime(); !instant.IsZero() {
		response.Time = s.getOffset(instant)
	}
	for _, processIndex := range s.player.ListSelected() {
		position := s.player.GetPosition(processIndex)
		converted := positionResponse{Process: processIndex, Access: position.Access, HasEnded: position.HasEnded,
			Description: s.timeline.GetProcessName(processIndex) + " " + position.Description}
		if position.Access != 0 {
			converted.Time, response.HasEnded = new(s.getOffset(position.Time)), false
		}
		if position.Awaited != nil {
			link, err := s.player.ExplainWait(processIndex)
			if err != nil {
				return nil, err
			}
			converted.Description += fmt.Sprintf(" and waits for %s (%s)", link.From, link.Origin)
		}
		response.Positions = append(response.Positions, converted)
	}
	// Most processes have no Python stack, and the stop is of use without one.
	if frames, err := s.player.ReadStack(ctx); err == nil {
		for _, frame := range player.SelectScriptFrames(frames) {
			response.Stack = append(response.Stack, frame.FormatLine())
		}
	}
	return response, nil
}
