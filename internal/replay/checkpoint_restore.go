package replay

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/checkpoint"
	"reprise/internal/capture/shim"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// applyOrigin restores or skips the processes that Options.Origin names, and replaces the gates that they have passed.
func (s *Session) applyOrigin() error {
	origin := s.options.Origin
	if origin == nil {
		return nil
	}
	for _, index := range s.options.Selected {
		p := s.processes[index]
		saved := origin.checkpoints[index]
		gap, isSkipped := origin.skipped[index]
		if saved == nil && !isSkipped {
			continue
		}
		if p.table = descriptor.NewTable(index, p.summary.Script).Fork(index, p.summary.PID); p.summary.Parent != event.NoParent {
			delete(s.processes[p.summary.Parent].children, p.summary.ForkAccess)
		}
		if isSkipped {
			p.skipProcess(gap)
		} else if err := p.restoreProcess(saved); err != nil {
			return fmt.Errorf("restore the checkpoint of %s: %w", p.summary.Name, err)
		}
		p.skippedCount = p.enteredCount
		p.counter.enteredCount.Store(p.enteredCount)
	}
	s.bridgeSkippedGates()
	return s.resumeUnrecordedPrograms()
}

// skipProcess opens every gate that waits for p. gap is nil if p had ended before the origin.
func (p *process) skipProcess(gap *event.Gap) {
	p.state, p.waitStatus, p.enteredCount = StateEnded, p.summary.WaitStatus, p.summary.AccessCount
	for _, missing := range p.summary.Gaps {
		p.enteredCount += uint64(max(0, missing.AccessCount))
	}
	if p.table.CloseAll(); gap != nil {
		p.state, p.gap, p.waitStatus = StateAtGap, *gap, event.UnknownStatus
	}
}

// restoreProcess runs only commands that recorded code could run as well, so the sandbox confines an untrusted checkpoint.
func (p *process) restoreProcess(saved *checkpoint.Process) error {
	layout := &saved.Layout
	if unknown := layout.Features &^ event.AllFeatures; unknown != 0 {
		return fmt.Errorf("it has the shim features %#x of a later release; upgrade Reprise", unknown)
	}
	p.memory = addressSpace{
		features: layout.Features, programBreak: layout.ProgramBreak, stackStart: layout.StackStart, stackEnd: layout.StackEnd,
		regions: importRegions(layout.Special), locked: importRegions(layout.Locked), patched: importRegions(layout.Patched), generated: importRegions(layout.Generated),
		hasGeneratedCode: layout.HasGeneratedCode, hasDiscardedCode: layout.HasDiscardedCode, isRestored: true,
	}
	p.fedCount, p.enteredCount, p.passedGaps, p.isLoading = saved.EnteredCount, saved.EnteredCount, saved.PassedGaps, false
	p.hasCompetingThreads, p.hasParallelThreads = saved.HasCompetingThreads || len(saved.Threads) > 1, saved.HasParallelThreads
	p.table.ResetToStreams(saved.Streams)
	if err := p.openChannel(copyOrigin); err != nil {
		return err
	}
	if err := p.session.sandbox.StartProcess(p.channel); err != nil {
		return err
	}
	if err := p.restoreMemory(saved); err != nil {
		return err
	}
	if layout.HasGeneratedCode {
		p.sendSystemCall(copyOrigin, 0, unix.SYS_PRCTL, unix.PR_SET_TSC, unix.PR_TSC_SIGSEGV)
	}
	if err := errors.Join(p.startEmulation(copyOrigin), p.adoptRecordShim(saved), p.restoreThreads(saved)); err != nil {
		return err
	}
	p.firstIndex = saved.NextIndex
	p.activate(saved.Time)
	return nil
}

func importRegions(exported []checkpoint.Region) (list regions) {
	for _, r := range exported {
		list = append(list, region{start: r.Start, end: r.End, protection: r.Protection, isShared: r.IsShared, isFile: r.IsFile, content: r.Content}.clip(0, math.MaxUint64))
	}
	return list
}

