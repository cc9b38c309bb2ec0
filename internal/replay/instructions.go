package replay

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/processor"
	"reprise/internal/replay/shm"
)

// patchSites repeats what the shim did to the mapping of e, and adds the identity sites if the processor is emulated.
func (p *process) patchSites(e *event.Event, address, length, protection, offset uint64) error {
	p.passUnscannedCode(e)
	var patchedPage uint64
	protectPage := func(protection uint64) {
		if patchedPage != 0 {
			p.sendSystemCall(e, 0, unix.SYS_MPROTECT, patchedPage, pageSize, protection)
		}
	}
	for _, site := range event.ListSites(e) {
		if site.IsUnrecorded() {
			p.passMemoryGap(e, fmt.Sprintf("%q may have an instruction such as rdtsc or lsl at offset %#x, which is not recorded", e.Buffers.Find(event.RoleFilePath), site.Offset))
			continue
		}
		if site.IsIdentity && p.emulation == nil {
			continue
		}
		if uint64(site.Offset)-offset >= roundUpToPage(length) {
			return p.describeDamage(e, fmt.Sprintf("the site at offset %#x is outside the mapping", site.Offset))
		}
		target := address + uint64(site.Offset) - offset
		if site.IsKeySchedule {
			p.memory.keySites = append(p.memory.keySites, keySite{target, protection})
			continue
		}
		if page := target &^ (pageSize - 1); page != patchedPage {
			protectPage(protection)
			patchedPage = page
			protectPage(readWrite)
		}
		p.channel.Send(shm.CommandWrite, []byte{site.Value}, target)
	}
	protectPage(protection)
	if !p.isLoading {
		p.patchKeySites(e)
	}
	return nil
}

// keySite is a mapped site with IsKeySchedule.
type keySite struct{ address, protection uint64 }

// patchKeySites needs the features of the program, whose CallImage follows the mappings of its own segments.
func (p *process) patchKeySites(e *event.Event) {
	pending := p.memory.keySites
	p.memory.keySites = nil
	if !p.memory.features.Has(event.FeatureAESKeys) {
		return
	}
	for _, site := range pending {
		page := site.address &^ (pageSize - 1)
		p.sendSystemCall(e, 0, unix.SYS_MPROTECT, page, pageSize, readWrite)
		p.channel.Send(shm.CommandWrite, []byte{event.RecordedOpcode}, site.address)
		p.sendSystemCall(e, 0, unix.SYS_MPROTECT, page, pageSize, site.protection)
	}
}

func encodeResults(results processor.Registers) event.Buffers {
	content, _ := binary.Append(nil, binary.LittleEndian, results) // the type has a fixed size
	return event.Buffers(nil).Append(event.RoleStruct, content)
}

// getInstructionAnswer returns the recorded results, except for features that this processor cannot execute.
func (p *process) getInstructionAnswer(e *event.Event) event.Buffers {
	leaf := processor.Leaf{Number: uint32(e.Arguments[1]), Subleaf: uint32(e.Arguments[2])}
	if p.emulation == nil || !isCPUID(e) {
		return e.Buffers
	}
	if _, err := binary.Decode(e.Buffers.Find(event.RoleStruct), binary.LittleEndian, &leaf.Registers); err != nil {
		return e.Buffers
	}
	p.emulation.Adapt(&leaf)
	return encodeResults(leaf.Registers)
}

func isCPUID(e *event.Event) bool {
	return e.Call == event.CallInstruction && event.Instruction(e.Arguments[0]) == event.InstructionCPUID
}

// alignCPUID lets a program that got an adapted answer from cpuid go on to other leaves than the recorded
// ones. It has to see each call before it can choose the answer. An event that it does not handle is fed as usual.
func (p *process) alignCPUID(owner *thread, e *event.Event) (isHandled, isFed bool) {
	switch actual := &owner.call; {
	case e.Kind == event.KindExit || !p.isMadeByScript(e) || e.Call == event.CallResume:
		return false, false
	case !p.checks.isEmpty():
		return true, false
	case isCPUID(actual) && (!isCPUID(e) || !processor.IsSameLeaf(actual.Arguments[1], actual.Arguments[2], e.Arguments[1], e.Arguments[2])):
		p.emulateInstruction(owner)
		p.resume()
		return true, false
	case isCPUID(e) && !isCPUID(actual):
		return true, true
	}
	owner.followsCPUID = isCPUID(e)
	return false, false
}

// emulateInstruction answers an instruction that is not in the recording.
func (p *process) emulateInstruction(owner *thread) {
	var results processor.Registers
	switch arguments := owner.call.Arguments; event.Instruction(arguments[0]) {
	case event.InstructionCPUID:
		identity := processor.GetHost()
		if p.emulation != nil {
			identity = p.emulation.Identity
		}
		results = identity.Find(uint32(arguments[1]), uint32(arguments[2]))
	case event.InstructionRDTSC, event.InstructionRDTSCP:
		p.timestamp += addedTimestampTicks
		results = processor.Registers{processor.EAX: uint32(p.timestamp), processor.EDX: uint32(p.timestamp >> 32)}
	case event.InstructionRDRAND, event.InstructionRDSEED:
		results = processor.Registers{rand.Uint32(), rand.Uint32(), 1}
	default:
	}
	p.finishCall(owner, 0, encodeResults(results))
}

const addedTimestampTicks = 1000

// rememberTimestamp lets added reads of the time-stamp counter continue from the recorded one.
func (p *process) rememberTimestamp(e *event.Event) {
	kind, results := event.Instruction(e.Arguments[0]), e.Buffers.Find(event.RoleStruct)
	if e.Call == event.CallInstruction && (kind == event.InstructionRDTSC || kind == event.InstructionRDTSCP) && len(results) == 16 {
		p.timestamp = uint64(binary.LittleEndian.Uint32(results[12:]))<<32 | uint64(binary.LittleEndian.Uint32(results))
	}
}
