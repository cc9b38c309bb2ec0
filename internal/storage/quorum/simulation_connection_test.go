package quorum_test

import (
	"encoding/json"
	"strings"
	"time"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

func (s *retentionSimulation) getClockOffset(storeName string) time.Duration {
	if storeName != s.faulty.name || time.Now().Before(s.jumpTime) {
		return 0
	}
	return map[storeFault]time.Duration{faultClockAhead: clockJump, faultClockBehind: -clockJump}[s.fault]
}

// faultyConnection holds back the racing write, and shows ages as the store's clock would.
type faultyConnection struct {
	storerpc.Connection
	simulation *retentionSimulation
	storeName  string
}

func (c faultyConnection) Send(request *storerpc.Request, onResponse func(*storerpc.Response, error)) {
	s := c.simulation
	switch {
	case request.Method == storerpc.MethodAppend && request.Key.Run == removedRun && strings.Contains(request.Key.Name, s.racingWrite):
		s.markWriteStarted()
		go func() {
			<-s.removalEnded
			c.Connection.Send(request, onResponse)
		}()
	case request.Method == storerpc.MethodList || request.Method == storerpc.MethodListRuns:
		c.Connection.Send(request, func(response *storerpc.Response, err error) {
			if err == nil {
				shiftListedAges(response.Objects, s.getClockOffset(c.storeName))
			}
			onResponse(response, err)
		})
	case request.Method == storerpc.MethodGetStreamAges:
		c.Connection.Send(request, func(response *storerpc.Response, err error) {
			var ages []storerpc.StreamAge
			if err == nil && json.Unmarshal(response.Payload, &ages) == nil {
				for index := range ages {
					ages[index].Age = max(ages[index].Age+s.getClockOffset(c.storeName), 0)
				}
				response.Payload, _ = json.Marshal(ages)
			}
			onResponse(response, err)
		})
	default:
		c.Connection.Send(request, onResponse)
	}
}

func shiftListedAges(objects []storerpc.Listed, clockOffset time.Duration) {
	for index, listed := range objects {
		age, isValid := storerpc.DecodeListedAge(listed.Data)
		if isValid && listed.Kind == object.KindStream {
			age.Age = max(age.Age+clockOffset, 0)
			objects[index].Data = age.Encode()
		}
	}
}
