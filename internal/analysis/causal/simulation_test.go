package causal_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"reprise/internal/analysis/infer"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// workload describes closed-loop clients of one linearizable store.
type workload struct {
	seed                       uint64
	processCount, requestCount int
	keyCount, valueCount       int
	// thinkTime and latency are the means of exponential delays. Latency applies to each direction.
	thinkTime, latency time.Duration
	hostCount          int
	// skew is the difference between the clocks of consecutive hosts.
	skew, clockError time.Duration
	isOpaque         bool
	// openDuration delays the reply to the first request of the first process.
	openDuration time.Duration
	// commands are drawn uniformly. KEY and VALUE are replaced.
	commands []string
}

var (
	registerCommands = []string{"GET KEY", "GET KEY", "GET KEY", "GET KEY", "SET KEY VALUE"}
	mixedCommands    = []string{"GET KEY", "GET KEY", "GET KEY", "SET KEY VALUE", "SETNX KEY VALUE", "GETSET KEY VALUE", "DEL KEY",
		"INCR counter-KEY", "GET counter-KEY", "RPUSH list-KEY VALUE", "LPOP list-KEY"}
)

type simulatedRequest struct {
	trueRequest
	send, effect, receive time.Duration
	words                 []string
	reply                 string
}

// modelStore executes the commands of a workload.
type modelStore struct {
	values map[string]string
	lists  map[string][]string
}

func newModelStore() *modelStore { return &modelStore{map[string]string{}, map[string][]string{}} }

func (m *modelStore) executeCommand(words []string) (reply string, isWrite bool) {
	key := words[1]
	previous, exists := m.values[key]
	if reply = absentReply; exists {
		reply = encodeBulk(previous)
	}
	encodeInteger := func(number int) string { return fmt.Sprintf(":%d\r\n", number) }
	switch words[0] {
	case "GET":
		return reply, false
	case "SET":
		m.values[key], reply = words[2], okReply
	case "GETSET":
		m.values[key] = words[2]
	case "SETNX":
		if exists {
			return encodeInteger(0), false
		}
		m.values[key], reply = words[2], encodeInteger(1)
	case "DEL":
		if delete(m.values, key); !exists {
			return encodeInteger(0), false
		}
		reply = encodeInteger(1)
	case "INCR":
		number, _ := strconv.Atoi(previous)
		m.values[key], reply = strconv.Itoa(number+1), encodeInteger(number+1)
	case "RPUSH":
		m.lists[key] = append(m.lists[key], words[2])
		reply = encodeInteger(len(m.lists[key]))
	case "LPOP":
		if len(m.lists[key]) == 0 {
			return absentReply, false
		}
		m.lists[key], reply = m.lists[key][1:], encodeBulk(m.lists[key][0])
	}
	return reply, true
}

// simulate returns the recording, and the requests in their true order.
func (w workload) simulate() (event.Log, []*simulatedRequest) {
	random := rand.New(rand.NewPCG(w.seed, 0))
	keys := rand.NewZipf(random, 1.01, 1, uint64(w.keyCount-1))
	drawDelay := func(mean time.Duration) time.Duration {
		return 2*time.Microsecond + time.Duration(random.ExpFloat64()*float64(mean))
	}
	byProcess := make([][]*simulatedRequest, w.processCount)
	for process := range byProcess {
		now := time.Second
		for ordinal := range w.requestCount {
			request := &simulatedRequest{send: now + drawDelay(w.thinkTime)}
			request.effect = request.send + drawDelay(w.latency)
			request.receive = request.effect + drawDelay(w.latency)
			if process == 0 && ordinal == 0 {
				request.receive += w.openDuration
			}
			replacer := strings.NewReplacer("KEY", fmt.Sprint("key", keys.Uint64()), "VALUE", fmt.Sprint("value", random.IntN(w.valueCount)))
			request.words, now = strings.Fields(replacer.Replace(w.commands[random.IntN(len(w.commands))])), request.receive
			request.trueRequest = trueRequest{client: fmt.Sprintf("10.0.0.%d:%d", 1+process%w.hostCount, 40000+process), ordinal: ordinal + 1, key: request.words[1]}
			byProcess[process] = append(byProcess[process], request)
		}
	}
	ordered, store := slices.Concat(byProcess...), newModelStore()
	slices.SortFunc(ordered, func(first, second *simulatedRequest) int { return cmp.Compare(first.effect, second.effect) })
	for _, request := range ordered {
		request.reply, request.isWrite = store.executeCommand(request.words)
	}
	return w.recordRequests(byProcess), ordered
}

// skewedLog replaces the clock samples of a log.
type skewedLog struct {
	event.Log
	samples map[string][]event.ClockSample
}

func (l skewedLog) ListClockSamples(bootID string) []event.ClockSample { return l.samples[bootID] }

