package player

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/causal"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/event"
)

// A recording has no stacks, so the accesses that a line makes are found by a second replay, which reads
// the stack at each access. That takes milliseconds for each, and so maxStackCount bounds it for a process.
const maxStackCount = 3000

// lineSearch finds the accesses that are made while one line of a Python file is on the stack.
type lineSearch struct {
	file string
	line int

	hits []target
	// otherLines are the lines of file that did make accesses.
	otherLines map[int]bool
	// limits name the ranges that were searched, of the processes that were not searched whole.
	limits []string
}

func (s *lineSearch) matchesPath(filePath string) bool {
	return strings.HasSuffix(path.Clean("/"+filePath), path.Clean("/"+s.file))
}

// findLineHits takes FILE:LINE. The note says which accesses were searched, if not all.
func (p *Player) findLineHits(ctx context.Context, processIndexes []int, location string) (hits []target, note string, err error) {
	separator := strings.LastIndexByte(location, ':')
	search := &lineSearch{file: location[:separator], otherLines: map[int]bool{}}
	if search.line, err = strconv.Atoi(location[separator+1:]); err != nil || search.line < 1 {
		return nil, "", fmt.Errorf("%q is neither PROCESS:NUMBER nor FILE:LINE", location)
	}
	isFileKnown := false
	for _, processIndex := range processIndexes {
		hasFile, err := p.hasScriptFile(ctx, processIndex, search.matchesPath)
		if isFileKnown = isFileKnown || hasFile; hasFile {
			err = p.searchStacks(ctx, processIndex, search)
		}
		if err != nil {
			return nil, "", err
		}
	}
	if len(search.limits) > 0 {
		note = " (searched only in " + strings.Join(search.limits, ", ") + ")"
	}
	switch {
	case !isFileKnown:
		err = fmt.Errorf("%q is neither a process nor a file of a replayed script", search.file)
	case len(search.otherLines) == 0:
		err = fmt.Errorf("no access has a Python stack in %s%s; lines of other languages are not supported", search.file, note)
	case len(search.hits) == 0:
		err = fmt.Errorf("a replay stops only at accesses, and %s makes none%s; these lines do: %s", location, note,
			strings.Trim(fmt.Sprint(slices.Sorted(maps.Keys(search.otherLines))), "[]"))
	}
	return search.hits, note, err
}

// hasScriptFile also looks at the ancestors of the process, whose code a forked child runs.
func (p *Player) hasScriptFile(ctx context.Context, processIndex int, isMatch func(filePath string) bool) (bool, error) {
	for ; processIndex != event.NoParent; processIndex = p.Processes[processIndex].Parent {
		files, err := p.LoadScriptFiles(ctx, processIndex)
		if err != nil || slices.ContainsFunc(files, func(file *inspect.CodeFile) bool { return isMatch(file.Path) }) {
			return err == nil, err
		}
	}
	return false, nil
}

// searchStacks searches a short process whole, and a long one from where it stands.
func (p *Player) searchStacks(ctx context.Context, processIndex int, search *lineSearch) (err error) {
	second, err := New(ctx, p.Timeline, []int{processIndex})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, second.Close()) }()
	first := uint64(1)
	if p.Processes[processIndex].AccessCount > maxStackCount {
		first = p.statuses[processIndex].EnteredCount + 1
	}
	id, wasOnLine, hasRequest := causal.AccessID{Process: processIndex, Number: first}, false, false
	for stackCount := 0; ; stackCount++ {
		mark, err := p.FindMark(ctx, id, false)
		if err != nil {
			return err
		}
		if mark == nil && first == 1 {
			return nil
		}
		if mark != nil && stackCount < maxStackCount {
			id.Number = mark.Access
			err = second.SeekAccess(ctx, id) // fails past a gap
		}
		if mark == nil || stackCount == maxStackCount || err != nil {
			search.limits = append(search.limits, fmt.Sprintf("%s-%d", p.FormatAccess(processIndex, first), id.Number-1))
			return ctx.Err()
		}
		frames, _ := second.ReadStack(ctx) // there is none before the interpreter has started, or after an exec
		isOnLine := search.addStack(frames)
		// The polls and the receive around a request belong to the same execution of the line, whose hit is that request.
		switch isRequest := mark.Label != ""; {
		case !isOnLine:
		case !wasOnLine || isRequest && hasRequest:
			search.hits, hasRequest = append(search.hits, p.newTarget(processIndex, mark)), isRequest
		case isRequest:
			search.hits[len(search.hits)-1], hasRequest = p.newTarget(processIndex, mark), true
		}
		id.Number, wasOnLine = id.Number+1, isOnLine
	}
}

func (s *lineSearch) addStack(frames []inspect.Frame) (isOnLine bool) {
	for _, frame := range frames {
		if s.matchesPath(frame.RawPath) {
			s.otherLines[frame.Line], isOnLine = true, isOnLine || frame.Line == s.line
		}
	}
	return isOnLine
}
