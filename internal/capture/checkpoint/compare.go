package checkpoint

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
)

// CompareScripts returns an error that names the first difference between two checkpoints from which a replay could
// take another course. It ignores how they are stored: as deltas, with pages of zeros, or with mappings that a restore
// has merged. It also ignores what listUnused returns. Memory below a stack pointer is compared, since it may hold
// the suspended frames of a coroutine or of a handler on an alternate stack.
func CompareScripts(actual, expected *Script, listUnused func(*Process) []Mapping) error {
	isSameEnded := slices.Equal(slices.Sorted(slices.Values(actual.EndedNumbers)),
		slices.Sorted(slices.Values(expected.EndedNumbers)))
	if !isSameEnded || len(actual.Processes) != len(expected.Processes) {
		return fmt.Errorf("%d processes are alive and %d have ended, expected other or %d and %d", len(actual.Processes),
			len(actual.EndedNumbers), len(expected.Processes), len(expected.EndedNumbers))
	}
	for _, process := range actual.Processes {
		other := expected.FindProcess(process.Number)
		if other == nil {
			return fmt.Errorf("process %d is alive, which the checkpoint lacks", process.Number)
		}
		if err := cmp.Or(compareState(process, other), compareMemory(process, other, listUnused(process))); err != nil {
			return fmt.Errorf("for process %d %w", process.Number, err)
		}
	}
	return nil
}

func compareState(actual, expected *Process) error {
	first, second := &actual.Layout, &expected.Layout
	for _, field := range []struct {
		name    string
		isEqual bool
	}{
		{"position", actual.NextIndex == expected.NextIndex && actual.EnteredCount == expected.EnteredCount},
		{"source", actual.RecordShim == nil && expected.RecordShim == nil},
		{"threads", actual.ThreadCount == expected.ThreadCount && slices.Equal(actual.Threads, expected.Threads)},
		{"streams", maps.Equal(actual.Streams, expected.Streams)},
		{"mappings", slices.Equal(mergeMappings(actual.Mappings), mergeMappings(expected.Mappings))},
		{"mapped files", slices.Equal(mergeFiles(actual.Files), mergeFiles(expected.Files))},
		{"passed gaps", slices.Equal(actual.PassedGaps, expected.PassedGaps)},
		{"layout", first.Features == second.Features && first.ProgramBreak == second.ProgramBreak &&
			first.StackStart == second.StackStart && first.StackEnd == second.StackEnd &&
			first.HasGeneratedCode == second.HasGeneratedCode && slices.Equal(first.Objects, second.Objects)},
		{"special regions", slices.EqualFunc(first.Special, second.Special, isSameRegion) &&
			slices.EqualFunc(first.Locked, second.Locked, isSameRegion)},
	} {
		if !field.isEqual {
			return fmt.Errorf("the checkpoints differ in their %s", field.name)
		}
	}
	return nil
}

func isSameRegion(first, second Region) bool {
	return first.Mapping == second.Mapping && bytes.Equal(first.Content, second.Content)
}

// mergeMappings leaves out what a restore does not repeat: it creates only private memory.
func mergeMappings(mappings []Mapping) (merged []Mapping) {
	for _, next := range mappings {
		next.IsFile, next.IsShared = false, false
		if last := len(merged) - 1; last >= 0 && merged[last].End == next.Start {
			joined := next
			if joined.Start, joined.End = merged[last].Start, merged[last].End; joined == merged[last] {
				merged[last].End = next.End
				continue
			}
		}
		merged = append(merged, next)
	}
	return merged
}

func mergeFiles(files []FileRange) (merged []FileRange) {
	for _, next := range files {
		if last := len(merged) - 1; last >= 0 && merged[last].End == next.Start && merged[last].Hash == next.Hash &&
			merged[last].Offset+next.Start-merged[last].Start == next.Offset {
			merged[last].End = next.End
		} else {
			merged = append(merged, next)
		}
	}
	return merged
}

type page [pageSize]byte

// readPages returns the pages that a restore writes, with zeros in ignored. It omits pages of zeros outside of files.
func (p *Process) readPages(ignored []Mapping) (map[uint64]*page, error) {
	pages := map[uint64]*page{}
	err := p.VisitMemory(func(address uint64, content []byte) error {
		for len(content) > 0 {
			start := address &^ (pageSize - 1)
			if pages[start] == nil {
				pages[start] = new(page)
			}
			size := copy(pages[start][address-start:], content)
			address, content = address+uint64(size), content[size:]
		}
		return nil
	})
	maps.DeleteFunc(pages, func(address uint64, content *page) bool {
		for _, next := range ignored {
			if next.Start < address+pageSize && address < next.End {
				clear(content[max(next.Start, address)-address : min(next.End-address, pageSize)])
			}
		}
		return *content == page{} &&
			!slices.ContainsFunc(p.Files, func(file FileRange) bool { return file.Start <= address && address < file.End })
	})
	return pages, err
}

func compareMemory(actual, expected *Process, unused []Mapping) error {
	first, err := actual.readPages(unused)
	if err != nil {
		return err
	}
	second, err := expected.readPages(unused)
	if err != nil {
		return err
	}
	for address, content := range first {
		if second[address] == nil || *second[address] != *content {
			return fmt.Errorf("the page at %#x differs", address)
		}
		delete(second, address)
	}
	for address := range second {
		return fmt.Errorf("the page at %#x differs", address)
	}
	return nil
}
