package replay

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/processor"
	"reprise/internal/replay/shm"
)

// NewEmulation returns how host presents the processor that recorded script, or nil if it need
// not. A nil host is this machine's processor.
func NewEmulation(script *event.Script, host processor.Identity) (*processor.Emulation, error) {
	recorded, err := processor.Decode(script.Processor)
	if err != nil {
		return nil, fmt.Errorf("script %s: %w", script.Name, err)
	}
	if host == nil {
		host = processor.GetHost()
	}
	if len(recorded) == 0 || slices.Equal(recorded, host) && slices.Equal(host, processor.GetHost()) {
		return nil, nil //nolint:nilnil // no emulation is a valid result
	}
	return processor.NewEmulation(recorded, host), nil
}

// prepareEmulations gives each selected process the emulation of its script's processor.
func (s *Session) prepareEmulations() (err error) {
	emulations := map[string]*processor.Emulation{}
	for _, index := range s.options.Selected {
		p := s.processes[index]
		var isKnown bool
		if p.emulation, isKnown = emulations[p.summary.Script.Processor]; !isKnown {
			if p.emulation, err = NewEmulation(p.summary.Script, s.options.Processor); err != nil {
				return err
			}
			emulations[p.summary.Script.Processor] = p.emulation
		}
	}
	return nil
}

// startEmulation makes a program that is about to start see the recorded processor.
func (p *process) startEmulation(image *event.Event) {
	if p.emulation == nil {
		return
	}
	table, _ := binary.Append(nil, binary.LittleEndian, processor.NewTable(p.emulation.Identity)) // the type has a fixed size
	p.channel.Send(shm.CommandWrite, table, shm.ProcessorAddress)
	// The patched sites suffice without this, except for code that is generated at run time, as by Java.
	if !p.session.options.AvoidsCPUIDFaults {
		const setCPUID = 0x1012
		p.channel.SendSystemCall(unix.SYS_ARCH_PRCTL, setCPUID, 0)
		p.checks.push(check{kind: checkReply, event: image})
	}
}

// patchSites repeats what the shim did to the mapping of e, and adds the identity sites if the processor is emulated.
func (p *process) patchSites(e *event.Event, address, length, protection, offset uint64) error {
	var patchedPage uint64
	protectPage := func(protection uint64) {
		if patchedPage != 0 {
			p.sendSystemCall(e, 0, unix.SYS_MPROTECT, patchedPage, pageSize, protection)
		}
	}
	for _, site := range event.ListSites(e) {
		if site.IsIdentity && p.emulation == nil {
			continue
		}
		if uint64(site.Offset)-offset >= roundUpToPage(length) {
			return p.describeDamage(e, fmt.Sprintf("the site at offset %#x is outside the mapping", site.Offset))
		}
		target := address + uint64(site.Offset) - offset
		if page := target &^ (pageSize - 1); page != patchedPage {
			protectPage(protection)
			patchedPage = page
			protectPage(readWrite)
		}
		p.channel.Send(shm.CommandWrite, []byte{site.Value}, target)
	}
	protectPage(protection)
	return nil
}

func encodeResults(results processor.Registers) event.Buffers {
	content, _ := binary.Append(nil, binary.LittleEndian, results) // the type has a fixed size
	return event.Buffers(nil).Append(event.RoleStruct, content)
}

// getInstructionAnswer returns the recorded results, except for features that this processor cannot execute.
func (p *process) getInstructionAnswer(e *event.Event) event.Buffers {
	leaf := processor.Leaf{Number: uint32(e.Arguments[1]), Subleaf: uint32(e.Arguments[2])}
	if p.emulation == nil || event.Instruction(e.Arguments[0]) != event.InstructionCPUID {
		return e.Buffers
	}
	if _, err := binary.Decode(e.Buffers.Find(event.RoleStruct), binary.LittleEndian, &leaf.Registers); err != nil {
		return e.Buffers
	}
	p.emulation.Adapt(&leaf)
	return encodeResults(leaf.Registers)
}

// emulateInstruction answers an instruction that an edit or a probe has added.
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
