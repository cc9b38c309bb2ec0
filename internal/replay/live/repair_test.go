package live

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"reprise/internal/analysis/protocol"
)

func newTimedEffect(startMilliseconds, endMilliseconds int) *effect {
	return &effect{Recorded: protocol.Recorded{SendTime: time.UnixMilli(int64(startMilliseconds))}, recordedDuration: time.Duration(endMilliseconds-startMilliseconds) * time.Millisecond,
		connection: &scratchConnection{}, hasReply: true, replyAccess: 1}
}

func TestRepairedOrderGivesEveryValue(t *testing.T) {
	const requestCount, valueCount, maxDelay = 60, 4, 4
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var effects []*effect
		current := protocol.NewExistence(false)
		for index := range requestCount {
			operation := protocol.Operation{Kind: protocol.KindRead, Key: []byte("key"), Value: current}
			if random.IntN(2) == 0 {
				current = protocol.NewValue([]byte(strconv.Itoa(random.IntN(valueCount))))
				operation.Kind, operation.Value = protocol.KindWrite, current
			}
			effects = append(effects, newTimedEffect(index-random.IntN(maxDelay), index+random.IntN(maxDelay)))
			effects[index].statement.footprints = []protocol.Operation{operation}
		}
		random.Shuffle(requestCount, func(first, second int) { effects[first], effects[second] = effects[second], effects[first] })
		ranks := rankEffects(effects, repairOrder(effects, nil))
		slices.SortFunc(effects, func(first, second *effect) int { return ranks[first] - ranks[second] })
		current = protocol.NewExistence(false)
		for _, request := range effects {
			if operation := request.statement.footprints[0]; operation.Kind == protocol.KindWrite {
				current = operation.Value
			} else if operation.Value.String() != current.String() {
				t.Fatalf("a read of %v gets %v", operation.Value, current)
			}
		}
	}
}

func TestWritesThroughADeviceAreOrderedByALaterRead(t *testing.T) {
	for _, isLikelyReversed := range []bool{false, true} {
		first, second, reader := newTimedEffect(2, 9), newTimedEffect(1, 3), newTimedEffect(10, 11)
		first.Sent, second.Sent = []byte("vlan eth0 10\n"), []byte("vlan eth0 20\n")
		first.Reply, second.Reply, first.isOpaque, second.isOpaque = []byte("ok\n"), []byte("ok\n"), true, true
		reader.statement.footprints = []protocol.Operation{{Kind: protocol.KindRead, Key: []byte("ports/eth0"), Value: protocol.NewValue([]byte("20"))}}
		edge := &dependency{from: second, to: first, strength: strengthGuess}
		if isLikelyReversed {
			edge.strength = strengthLikely
		}
		effects := []*effect{first, second, reader}
		ranks := rankEffects(effects, repairOrder(effects, []*dependency{edge}))
		if isRepaired := ranks[first] < ranks[second]; isRepaired == isLikelyReversed || edge.isDropped != isRepaired {
			t.Errorf("with a wrong edge of strength %d, isRepaired is %t and isDropped is %t", edge.strength, isRepaired, edge.isDropped)
		}
	}
}
