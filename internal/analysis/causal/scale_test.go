package causal_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"strconv"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/causal"
	"reprise/internal/analysis/infer"
	"reprise/internal/fleet/testcluster"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
)

// generatedLog produces its events on demand, so that a large run needs little memory.
// Request n of the run belongs to process n modulo the process count. Each makes four events.
type generatedLog struct {
	*eventtest.Log
	prologues [][]event.Event
	// keys and values are by request. A write has writeFlag set in its value, and 0 is absent.
	keys        []uint32
	values      []uint8
	hasMessages bool
	// hasListing makes an early read a KEYS. isSQL makes every request a PostgreSQL query.
	hasListing, isSQL bool
}

const (
	writeFlag = 0x80
	// requestInterval and roundTrip give 83,000 events per second, with six requests in flight.
	requestInterval = int64(48 * time.Microsecond)
	roundTrip       = int64(300 * time.Microsecond)
	// messagePeriod is the number of rounds between messages to the next process.
	messagePeriod = 20
)

// generateLog draws Zipf keys and 16 values. A run without writes has no messages either.
func generateLog(processCount, eventCount, keyCount, writePercent int) *generatedLog {
	log := &generatedLog{Log: eventtest.NewLog(), keys: make([]uint32, eventCount/4), values: make([]uint8, eventCount/4), hasMessages: writePercent > 0}
	getHost := func(process int) string {
		return fmt.Sprintf("10.1.%d.%d", process%processCount/200, 1+process%processCount%200)
	}
	for process := range processCount {
		host, previous := getHost(process), getHost(process+processCount-1)
		script := log.AddScript(fmt.Sprint("p", process), host).ConnectSocket(3, host+":40000", storeAddress).ListenSocket(4, host+":7000")
		script.ConnectSocket(5, host+":40001", getHost(process+1)+":7000").SetInterval(0, 1).AcceptConnection(4, 6, host+":7000", previous+":40001")
		log.prologues = append(log.prologues, script.Events)
		script.EventCount += uint64(eventCount / processCount)
		script.AccessCount += uint64(eventCount / processCount / 2)
		log.SetClockOffset(host, 0, 50*time.Microsecond)
	}
	random := rand.New(rand.NewPCG(1, 0))
	zipf, current := rand.NewZipf(random, 1.001, 1, uint64(keyCount-1)), make([]uint8, keyCount)
	for request := range log.keys {
		key := uint32(zipf.Uint64())
		if log.keys[request], log.values[request] = key, current[key]; random.IntN(100) < writePercent && request/processCount%messagePeriod > 1 {
			current[key] = uint8(1 + random.IntN(16))
			log.values[request] = current[key] | writeFlag
		}
	}
	return log
}

// ListClockSamples has a sample for each second, as an agent would.
func (l *generatedLog) ListClockSamples(string) []event.ClockSample {
	samples := make([]event.ClockSample, 20+int64(len(l.keys))*requestInterval/int64(time.Second))
	for second := range samples {
		samples[second] = event.ClockSample{Monotonic: int64(second) * int64(time.Second), Reference: "store", ErrorBound: int64(50 * time.Microsecond)}
	}
	return samples
}

func (l *generatedLog) OpenEvents(_ context.Context, process int) (event.Reader, error) {
	prologue := l.prologues[process]
	return &generatedReader{log: l, prologue: prologue, request: process, last: prologue[len(prologue)-1]}, nil
}

type generatedReader struct {
	log         *generatedLog
	prologue    []event.Event
	request     int
	last        event.Event
	batch       []event.Event
	buffers     event.Buffers
	isConnected bool
}

func (*generatedReader) Close() error { return nil }