func (w workload) recordRequests(byProcess [][]*simulatedRequest) event.Log {
	scripts := eventtest.NewLog()
	log, random := skewedLog{scripts, map[string][]event.ClockSample{}}, rand.New(rand.NewPCG(w.seed, 1))
	for process, requests := range byProcess {
		host, _, _ := strings.Cut(requests[0].client, ":")
		skew := time.Duration(process%w.hostCount) * w.skew
		script := scripts.AddScript(fmt.Sprint("p", process), host).ConnectSocket(storeSocket, requests[0].client, storeAddress)
		for _, request := range requests {
			sent, received := encodeCommands(strings.Join(request.words, " ")), request.reply
			if w.isOpaque {
				sent, received = "? "+strings.Join(request.words, " ")+"\n", "= "+received
			}
			script.SendPayload(storeSocket, sent).SetInterval(request.send+skew, request.send+skew+1)
			script.ReceivePayload(storeSocket, received).SetInterval(request.send+skew+2, request.receive+skew)
		}
		script.SetTime(time.Millisecond) // so that the next script starts before its requests too
		// The measured offset is off by up to its bound, and the wall clock is stepped halfway.
		log.samples[host] = nil
		for now, end := time.Duration(0), 2*requests[len(requests)-1].receive; now < end; now += 250 * time.Millisecond {
			sample := event.ClockSample{
				Monotonic: int64(now + skew), Realtime: int64(now + skew), Reference: "store",
				Offset: int64(-skew) + int64((2*random.Float64()-1)*float64(w.clockError)), ErrorBound: int64(w.clockError),
			}
			if now > (end/2+time.Second)/2 {
				sample.Realtime -= int64(3 * skew)
			}
			log.samples[host] = append(log.samples[host], sample)
		}
	}
	return log
}

func listTruth(requests []*simulatedRequest) []trueRequest {
	truth := make([]trueRequest, len(requests))
	for position, request := range requests {
		truth[position] = request.trueRequest
	}
	return truth
}

var typicalWorkload = workload{
	processCount: 20, requestCount: 1000, keyCount: 100, valueCount: 4, thinkTime: 5 * time.Millisecond, latency: 200 * time.Microsecond,
	hostCount: 1, commands: registerCommands,
}

func TestSimulatedScores(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name      string
		modify    func(*workload)
		minRecall float64
	}{
		{"repeated values", func(*workload) {}, 99},
		{"unique values", func(w *workload) { w.valueCount = 1 << 40 }, 99},
		{"mixed commands", func(w *workload) { w.commands = mixedCommands }, 99},
		{"skewed clocks", func(w *workload) { w.hostCount, w.skew, w.clockError = 4, 50*time.Millisecond, 100*time.Microsecond }, 99},
		{"saturated", func(w *workload) { w.thinkTime = 0 }, 85},
		{"opaque", func(w *workload) { w.isOpaque = true }, 90},
		{"opaque with skewed clocks", func(w *workload) {
			w.isOpaque, w.hostCount, w.skew, w.clockError = true, 4, 50*time.Millisecond, 100*time.Microsecond
		}, 90},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			load := typicalWorkload
			test.modify(&load)
			log, requests := load.simulate()
			result := scoreIndex(t, log, listTruth(requests))
			result.requirePrecision(t)
			result.requireRecall(t, test.minRecall)
		})
	}
}

func listProvenEdges(t *testing.T, log event.Log, config infer.Config) (proven []string) {
	t.Helper()
	for _, edge := range listEdges(t, openIndex(t, log, config)) {
		if edge.Confidence == infer.Proven {
			proven = append(proven, fmt.Sprint(edge.From, edge.To, edge.Rule, edge.IsRejected))
		}
	}
	return proven
}

func TestProvenEdgesDoNotDependOnClocks(t *testing.T) {
	t.Parallel()
	load := typicalWorkload
	load.valueCount, load.hostCount, load.commands, load.requestCount = 1<<40, 4, mixedCommands, 300
	var expected []string
	for _, clocks := range []struct{ skew, clockError time.Duration }{
		{0, 0}, {50 * time.Millisecond, 200 * time.Microsecond}, {50 * time.Millisecond, 50 * time.Millisecond},
	} {
		load.skew, load.clockError = clocks.skew, clocks.clockError
		log, requests := load.simulate()
		scoreIndex(t, log, listTruth(requests)).requirePrecision(t)
		proven := listProvenEdges(t, log, infer.Config{})
		if expected == nil {
			expected = proven
		}
		if len(proven) == 0 || !slices.Equal(proven, expected) {
			t.Errorf("%+v gives %d proven edges that differ from the %d of exact clocks", clocks, len(proven), len(expected))
		}
	}
}

// Live replay sends the requests to an empty store in any order that the edges allow.
func TestEveryAllowedOrderReproducesTheReplies(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*caseCount) {
		load := workload{
			seed: seed, processCount: 2 + int(seed%5), requestCount: 40, keyCount: 2, valueCount: 2 + int(seed%3), latency: time.Millisecond,
			hostCount: 1 + int(seed%2), clockError: 200 * time.Microsecond, commands: [][]string{registerCommands, mixedCommands[:9], mixedCommands}[seed%3],
		}
		log, requests := load.simulate()
		index := openIndex(t, log, infer.Config{})
		predecessors := listPredecessors(matchRequests(t, log, index, listTruth(requests)), listEdges(t, index), infer.Guess)
		_ = index.Close() // otherwise every case holds a descriptor until the test ends
		store, isDone, mismatchCount := newModelStore(), make([]bool, len(requests)), 0
		var execute func(position int)
		execute = func(position int) {
			if isDone[position] {
				return
			}
			isDone[position] = true
			for _, predecessor := range predecessors[position] {
				execute(predecessor)
			}
			if reply, _ := store.executeCommand(requests[position].words); reply != requests[position].reply {
				if mismatchCount++; mismatchCount == 1 {
					t.Errorf("seed %d: %q returned %q, expected %q", seed, requests[position].words, reply, requests[position].reply)
				}
			}
		}
		for _, position := range rand.New(rand.NewPCG(seed, 2)).Perm(len(requests)) {
			execute(position)
		}
	}
}
