package ringtest

import (
	"encoding/binary"
	"math/rand/v2"
	"strconv"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// Workload generates the normalized events of a Redis client: per request a clock read,
// a send, a poll and a receive, with Zipf-distributed keys and jittered times.
type Workload struct {
	random   *rand.Rand
	keys     *rand.Zipf
	position uint64
	access   uint64
	time     int64
	events   []event.Event
	buffers  event.Buffers
	text     []byte
}

// NewWorkload returns a deterministic generator. Its events are numbered from index 1, after a KindStart.
func NewWorkload(seed uint64) *Workload {
	const keyCount = 100_000
	random := rand.New(rand.NewPCG(seed, 0))
	return &Workload{random: random, keys: rand.NewZipf(random, 1.01, 1, keyCount), position: 1, time: 1e12}
}

// GenerateRequest returns events that are valid until the next call.
func (w *Workload) GenerateRequest() []event.Event {
	const descriptor, receiveSize, timeout = 3, 65536, 5000
	w.events, w.buffers = w.events[:0], w.buffers[:0]
	key, isWrite := w.keys.Uint64(), w.random.IntN(10) == 0

	w.time += 400_000 + w.random.Int64N(100_000)
	w.text = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(w.text[:0], uint64(w.time/1e9)), uint64(w.time%1e9))
	w.addEvent(event.KindInput, unix.SYS_CLOCK_GETTIME, 0, event.RoleStruct, unix.CLOCK_MONOTONIC, 1)

	w.formatRequest(key, isWrite)
	size := len(w.text)
	w.addEvent(event.KindEntry, unix.SYS_SENDTO, 0, event.RolePayload, descriptor, 1, uint64(size))
	w.addEvent(event.KindExit, unix.SYS_SENDTO, size, 0)

	w.text = append(w.text[:0], descriptor, 0, 0, 0, unix.POLLIN, 0, 0, 0)
	w.addEvent(event.KindEntry, unix.SYS_POLL, 0, event.RoleStruct, 1, 1, timeout)
	w.time += 50_000 + w.random.Int64N(50_000)
	w.text[6] = unix.POLLIN
	w.addEvent(event.KindExit, unix.SYS_POLL, 1, event.RoleStruct)

	w.addEvent(event.KindEntry, unix.SYS_RECVFROM, 0, 0, descriptor, 1, receiveSize)
	if w.text = append(w.text[:0], "+OK\r\n"...); !isWrite {
		w.text = appendValue(w.text[:0], key, key*7919%1000)
	}
	w.addEvent(event.KindExit, unix.SYS_RECVFROM, len(w.text), event.RolePayload)
	return w.events
}

func (w *Workload) formatRequest(key uint64, isWrite bool) {
	command := "*2\r\n$3\r\nGET\r\n$20\r\ndevice:"
	if isWrite {
		command = "*3\r\n$3\r\nSET\r\n$20\r\ndevice:"
	}
	w.text = append(strconv.AppendUint(append(w.text[:0], command...), 500_000+key, 10), ":config\r\n"...)
	if isWrite {
		w.text = appendValue(w.text, key, w.random.Uint64N(1000))
	}
}

func appendValue(text []byte, key, revision uint64) []byte {
	text = strconv.AppendUint(append(text, "$45\r\n{\"vlan\":"...), 1000+key%3000, 10)
	text = strconv.AppendUint(append(text, ",\"state\":\"enabled\",\"revision\":"...), 1000+revision, 10)
	return append(text, "}\r\n"...)
}

// addEvent adds an event whose only buffer, unless role is 0, is w.text.
func (w *Workload) addEvent(kind event.Kind, call event.Call, result int, role event.Role, arguments ...uint64) {
	e := event.Event{Index: w.position, Kind: kind, Call: call, Result: int64(result)}
	w.position++
	copy(e.Arguments[:], arguments)
	if kind == event.KindEntry {
		w.access++
	}
	if kind != event.KindInput {
		w.time += 1500 + w.random.Int64N(3000)
		e.Access, e.Time = w.access, w.time
	}
	if role != 0 {
		start := len(w.buffers)
		w.buffers = w.buffers.Append(role, w.text)
		e.Buffers = w.buffers[start:]
	}
	w.events = append(w.events, e)
}