func (r *generatedReader) ReadBatch() ([]event.Event, error) {
	const batchSize, epoch = 1024, int64(10 * time.Second)
	if prologue := r.prologue; prologue != nil {
		r.prologue = nil
		return prologue, nil
	}
	r.batch, r.buffers = make([]event.Event, 0, batchSize), make([]byte, 0, 16*batchSize)
	var text []byte
	for processCount := len(r.log.prologues); r.request < len(r.log.keys) && len(r.batch) < batchSize; r.request += processCount {
		effect, value := epoch+int64(r.request)*requestInterval, r.log.values[r.request]
		start := effect - int64(uint32(r.request)*2654435761)%roundTrip
		if phase := r.request / processCount % messagePeriod; phase < 2 && r.log.hasMessages {
			for range 2 { // two sends, which the next process receives in the next round
				r.addAccess([]event.Call{unix.SYS_WRITE, unix.SYS_READ}[phase], 5+uint64(phase), start, append(text[:0], "ping"...))
			}
			continue
		}
		if r.log.isSQL {
			r.addQuery(start, r.log.keys[r.request], value)
			continue
		} else if r.log.hasListing && r.request == 2*processCount && value&writeFlag == 0 {
			r.addAccess(unix.SYS_WRITE, 3, start, []byte("*2\r\n$4\r\nKEYS\r\n$2\r\n*x\r\n"))
			r.addAccess(unix.SYS_READ, 3, start+roundTrip, []byte("*0\r\n"))
			continue
		}
		if text = append(text[:0], "*2\r\n$3\r\nGET\r\n$7\r\n"...); value&writeFlag != 0 {
			text[1], text[8] = '3', 'S'
		}
		text = append(strconv.AppendInt(text, 1_000_000+int64(r.log.keys[r.request]), 10), "\r\n"...)
		appendValue := func() { text = append(append(text, "$7\r\nvalue-"...), 'a'+value&^writeFlag, '\r', '\n') }
		if value&writeFlag != 0 {
			appendValue()
		}
		r.addAccess(unix.SYS_WRITE, 3, start, text)
		switch text = text[:0]; {
		case value&writeFlag != 0:
			text = append(text, okReply...)
		case value == 0:
			text = append(text, absentReply...)
		default:
			appendValue()
		}
		r.addAccess(unix.SYS_READ, 3, start+roundTrip, text)
	}
	if len(r.batch) == 0 {
		return nil, io.EOF
	}
	return r.batch, nil
}

// addQuery reads or updates one row. The first query of a process follows its startup message.
func (r *generatedReader) addQuery(start int64, key uint32, value uint8) {
	frame := func(kind, body string) string {
		return kind + string(binary.BigEndian.AppendUint32(nil, uint32(len(body)+4))) + body
	}
	ready, content := frame("Z", "I"), "value-"+string(rune('a'+value&^writeFlag))
	if !r.isConnected {
		r.isConnected = true
		r.addAccess(unix.SYS_WRITE, 3, start, []byte(frame("", "\x00\x03\x00\x00user\x00test\x00\x00")))
		r.addAccess(unix.SYS_READ, 3, start, []byte(frame("R", "\x00\x00\x00\x00")+ready))
	}
	query, reply := fmt.Sprintf("UPDATE ports SET state = '%s' WHERE id = %d", content, key), frame("C", "UPDATE 1\x00")
	if value&writeFlag == 0 {
		query = fmt.Sprint("SELECT state FROM ports WHERE id = ", key)
		reply = frame("T", "\x00\x01state\x00\x00\x00\x40\x00\x00\x02\x00\x00\x00\x19\xff\xff\xff\xff\xff\xff\x00\x00") +
			frame("D", "\x00\x01\x00\x00\x00\x07"+content) + frame("C", "SELECT 1\x00")
	}
	r.addAccess(unix.SYS_WRITE, 3, start, []byte(frame("Q", query+"\x00")))
	r.addAccess(unix.SYS_READ, 3, start+roundTrip, []byte(reply+ready))
}

