package replay

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// passGap notes a gap past which the process is replayed approximately. Most such gaps have no effect.
func (p *process) passGap(gap event.Gap) {
	if count := len(p.passedGaps); count == 0 || p.passedGaps[count-1] != gap { // an event may be fed repeatedly
		p.passedGaps = append(p.passedGaps, gap)
	}
}

const unscannedDetailPrefix = "any rdtsc, rdrand or cpuid in "

// passUnscannedCode notes a mapping in which instructions such as rdtsc may have run unrecorded.
func (p *process) passUnscannedCode(e *event.Event) {
	if e.Buffers.Find(event.RoleUnscanned) != nil {
		p.passGap(event.Gap{Kind: event.GapUnsupportedCall, EventIndex: e.Index, FirstAccess: p.fedCount + 1,
			Detail: fmt.Sprintf(unscannedDetailPrefix+"%q is not recorded", e.Buffers.Find(event.RoleFilePath))})
	}
}

var memoryFile = regexp.MustCompile(`^/proc/[^/]+/(task/\d+/)?mem$`)

// passMemoryFile notes an open through which the process can write memory without a store.
func (p *process) passMemoryFile(exit *event.Event) {
	if !exit.Call.IsOpen() {
		return
	}
	if opened := p.table.Get(int(exit.Result)); opened != nil && opened.OpenFlags&unix.O_ACCMODE != unix.O_RDONLY && memoryFile.MatchString(opened.Path) {
		p.passGap(event.Gap{Kind: event.GapUnsupportedCall, EventIndex: exit.Index, FirstAccess: exit.Access, Detail: "writes to " + opened.Path + " are not repeated"})
	}
}

// inheritGaps gives a child the last gap of its parent, whose memory it copies.
func (p *process) inheritGaps(parent *process, fork *event.Event) {
	if gap := parent.findPassedGap(fork); gap != nil {
		p.passedGaps = []event.Gap{{Kind: gap.Kind, FirstAccess: 1, Detail: fmt.Sprintf("in %s, %s", parent.summary.Name, gap.Detail)}}
	}
}

// passSharedAddressSpace notes a child that runs in the memory of p while a thread of p does. The order of their stores is not recorded.
func (p *process) passSharedAddressSpace(child *process, fork *event.Event) {
	flags := fork.Arguments[cloneFlags]
	if fork.Call == unix.SYS_VFORK {
		flags = unix.CLONE_VM | unix.CLONE_VFORK
	}
	if flags&unix.CLONE_VM == 0 || flags&unix.CLONE_VFORK != 0 && len(p.threads) <= 1 {
		return
	}
	child.passGap(event.Gap{Kind: event.GapConcurrentThreads, FirstAccess: 1, Detail: "it ran in the memory of " + p.summary.Name + " at the same time as that process"})
	if flags&unix.CLONE_VFORK == 0 {
		p.passGap(event.Gap{Kind: event.GapConcurrentThreads, EventIndex: fork.Index, FirstAccess: fork.Access, Detail: child.summary.Name + " ran in its memory at the same time"})
	}
}

// findPassedGap returns the last gap of the current program before e, or nil. The feeder may have passed later ones.
func (p *process) findPassedGap(e *event.Event) *event.Gap {
	for _, gap := range slices.Backward(p.passedGaps) {
		if e == nil || gap.EventIndex <= e.Index {
			return &gap
		}
	}
	return nil
}

// findLikelyCause returns the gap that explains why the process did not make the expected call, or nil.
func (p *process) findLikelyCause(expected *event.Event) *event.Gap {
	newGap := func(detail string) *event.Gap {
		return &event.Gap{Kind: event.GapUnsupportedCall, FirstAccess: 1, Detail: detail}
	}
	switch passed := p.findPassedGap(expected); {
	case p.editor != nil: // the edit is the more likely cause, unless a preemption and its signal directly precede the call
		if gap := p.findPassedGap(expected); gap != nil && expected != nil && gap.Kind == event.GapConcurrentThreads && len(p.threads) == 1 && expected.Access == gap.FirstAccess+1 {
			return gap
		}
		return nil
	case p.emulation != nil && len(p.emulation.MissingFeatures) > 0:
		return newGap(p.emulation.DescribeMissingFeatures())
	case passed != nil && strings.Contains(passed.Detail, unscannedDetailPrefix): // those instructions look like generated ones
		return passed
	case p.memory.hasLoaderStatistics && expected != nil && expected.Call == unix.SYS_WRITEV:
		return newGap("LD_DEBUG makes the dynamic loader print the results of rdtsc, which is not recorded there")
	case p.memory.hasGeneratedCode && p.channel != nil && p.channel.HasEmulatedTimestamp():
		return newGap("code that the program generated executed rdtsc, which is not recorded there")
	case p.memory.hasGeneratedCode && p.memory.lacksCPUIDFaults:
		return newGap("this processor cannot make cpuid fault, so code that the program generated saw it instead of the recorded one")
	case passed != nil && passed.IsPreemption(): // any JIT compiler's data resembles the instructions below
		return passed
	case passed != nil && slices.ContainsFunc(p.passedGaps, func(gap event.Gap) bool {
		return gap.Detail == sharedCodeDetail && gap.EventIndex <= passed.EventIndex
	}):
		return newGap(sharedCodeDetail)
	case p.memory.hasGeneratedCode && p.hasGeneratedUnrecordedInstruction():
		return newGap("code that the program generated may have executed an instruction such as rdrand, which is not recorded there")
	default:
		return passed
	}
}

// requestsLoaderStatistics reports whether the environment in initialStack makes the dynamic loader print its timings.
func requestsLoaderStatistics(initialStack []byte) bool {
	_, rest, _ := bytes.Cut(initialStack, []byte("\x00LD_DEBUG="))
	value, _, _ := bytes.Cut(rest, []byte{0})
	return bytes.Contains(value, []byte("statistics"))
}
