package quorum_test

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing/synctest"
	"time"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

var errSimulatedFailure = errors.New("simulated failure")

// pendingEvent is a message or a sync that waits for the scheduler.
type pendingEvent struct {
	channel     string // events of one channel normally complete in order
	description string
	complete    func(hasFailed bool)
}

func (s *simulation) addEvent(channel, description string, complete func(hasFailed bool)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.events = append(s.events, pendingEvent{channel, description, complete})
}

// getRate returns the relative speed of a channel. The range is wide, so that
// some channels stand still while others complete whole exchanges.
func (s *simulation) getRate(channel string) float64 {
	if s.isIsolating { // clients reach one store quickly and the others rarely
		if strings.HasPrefix(channel, "client") && !strings.HasSuffix(channel, s.stores[0].name) {
			return 0.02
		}
		return 1
	}
	if s.rates[channel] == 0 {
		s.rates[channel] = math.Pow(30, -float64(max(0, s.random.IntN(8)-4)))
	}
	return s.rates[channel]
}

// runStep lets all goroutines block, and then completes one event or advances the clock.
func (s *simulation) runStep(areFaultsEnabled bool) {
	synctest.Wait()
	event, isFound := s.takeEvent(areFaultsEnabled)
	if !isFound {
		time.Sleep(time.Millisecond << s.random.IntN(8))
		return
	}
	hasFailed := areFaultsEnabled && s.random.Float64() < s.failureProbability
	s.tracef("%s: %s (failed: %t)", event.channel, event.description, hasFailed)
	event.complete(hasFailed)
}

func (s *simulation) takeEvent(areFaultsEnabled bool) (event pendingEvent, isFound bool) {
	const clockRate = 0.1
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slices.SortStableFunc(s.events, func(a, b pendingEvent) int { return cmp.Compare(a.channel, b.channel) })
	selected := -1
	if areFaultsEnabled {
		total := clockRate
		for index, event := range s.events {
			isFirst := index == 0 || s.events[index-1].channel != event.channel
			if rate := s.getRate(event.channel); isFirst || s.random.IntN(20) == 0 {
				if total += rate; s.random.Float64()*total < rate {
					selected = index
				}
			}
		}
	} else if len(s.events) > 0 {
		selected = s.random.IntN(len(s.events))
	}
	if selected >= 0 {
		event = s.events[selected]
		s.events = slices.Delete(s.events, selected, selected+1)
	}
	return event, selected >= 0
}

// simulatedConnection passes encoded messages through the scheduler.
type simulatedConnection struct {
	simulation *simulation
	caller     pki.Principal
	target     *simulatedStore
}

func (s *simulation) newDialer(caller pki.Principal) storerpc.Dialer {
	return func(endpoint quorum.Endpoint) storerpc.Connection {
		return simulatedConnection{s, caller, s.findStore(endpoint.Name)}
	}
}

func (c simulatedConnection) Close() {}

func (c simulatedConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if c.simulation.isUnfenced {
		unfenced := *request
		unfenced.Intent, request = object.Key{}, &unfenced
	}
	if c.simulation.copyStarted != nil && request.Key.Kind == object.KindRecord && request.Key.Generation > 0 {
		c.simulation.markCopyStarted()
	}
	if delay := c.simulation.tombstoneDelay; delay > 0 && request.Key.Kind == object.KindTombstone && c.caller.Name == expirerName {
		c.simulation.tasks.Go(func() {
			select {
			case <-c.simulation.copyStarted:
			case <-time.After(delay):
			}
			c.sendNow(request, onResponse)
		})
	} else {
		c.sendNow(request, onResponse)
	}
}

func (c simulatedConnection) sendNow(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	encoded := bytes.Join(request.Encode(), nil)
	var description string
	if *simulationSeed >= 0 {
		description = fmt.Sprintf("method %d, %s, length %d, %d bytes", request.Method, request.Key, request.Position.Length, len(encoded))
	}
	c.simulation.addEvent(c.caller.Name+" to "+c.target.name, description, func(hasFailed bool) {
		process := c.target.process.Load()
		decoded, err := storerpc.DecodeRequest(encoded)
		if hasFailed || process == nil || err != nil {
			onResponse(nil, cmp.Or(err, errSimulatedFailure))
			return
		}
		process.HandleRequest(c.caller, decoded, func(response *storerpc.Response) {
			isKilled := c.target.process.Load() != process
			c.simulation.addEvent(c.target.name+" to "+c.caller.Name, description+": "+response.Code.Error(), func(hasFailed bool) {
				if hasFailed || isKilled {
					onResponse(nil, errSimulatedFailure)
				} else {
					onResponse(storerpc.DecodeResponse(bytes.Join(response.Encode(), nil)))
				}
			})
		})
	})
}

// immediateConnection lets the checker see a store's state between two steps.
type immediateConnection struct{ target *simulatedStore }

func (c immediateConnection) Close() {}

func (c immediateConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	if c.target == nil || c.target.process.Load() == nil {
		go onResponse(nil, errSimulatedFailure)
		return
	}
	c.target.process.Load().HandleRequest(pki.Principal{Role: pki.RoleReader}, request, func(response *storerpc.Response) { onResponse(response, nil) })
}

// simulatedSigner signs with a hash and its name, which costs far less than a certificate chain.
type simulatedSigner pki.Principal

func (s simulatedSigner) Sign(message []byte) []byte {
	return fmt.Appendf(nil, "%s %s %08x", s.Role, s.Name, object.Checksum(message))
}

func (simulatedSigner) VerifySignature(message, signature []byte) (signer pki.Principal, err error) {
	if _, err = fmt.Sscan(string(signature), &signer.Role, &signer.Name); err == nil && !bytes.Equal(signature, simulatedSigner(signer).Sign(message)) {
		err = errors.New("signature does not match the message")
	}
	return signer, err
}
