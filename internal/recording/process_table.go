package recording

// A manifest of version 2 has its processes in a binary table, which is at most a third of their JSON and is
// quick to parse. No compressor is involved, so the bytes depend on nothing but the processes. docs/internals/recordings.md has the format.

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"reprise/internal/model/event"
	"reprise/internal/storage/object"
)

const (
	// minTableProcessCount is the number of processes from which a new manifest has version 2.
	minTableProcessCount = 4096
	// maxInheritedNameLength bounds the part of a name that is not stored, and so the memory that an untrusted table takes.
	maxInheritedNameLength = 256
	// The least encoded sizes of the elements of lists.
	minProcessSize, minSpanSize, minGapSize = 14, 3, 6
)

type tableEncoder struct {
	object.Encoder
	// textNumbers counts from 1, in order of first use.
	textNumbers map[string]uint64
}

func (e *tableEncoder) putInt(value int64) { e.PutUint(uint64(value<<1 ^ value>>63)) }

// replaceInvalidUTF8 does what encoding/json does.
func replaceInvalidUTF8(text string) string {
	if utf8.ValidString(text) {
		return text
	}
	return string([]rune(text))
}

// putText appends the number of a known text, or else 0 and the text.
func (e *tableEncoder) putText(text string) {
	text = replaceInvalidUTF8(text)
	number := e.textNumbers[text]
	if e.PutUint(number); number == 0 {
		e.PutString(text)
		e.textNumbers[text] = uint64(len(e.textNumbers) + 1)
	}
}

func encodeProcessTable(processes []ProcessEntry) []byte {
	e := tableEncoder{textNumbers: map[string]uint64{}}
	e.PutUint(uint64(len(processes)))
	for index := range processes {
		process, parent := &processes[index], &ProcessEntry{}
		if uint(process.Parent) < uint(index) {
			parent = &processes[process.Parent]
		}
		e.putInt(int64(process.Parent))
		e.putInt(int64(process.Script))
		name, hasParentName := process.Name, false
		if len(parent.Name) <= maxInheritedNameLength {
			name, hasParentName = strings.CutPrefix(name, parent.Name)
		}
		e.PutBool(hasParentName)
		e.PutString(replaceInvalidUTF8(name))
		hasParentArgv := slices.Equal(process.Argv, parent.Argv)
		if e.PutBool(hasParentArgv); !hasParentArgv {
			e.PutUint(uint64(len(process.Argv)))
			for _, argument := range process.Argv {
				e.putText(argument)
			}
		}
		for _, value := range [...]uint64{uint64(process.Number), process.ForkAccess, uint64(process.PID), process.EventCount, process.AccessCount} {
			e.PutUint(value)
		}
		e.PutBool(process.Recorded)
		e.putInt(process.WaitStatus)
		e.putCoverage(process)
	}
	return e.Buffer
}

func (e *tableEncoder) putCoverage(process *ProcessEntry) {
	e.PutUint(uint64(len(process.Spans)))
	for _, span := range process.Spans {
		e.putInt(int64(span.Stream))
		e.PutUint(span.FirstIndex)
		e.PutUint(span.NextIndex)
	}
	e.PutUint(uint64(len(process.Gaps)))
	for _, gap := range process.Gaps {
		e.putText(gap.Kind.String())
		e.PutUint(gap.EventIndex)
		e.PutUint(gap.FirstAccess)
		e.putInt(gap.AccessCount)
		e.putText(gap.Detail)
		e.PutUint(gap.EventCount)
	}
}

type tableDecoder struct {
	object.Decoder
	texts []string
}

func (d *tableDecoder) setError(err error) {
	if d.Err == nil {
		d.Buffer, d.Err = nil, err
	}
}

func (d *tableDecoder) getInt() int64 {
	value := d.GetUint()
	return int64(value>>1) ^ -int64(value&1)
}

func (d *tableDecoder) getValidString() string {
	text := d.GetString()
	if !utf8.ValidString(text) {
		d.setError(errors.New("a text is not UTF-8"))
	}
	return text
}

func (d *tableDecoder) getText() string {
	switch number := d.GetUint(); {
	case number == 0:
		d.texts = append(d.texts, d.getValidString())
		return d.texts[len(d.texts)-1]
	case number > uint64(len(d.texts)):
		d.setError(fmt.Errorf("text %d does not exist", number))
		return ""
	default:
		return d.texts[number-1]
	}
}

// allocateList reads a length, and returns nil for 0. Each element has at least minElementSize bytes.
func allocateList[T any](d *tableDecoder, minElementSize int) []T {
	length := d.GetUint()
	if length > uint64(len(d.Buffer)/minElementSize) {
		d.setError(fmt.Errorf("%d bytes cannot have %d elements", len(d.Buffer), length))
	}
	if length == 0 || d.Err != nil {
		return nil
	}
	return make([]T, length)
}

// decodeProcessTable treats table as untrusted. The result is not yet validated.
func decodeProcessTable(table []byte) ([]ProcessEntry, error) {
	d := &tableDecoder{Decoder: object.Decoder{Buffer: table}}
	processes := allocateList[ProcessEntry](d, minProcessSize)
	for index := 0; index < len(processes) && d.Err == nil; index++ {
		process, parent := &processes[index], &ProcessEntry{}
		if process.Parent, process.Script = int(d.getInt()), int(d.getInt()); uint(process.Parent) < uint(index) {
			parent = &processes[process.Parent]
		}
		if d.GetBool() {
			if process.Name = parent.Name; len(parent.Name) > maxInheritedNameLength {
				d.setError(fmt.Errorf("process %d inherits a name of more than %d bytes", index, maxInheritedNameLength))
			}
		}
		process.Name += d.getValidString()
		if process.Argv = parent.Argv; !d.GetBool() {
			process.Argv = allocateList[string](d, 1)
			for argumentIndex := range process.Argv {
				process.Argv[argumentIndex] = d.getText()
			}
		}
		process.Number, process.ForkAccess, process.PID = uint32(d.GetUint()), d.GetUint(), uint32(d.GetUint())
		process.EventCount, process.AccessCount, process.Recorded, process.WaitStatus = d.GetUint(), d.GetUint(), d.GetBool(), d.getInt()
		d.getCoverage(process)
	}
	if len(d.Buffer) > 0 {
		d.setError(fmt.Errorf("%d bytes follow the last process", len(d.Buffer)))
	}
	if d.Err != nil {
		return nil, fmt.Errorf("process table: %w", d.Err)
	}
	return processes, nil
}

func (d *tableDecoder) getCoverage(process *ProcessEntry) {
	process.Spans = allocateList[Span](d, minSpanSize)
	for index := range process.Spans {
		process.Spans[index] = Span{Stream: int(d.getInt()), FirstIndex: d.GetUint(), NextIndex: d.GetUint()}
	}
	process.Gaps = allocateList[GapEntry](d, minGapSize)
	for index := range process.Gaps {
		var kind event.GapKind
		if err := kind.UnmarshalText([]byte(d.getText())); err != nil {
			d.setError(err)
		}
		gap := event.Gap{Kind: kind, EventIndex: d.GetUint(), FirstAccess: d.GetUint(), AccessCount: d.getInt(), Detail: d.getText()}
		process.Gaps[index] = GapEntry{Gap: gap, EventCount: d.GetUint()}
	}
}