func (r *generatedReader) addAccess(call event.Call, descriptor uint64, now int64, payload []byte) {
	start := len(r.buffers)
	r.buffers = r.buffers.Append(event.RolePayload, payload)
	entry := event.Event{Kind: event.KindEntry, Call: call, Index: r.last.Index + 1, Access: r.last.Access + 1, Time: now, Arguments: [6]uint64{descriptor, 1, 4096}}
	r.last = event.Event{Kind: event.KindExit, Call: call, Index: entry.Index + 1, Access: entry.Access, Time: now, Result: int64(len(payload))}
	if call == unix.SYS_WRITE {
		entry.Buffers = r.buffers[start:]
	} else {
		r.last.Buffers = r.buffers[start:]
	}
	r.batch = append(r.batch, entry, r.last)
}

// A store with one KEYS is divided into shards, and a database into windows, which timing edges join.
func TestLargeComponentsAreDivided(t *testing.T) {
	t.Parallel()
	const processCount = 8
	for _, isSQL := range []bool{false, true} {
		log := generateLog(processCount, 40_000, 1000, 10)
		log.hasListing, log.isSQL = true, isSQL
		countEdges := func(partSize int) (counts map[infer.Rule]int) {
			index, err := causal.Open(t.Context(), log, causal.Options{PartSize: partSize})
			if err != nil {
				t.Fatal(err)
			}
			defer index.Close()
			counts = map[infer.Rule]int{}
			for process := range processCount {
				for edge, err := range index.ReadEdgesTo(process, 0, math.MaxUint64) {
					if err != nil || edge.IsRejected && edge.Confidence > infer.Guess {
						t.Fatalf("isSQL %t, partSize %d: edge %+v, error %v", isSQL, partSize, edge, err)
					}
					counts[edge.Rule]++
				}
			}
			return counts
		}
		whole, divided := countEdges(0), countEdges(1000)
		if hasBarriers := divided[infer.RuleTiming] > whole[infer.RuleTiming]; hasBarriers != isSQL || 2*divided[infer.RuleWriteRead] < whole[infer.RuleWriteRead] {
			t.Errorf("isSQL %t: one search gives the edges %v, and parts give %v", isSQL, whole, divided)
		}
	}
}

// measureHeapGrowth returns the peak growth of the live heap while run runs.
func measureHeapGrowth(run func()) uint64 {
	readMetric := func() uint64 {
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(samples)
		return samples[0].Value.Uint64()
	}
	debug.FreeOSMemory()
	baseline, isDone := readMetric(), make(chan struct{})
	peak := baseline
	var sampler sync.WaitGroup
	sampler.Go(func() {
		for ticks := time.Tick(5 * time.Millisecond); ; peak = max(peak, readMetric()) {
			select {
			case <-isDone:
				return
			case <-ticks:
			}
		}
	})
	run()
	close(isDone)
	sampler.Wait()
	return peak - baseline
}

func TestMemoryIsBoundedForKeyThatIsNeverWritten(t *testing.T) {
	t.Parallel()
	const childVariable = "REPRISE_TEST_MEASURES_HEAP"
	if os.Getenv(childVariable) == "" { // other tests would add to the heap, so a child process measures it
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
		// Without concurrent marking, the live heap includes no floating garbage.
		command.Env = append(os.Environ(), childVariable+"=1", "GODEBUG=gcstoptheworld=1")
		t.Log(testcluster.RequireOutput(t, command))
		return
	}
	const readCount, maxHeapSize = 2_000_000, 48 << 20 // the operations alone are 176 MB
	log := generateLog(4, 4*readCount, 1, 0)
	peak := measureHeapGrowth(func() {
		periods := causal.PeriodOptions{Step: 16 * time.Second, Margin: 100 * time.Millisecond, StepEventCount: 100_000}
		index, err := causal.Open(t.Context(), log, causal.Options{CacheDirectory: t.TempDir(), Periods: periods, OnStage: func(string) {
			runtime.GC()
		}})
		if err != nil {
			t.Fatal(err)
		}
		defer index.Close()
		if requestCount := index.ListComponents()[0].RequestCount; requestCount != readCount {
			t.Errorf("the store has %d requests", requestCount)
		}
	})
	if t.Logf("the live heap grew by %d bytes", peak); peak > maxHeapSize {
		t.Errorf("expected at most %d bytes", maxHeapSize)
	}
}
