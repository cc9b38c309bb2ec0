package replay

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/model/processor"
	"reprise/internal/replay/shm"
)

// CheckProcessor returns a warning if this machine's processor lacks features of those that recorded the selected processes.
func CheckProcessor(processes []event.Process, selected []int) error {
	isChecked := map[string]bool{}
	for _, index := range selected {
		if script := processes[index].Script; !isChecked[script.Processor] {
			isChecked[script.Processor] = true
			if emulation, _ := newEmulation(script, nil, false); emulation != nil && len(emulation.MissingFeatures) > 0 { // Start reports an error
				return fmt.Errorf("%s (%s), so the replay may halt; replay on such a processor, or record with agent.cpu_baseline", emulation.DescribeMissingFeatures(), script.Host)
			}
		}
	}
	return nil
}

// newEmulation returns how host presents the processor that recorded script, or nil if it need
// not and isForced is false. A nil host is this machine's processor.
func newEmulation(script *event.Script, host processor.Identity, isForced bool) (*processor.Emulation, error) {
	recorded, err := processor.Decode(script.Processor)
	if err != nil {
		return nil, fmt.Errorf("script %s: %w", script.Name, err)
	}
	if host == nil {
		host = processor.GetHost()
	}
	if len(recorded) == 0 || !isForced && slices.Equal(recorded, host) && slices.Equal(host, processor.GetHost()) {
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
			if p.emulation, err = newEmulation(p.summary.Script, s.options.Processor, s.options.AlwaysEmulates); err != nil {
				return err
			}
			emulations[p.summary.Script.Processor] = p.emulation
		}
	}
	return nil
}

// startEmulation makes a program that is about to start see the recorded processor.
//
// glibc's loader derives its search path, and so its calls and allocations, from the processor's features. It
// therefore gets the recorded ones even if this processor lacks some. It chooses the implementations of functions
// only after it has mapped the libraries, and withholdFeatures removes the missing ones in between.
func (p *process) startEmulation(image *event.Event) error {
	if p.emulation == nil {
		return nil
	}
	// the dynamic loader keeps results of rdtsc, so no two checkpoints would be equal
	if p.session.options.AlwaysEmulates {
		p.sendSystemCall(image, 0, unix.SYS_PRCTL, unix.PR_SET_TSC, unix.PR_TSC_SIGSEGV)
	}
	identity := p.emulation.Identity
	if objects := p.memory.objects; len(p.emulation.MissingFeatures) > 0 && len(objects) > 0 {
		loader := objects[len(objects)-1]
		content, err := p.session.options.Log.ReadBlob(p.session.lifetime, loader.hash)
		if err != nil {
			return err
		}
		if offset := findGlibcFeatures(content); offset != 0 {
			identity, p.memory.glibcFeatures = p.emulation.LoaderIdentity, loader.address+offset
		}
	}
	p.writeIdentity(identity)
	// The patched sites suffice without this, except for code that is generated at run time, as by Java.
	if p.memory.lacksCPUIDFaults = p.session.options.AvoidsCPUIDFaults; !p.memory.lacksCPUIDFaults {
		const setCPUID = 0x1012
		p.channel.SendSystemCall(unix.SYS_ARCH_PRCTL, setCPUID, 0)
		p.checks.push(check{kind: checkCPUIDFaults, event: image})
	}
	return nil
}

func (p *process) writeIdentity(identity processor.Identity) {
	table, _ := binary.Append(nil, binary.LittleEndian, processor.NewTable(identity)) // the type has a fixed size
	p.channel.Send(shm.CommandWrite, table, shm.ProcessorAddress)
}

// withholdFeatures runs when the loader maps a library.
func (p *process) withholdFeatures() {
	if p.memory.glibcFeatures == 0 {
		return
	}
	for offset, mask := range p.emulation.ListGlibcMasks() {
		p.channel.Send(shm.CommandClearBits, nil, p.memory.glibcFeatures+offset, uint64(mask))
	}
	p.writeIdentity(p.emulation.Identity)
	p.memory.glibcFeatures = 0
}

// findGlibcFeatures returns the address of struct cpu_features in the dynamic loader of glibc 2.33 or later, and otherwise 0.
func findGlibcFeatures(loader []byte) uint64 {
	file, err := elf.NewFile(bytes.NewReader(loader))
	if err != nil {
		return 0
	}
	symbols, _ := file.DynamicSymbols() // a static program has none
	index := slices.IndexFunc(symbols, func(symbol elf.Symbol) bool {
		return symbol.Name == "_dl_x86_get_cpu_features" && int(symbol.Section) < len(file.Sections) && symbol.Section != elf.SHN_UNDEF
	})
	if index < 0 {
		return 0
	}
	// The function only returns that address.
	const loadAddress, instructionSize = "\x48\x8d\x05", 7 // lea N(%rip), %rax
	address, text, code := symbols[index].Value, file.Sections[symbols[index].Section], make([]byte, 24)
	_, err = bytes.NewReader(loader).ReadAt(code, int64(address-text.Addr+text.Offset))
	start := bytes.Index(code[:len(code)-4], []byte(loadAddress))
	if err != nil || start < 0 {
		return 0
	}
	return address + uint64(start+instructionSize) + uint64(int32(binary.LittleEndian.Uint32(code[start+len(loadAddress):])))
}
