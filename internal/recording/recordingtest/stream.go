// Package recordingtest encodes the processes of package eventtest as an agent does, and saves them in the stores of a test.
package recordingtest

import (
	"cmp"
	"crypto/sha256"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/model/event/eventtest"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// StreamBuilder encodes events as an agent does.
type StreamBuilder struct {
	Name     string
	Segments []quorum.Segment
	Time     time.Time // of every segment; the default is EndTime
	// Template, if it is not nil, encodes each segment that it makes smaller. Save does not save its blob.
	Template *segment.TemplateEncoder

	chain segment.ChainEncoder
}

// EndTime is the default time of segments.
var EndTime = eventtest.StartTime.Add(time.Minute)

// AddSegment adds one segment.
func (b *StreamBuilder) AddSegment(metadata segment.Metadata, ranges ...*segment.RangeEncoder) *StreamBuilder {
	metadata.Time = cmp.Or(b.Time, EndTime).UnixNano()
	encoded, err := segment.Encode(&metadata, ranges)
	if err != nil {
		panic(err)
	}
	// Every third segment stays as it is, as when an agent has no time to chain it.
	var header, body []byte
	if b.Template != nil {
		header, body = b.Template.Encode(encoded, object.MaxMetadataSize)
	}
	if header == nil && len(b.Segments)%3 != 0 {
		header, body = b.chain.Encode(encoded)
	}
	if header == nil {
		header, body = segment.Split(encoded, object.MaxMetadataSize)
	}
	b.Segments = append(b.Segments, quorum.Segment{Metadata: header, Data: body})
	return b
}

// AddScript adds the registration of a script.
func (b *StreamBuilder) AddScript(process *eventtest.Process) *StreamBuilder {
	return b.AddSegment(segment.Metadata{Scripts: []event.Script{*process.Script}})
}

// AddEvents adds process.Events[first:next] in segments of segmentLength events.
func (b *StreamBuilder) AddEvents(process *eventtest.Process, first, next, segmentLength int) *StreamBuilder {
	accessCount := uint64(0)
	var encoder segment.RangeEncoder
	for index := range process.Events[:next] {
		e := &process.Events[index]
		if index >= first {
			if (index-first)%segmentLength == 0 {
				encoder.Reset(process.Key, accessCount)
			}
			encoder.Append(e)
			if (index-first+1)%segmentLength == 0 || index == next-1 {
				b.AddSegment(segment.Metadata{}, &encoder)
			}
		}
		if gap, isGap := event.FindGap(e, accessCount); isGap {
			accessCount += uint64(max(gap.AccessCount, 0))
		} else if e.Kind == event.KindEntry {
			accessCount = e.Access
		}
	}
	return b
}

// NewStream returns a stream with the registrations and all events of processes.
func NewStream(name string, processes ...*eventtest.Process) *StreamBuilder {
	builder := &StreamBuilder{Name: name}
	for _, process := range processes {
		if process.Parent == event.NoParent {
			builder.AddScript(process)
		}
		builder.AddEvents(process, 0, len(process.Events), 1+len(process.Events)/8)
	}
	return builder
}

// MapFile adds to script the mapping of a file, whose content becomes a blob.
func MapFile(log *eventtest.Log, script *eventtest.Process, content []byte) *eventtest.Process {
	hash := log.AddBlob(content)
	return script.AddInput(event.CallImage, 0, eventtest.NewBuffers(event.RoleFileContent|event.RoleReference, hash[:]))
}

// NewScript returns a script that makes requestCount requests, maps code and exits.
func NewScript(log *eventtest.Log, name string, requestCount, exitCode int) *eventtest.Process {
	script := log.AddScript(name, "10.0.0.1").ConnectSocket(3, "10.0.0.1:40000", "10.0.0.9:6379")
	MapFile(log, script, []byte(Code))
	for index := range requestCount {
		digest := sha256.Sum256([]byte{byte(index), byte(index >> 8), byte(index >> 16)})
		script.SendPayload(3, "GET "+name).ReceivePayload(3, string(digest[:]))
	}
	return script.ExitProcess(exitCode)
}

// Code is the content of the file that every script of NewScript maps.
const Code = "print('code')"