// restoreMemory makes every mapping anonymous, so that it needs no file.
func (p *process) restoreMemory(saved *checkpoint.Process) (err error) {
	if saved.ThreadCount > 1 {
		p.mapAnonymous(copyOrigin, shm.InstructionAreaAddress+pageSize, uint64(saved.ThreadCount-1)*pageSize, readWrite, unix.MAP_FIXED_NOREPLACE)
	}
	for _, mapping := range saved.Mappings {
		p.mapAnonymous(copyOrigin, mapping.Start, mapping.End-mapping.Start, readWrite, unix.MAP_FIXED_NOREPLACE)
		p.memory.noteMapping(mapping.Start, mapping.End-mapping.Start)
		if mapping.IsFile && !mapping.IsShared { // madvise cannot revert it to its file
			p.memory.patched = p.memory.patched.replace(mapping.Start, mapping.End, region{start: mapping.Start, end: mapping.End})
		}
	}
	var content []byte
	for _, chunk := range saved.Chunks {
		if content, err = chunk.Decompress(content); err != nil {
			return err
		}
		if p.channel.Send(shm.CommandWrite, content, chunk.Address); p.channel.GetUnsentSize() > shm.RingSize {
			if err := p.awaitCommands(); err != nil {
				return err
			}
		}
	}
	if saved.RecordShim != nil {
		if err := p.redirectHooks(saved.RecordShim); err != nil {
			return err
		}
	}
	for _, mapping := range saved.Mappings {
		p.sendSystemCall(copyOrigin, 0, unix.SYS_MPROTECT, mapping.Start, mapping.End-mapping.Start, mapping.Protection)
		p.adviseMappings([]checkpoint.ListedMapping{{Mapping: mapping}}, unix.MADV_WIPEONFORK, unix.MADV_DONTFORK)
		p.memory.hasForkAdvice = p.memory.hasForkAdvice || mapping.IsWiped || mapping.IsOmitted
	}
	return p.awaitChecks()
}

// redirectHooks makes the hooks of the recording shim, whose code is still writable, enter the replay shim.
func (p *process) redirectHooks(recordShim *checkpoint.RecordShim) error {
	const loadAddress, jumpToAddress = "\x48\xb8", "\xff\xe0" // movabs $N, %rax; jmp *%rax
	address, err := shim.ReplayImage.FindSymbol("issue_pseudo_call")
	p.channel.Send(shm.CommandWrite, append(binary.LittleEndian.AppendUint64([]byte(loadAddress), address), jumpToAddress...), recordShim.PseudoCallAddress)
	return err
}

// adoptRecordShim lets the replay shim add its stubs after those of the recording shim.
func (p *process) adoptRecordShim(saved *checkpoint.Process) error {
	if saved.RecordShim == nil {
		return nil
	}
	address, err := shim.ReplayImage.FindSymbol("stub_count")
	p.channel.Send(shm.CommandStart, nil, 0, 0, saved.RecordShim.StubArea, uint64(saved.Layout.Features))
	p.writeUint64(address, saved.RecordShim.StubCount)
	p.passGap(event.Gap{Kind: event.GapOverflow, EventIndex: saved.NextIndex, FirstAccess: saved.EnteredCount + 1, Detail: "the process was restored from its checkpoint after a gap"})
	return err
}

// restoreThreads resumes each thread, which at once makes its pending call again.
func (p *process) restoreThreads(saved *checkpoint.Process) error {
	p.thread = &thread{number: saved.ThreadCount} // it receives the registers of the empty process
	p.threads = slices.Repeat([]*thread{{hasExited: true}}, int(saved.ThreadCount))
	for _, live := range saved.Threads {
		restored := &thread{number: live.Number, exitFutex: live.ExitFutex}
		p.threads[live.Number] = restored
		p.channel.Send(shm.CommandWrite, getContextBytes(&live.Context), getContextAddress(restored))
		p.switchTo(restored)
		p.resume()
		if err := p.awaitChecks(); err != nil {
			return err
		}
		restored.fedEntry = restored.call.Clone()
		restored.fedEntry.Access, restored.fedEntry.Time = live.Access, saved.Time
		if restored.verifiedEntry = restored.fedEntry; live.IsSending {
			p.beginOutput(&restored.verifiedEntry, false)
		}
	}
	return nil
}
