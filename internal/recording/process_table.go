package recording

// A large manifest has its processes in a binary table, which takes about ten bytes for each besides new command lines.
// Its pages are coded on all cores. No compressor is involved, so the bytes depend on nothing but the processes.
// docs/internals/recordings.md has the format.

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"reprise/internal/base/parallel"
	"reprise/internal/model/event"
	"reprise/internal/storage/object"
)

const (
	// minTableProcessCount is the number of processes from which a new manifest has a table.
	minTableProcessCount = 4096
	// A page ends before a script once it has minPageLength processes, and always at maxPageLength.
	minPageLength, maxPageLength = 4096, 1 << 16
	// maxTableLength and maxInheritedNameLength, the part of a name that is not stored, bound the memory that an
	// untrusted table takes.
	maxTableLength, maxInheritedNameLength = 1 << 24, 256
	// The least encoded sizes of the elements of lists.
	minProcessSize, minSpanSize, minGapSize = 7, 3, 6
)

// The flags of a process. Each says that something is not stored.
const (
	// hasOrdinalName means the parent's name, a slash, and the number of its children so far in the page.
	hasOrdinalName = 1 << iota
	hasParentArgv
	// hasOneSpan means no gap, and one span with all events, in the stream of the page's previous span.
	hasOneSpan
	hasPreviousScript
	hasZeroStatus
	isRecorded
	// hasParentName means that the stored name follows the parent's.
	hasParentName
)

// pageState is what the encoder and the decoder of a page predict a process from.
type pageState struct {
	processes []ProcessEntry
	// firstIndex is that of processes[0] in the manifest.
	firstIndex  int
	childCounts []uint64
	previous    *ProcessEntry
	stream      int
}

func newPageState(processes []ProcessEntry, firstIndex int) pageState {
	return pageState{processes, firstIndex, make([]uint64, len(processes)), &ProcessEntry{}, 0}
}

var noParent ProcessEntry

// addChild returns the parent of processes[index] if that precedes it in the page, and the ordinal of the child.
func (s *pageState) addChild(index int) (parent *ProcessEntry, ordinal uint64) {
	parentIndex := s.processes[index].Parent - s.firstIndex
	if uint(parentIndex) >= uint(index) {
		return &noParent, 0
	}
	s.childCounts[parentIndex]++
	return &s.processes[parentIndex], s.childCounts[parentIndex]
}

func appendOrdinalName(name []byte, parent *ProcessEntry, ordinal uint64) []byte {
	return strconv.AppendUint(append(append(name, parent.Name...), '/'), ordinal, 10)
}

