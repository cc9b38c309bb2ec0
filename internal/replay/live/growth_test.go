package live

import (
	"fmt"
	"testing"
	"time"

	"reprise/internal/analysis/protocol/redis"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/event/eventtest"
)

const growthRequestCount = 1000

func loadFirstProcess(t *testing.T, log *eventtest.Log) []*effect {
	t.Helper()
	loader := connectionLoader{getTime: func(monotonic int64) time.Time { return time.Unix(0, monotonic) }}
	requireNoError(t, newOptions(t, log, "").Index.ReadRequests(t.Context(), 0, func(request *traffic.Request) { loader.addRequest(request) }))
	connection := &scratchConnection{protocol: &redis.Protocol}
	for _, loaded := range loader.effects {
		loaded.connection = connection
	}
	return loader.effects
}

func TestRegistersOfSlidingWindowAreNotQuadratic(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	for index := range growthRequestCount {
		addCommand(client, fmt.Sprintf("ZADD window %d event-%[1]d", index), ":1")
		addCommand(client, fmt.Sprint("ZREMRANGEBYSCORE window 0 ", index), ":1")
	}
	accessCount := 0
	for _, accesses := range listRegisters(loadFirstProcess(t, log)) {
		accessCount += len(accesses)
	}
	if accessCount > 200*growthRequestCount {
		t.Errorf("the registers hold %d accesses for %d members", accessCount, growthRequestCount)
	}
}

func TestExpirationsOfScanAreNotQuadratic(t *testing.T) {
	log := eventtest.NewLog()
	client := addClient(log, "client")
	for index := range growthRequestCount {
		addCommand(client, fmt.Sprintf("SET key-%d 1 EX 3600", index), "+OK")
	}
	for index := range growthRequestCount {
		addCommand(client, fmt.Sprint("SCAN ", index), "*2\r\n"+encodeBulk(fmt.Sprint(index+1))+"\r\n*0")
	}
	expirationCount := 0
	effects := loadFirstProcess(t, log)
	addExpirations(effects)
	for _, loaded := range effects {
		expirationCount += len(loaded.Expirations)
	}
	if expirationCount != 2*growthRequestCount {
		t.Errorf("there are %d expirations, expected one for each SET and one for each key in the first SCAN", expirationCount)
	}
}
