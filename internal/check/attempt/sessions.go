package attempt

import (
	"context"
	"errors"
	"fmt"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/check/proxy"
	"reprise/internal/replay/scratch"
)

// runSession executes requests and then calls finish. It uses another thread, since the caller's is in the network of the sandbox.
func runSession(route *proxy.Route, spoken *protocol.Protocol, requests [][]byte, finish func(*scratch.Client) error) error {
	result := make(chan error)
	go func() {
		socket, err := route.Dial(context.Background())
		if err != nil {
			result <- fmt.Errorf("connect to the scratch service: %w", err)
			return
		}
		client := scratch.NewClient(socket, spoken)
		for index := 0; index < len(requests) && err == nil; index++ {
			_, err = client.Execute(requests[index])
		}
		if err == nil && finish != nil {
			err = finish(client)
		}
		result <- errors.Join(err, client.Close())
	}()
	return <-result
}

// ApplySession sends the requests of a session to its scratch service.
func (s *Scenario) ApplySession(session Session) error {
	spoken, err := decode.FindProtocol(session.Protocol)
	if err != nil {
		return err
	}
	return runSession(&s.Routes[session.Route], spoken, session.Requests, nil)
}

// applyBackgrounds applies the Pauses and Backgrounds up to those of a phase.
func (e *execution) applyBackgrounds(phase int) error {
	for ; e.appliedCount <= phase && e.appliedCount < len(e.Backgrounds); e.appliedCount++ {
		if index := e.appliedCount - 1; index >= 0 && index < len(e.Pauses) {
			e.tracer.Clock.Advance(0, e.Pauses[index], false)
		}
		for _, session := range e.Backgrounds[e.appliedCount] {
			if err := e.ApplySession(session); err != nil {
				return err
			}
		}
	}
	return nil
}