type tableEncoder struct {
	object.Encoder
	pageState
	// textNumbers and argvNumbers count from 1, in order of first use.
	textNumbers, argvNumbers map[string]uint64
	scratch                  []byte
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

// putArgv appends the number of a known command line, or else 0 and its texts.
func (e *tableEncoder) putArgv(argv []string) {
	key := object.Encoder{Buffer: e.scratch[:0]}
	for _, argument := range argv {
		key.PutString(replaceInvalidUTF8(argument))
	}
	number := e.argvNumbers[string(key.Buffer)]
	e.scratch = key.Buffer
	if e.PutUint(number); number == 0 {
		e.argvNumbers[string(key.Buffer)] = uint64(len(e.argvNumbers) + 1)
		e.PutUint(uint64(len(argv)))
		for _, argument := range argv {
			e.putText(argument)
		}
	}
}

func encodeProcessTable(processes []ProcessEntry) [][]byte {
	starts := []int{0}
	for index := range processes {
		length := index - starts[len(starts)-1]
		if length == maxPageLength || length >= minPageLength && processes[index].Parent == event.NoParent {
			starts = append(starts, index)
		}
	}
	pages := make([][]byte, len(starts))
	starts = append(starts, len(processes))
	parallel.RunForEach(len(pages), func(page int) {
		e := tableEncoder{textNumbers: map[string]uint64{}, argvNumbers: map[string]uint64{}}
		e.pageState = newPageState(processes[starts[page]:starts[page+1]], starts[page])
		e.PutUint(uint64(len(e.processes)))
		for index := range e.processes {
			e.putProcess(index)
		}
		pages[page] = e.Buffer
	})
	return pages
}

func (e *tableEncoder) computeFlags(process, parent *ProcessEntry, ordinal uint64) (flags uint64) {
	e.scratch = appendOrdinalName(e.scratch[:0], parent, ordinal)
	mayInherit := len(parent.Name) <= maxInheritedNameLength
	isSameText := func(first, second string) bool {
		return first == second || replaceInvalidUTF8(first) == replaceInvalidUTF8(second)
	}
	for bit, isSet := range [...]bool{
		mayInherit && process.Name == string(e.scratch),
		slices.EqualFunc(process.Argv, parent.Argv, isSameText),
		len(process.Gaps) == 0 && len(process.Spans) == 1 &&
			process.Spans[0] == Span{Stream: e.stream, NextIndex: process.EventCount},
		process.Script == e.previous.Script,
		process.WaitStatus == 0,
		process.Recorded,
	} {
		if isSet {
			flags |= 1 << bit
		}
	}
	if flags&hasOrdinalName == 0 && mayInherit && strings.HasPrefix(process.Name, parent.Name) {
		flags |= hasParentName
	}
	return flags
}

func (e *tableEncoder) putProcess(index int) {
	process, previous := &e.processes[index], e.previous
	parent, ordinal := e.addChild(index)
	flags := e.computeFlags(process, parent, ordinal)
	e.PutUint(flags)
	e.putInt(int64(process.Parent - previous.Parent))
	e.putInt(int64(process.Number) - int64(previous.Number))
	e.putInt(int64(process.PID) - int64(previous.PID))
	e.putInt(int64(process.ForkAccess - previous.ForkAccess))
	e.PutUint(process.EventCount)
	e.PutUint(process.AccessCount)
	if flags&hasPreviousScript == 0 {
		e.putInt(int64(process.Script))
	}
	if flags&hasZeroStatus == 0 {
		e.putInt(process.WaitStatus)
	}
	if flags&hasParentName != 0 {
		e.PutString(replaceInvalidUTF8(process.Name[len(parent.Name):]))
	} else if flags&hasOrdinalName == 0 {
		e.PutString(replaceInvalidUTF8(process.Name))
	}
	if flags&hasParentArgv == 0 {
		e.putArgv(process.Argv)
	}
	if e.previous = process; flags&hasOneSpan == 0 {
		e.putCoverage(process)
	}
}

func (e *tableEncoder) putCoverage(process *ProcessEntry) {
	e.PutUint(uint64(len(process.Spans)))
	for _, span := range process.Spans {
		e.putInt(int64(span.Stream))
		e.PutUint(span.FirstIndex)
		e.PutUint(span.NextIndex)
		e.stream = span.Stream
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
	pageState
	texts []string
	argvs [][]string
	// names and spans hold those of many processes, which saves two allocations for each.
	names   strings.Builder
	spans   []Span
	scratch []byte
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

// decodeProcessTable treats pages as untrusted. The result is not yet validated.
func decodeProcessTable(pages [][]byte) ([]ProcessEntry, error) {
	starts := make([]int, 1, len(pages)+1)
	for index, page := range pages {
		length := (&object.Decoder{Buffer: page}).GetUint()
		if length > uint64(min(len(page)/minProcessSize, maxPageLength, maxTableLength-starts[index])) {
			return nil, fmt.Errorf("process table: page %d of %d bytes cannot have %d processes", index, len(page), length)
		}
		starts = append(starts, starts[index]+int(length))
	}
	processes, errs := make([]ProcessEntry, starts[len(pages)]), make([]error, len(pages))
	parallel.RunForEach(len(pages), func(page int) {
		d := &tableDecoder{Decoder: object.Decoder{Buffer: pages[page]}, spans: make([]Span, starts[page+1]-starts[page])}
		d.pageState = newPageState(processes[starts[page]:starts[page+1]], starts[page])
		d.GetUint()
		for index := 0; index < len(d.processes) && d.Err == nil; index++ {
			d.getProcess(index)
		}
		if len(d.Buffer) > 0 {
			d.setError(fmt.Errorf("%d bytes follow the last process", len(d.Buffer)))
		}
		errs[page] = d.Err
	})
	if err := cmp.Or(errs...); err != nil {
		return nil, fmt.Errorf("process table: %w", err)
	}
	return processes, nil
}

func (d *tableDecoder) getProcess(index int) {
	process, previous, flags := &d.processes[index], d.previous, d.GetUint()
	process.Parent = previous.Parent + int(d.getInt())
	process.Number, process.PID = previous.Number+uint32(d.getInt()), previous.PID+uint32(d.getInt())
	process.ForkAccess = previous.ForkAccess + uint64(d.getInt())
	process.EventCount, process.AccessCount, process.Recorded = d.GetUint(), d.GetUint(), flags&isRecorded != 0
	if process.Script = previous.Script; flags&hasPreviousScript == 0 {
		process.Script = int(d.getInt())
	}
	if flags&hasZeroStatus == 0 {
		process.WaitStatus = d.getInt()
	}
	parent, ordinal := d.addChild(index)
	process.Name = d.getName(flags, parent, ordinal)
	if process.Argv = parent.Argv; flags&hasParentArgv == 0 {
		process.Argv = d.getArgv()
	}
	if d.previous = process; flags&hasOneSpan == 0 {
		d.getCoverage(process)
	} else {
		d.spans[index], process.Spans = Span{Stream: d.stream, NextIndex: process.EventCount}, d.spans[index:index+1:index+1]
	}
}

func (d *tableDecoder) getName(flags uint64, parent *ProcessEntry, ordinal uint64) string {
	const chunkSize = 16 << 10
	switch {
	case flags&(hasOrdinalName|hasParentName) == 0:
		return d.getValidString()
	case len(parent.Name) > maxInheritedNameLength:
		d.setError(fmt.Errorf("a process inherits a name of more than %d bytes", maxInheritedNameLength))
		return ""
	case flags&hasOrdinalName == 0:
		return parent.Name + d.getValidString()
	}
	if d.scratch = appendOrdinalName(d.scratch[:0], parent, ordinal); d.names.Cap()-d.names.Len() < len(d.scratch) {
		d.names.Reset()
		d.names.Grow(chunkSize)
	}
	d.names.Write(d.scratch)
	return d.names.String()[d.names.Len()-len(d.scratch):]
}

func (d *tableDecoder) getArgv() []string {
	switch number := d.GetUint(); {
	case number == 0:
		argv := allocateList[string](d, 1)
		for index := range argv {
			argv[index] = d.getText()
		}
		d.argvs = append(d.argvs, argv)
		return argv
	case number > uint64(len(d.argvs)):
		d.setError(fmt.Errorf("command line %d does not exist", number))
		return nil
	default:
		return d.argvs[number-1]
	}
}

func (d *tableDecoder) getCoverage(process *ProcessEntry) {
	process.Spans = allocateList[Span](d, minSpanSize)
	for index := range process.Spans {
		process.Spans[index] = Span{Stream: int(d.getInt()), FirstIndex: d.GetUint(), NextIndex: d.GetUint()}
		d.stream = process.Spans[index].Stream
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
