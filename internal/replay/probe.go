package replay

import (
	"bytes"
	"context"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/edit"
	"reprise/internal/replay/sandbox"
	"reprise/internal/replay/shm"
)

const (
	probeDoorbell  = sandbox.TemplateDoorbell - 1
	probeTimeout   = 30 * time.Second
	probeStackSize = 8 << 20
	// returnCall is an unassigned system call number, with which a called function's result reaches the worker.
	returnCall = 511
)

// returnCode is where a called function returns to: mov %rax, %rdi; mov $returnCall, %eax; syscall.
var returnCode = []byte{0x48, 0x89, 0xc7, 0xb8, returnCall & 0xff, returnCall >> 8, 0, 0, 0x0f, 0x05}

// Probe is a disposable copy of a stopped process, in the same sandbox, in which a
// debugger calls functions. Nothing that happens in it affects the replay.
type Probe struct {
	process      *process
	stackPointer uint64
}

// OpenProbe copies a process that is stopped between two runs. Only the thread of its
// next event runs in the copy. One probe may be open at a time; the caller closes it.
func (s *Session) OpenProbe(processIndex int) (*Probe, error) {
	original := s.processes[processIndex]
	if original == nil || original.channel == nil || original.state == StateAtGap || original.isLoading || len(original.vforkChildren) > 0 || !original.checks.isEmpty() {
		return nil, errors.New("the process is not stopped inside a program")
	}
	probe := &Probe{process: original.newDetachedProcess()}
	if err := startCopy(original, probe.process).finishCopy(); err != nil {
		return nil, err
	}
	if len(original.batch) > 0 && int(original.batch[0].Thread) < len(original.threads) {
		probe.process.switchTo(probe.process.threads[original.batch[0].Thread])
	}
	probe.process.rawClockRead = nil
	stackTop := probe.allocate(probeStackSize, readWrite) + probeStackSize
	probe.stackPointer = stackTop - 8 // as after a call instruction
	returnAddress := probe.allocate(pageSize, readWrite|unix.PROT_EXEC)
	probe.process.channel.Send(shm.CommandWrite, returnCode, returnAddress)
	probe.process.writeUint64(probe.stackPointer, returnAddress)
	return probe, nil
}

func (p *Probe) allocate(size, protection uint64) uint64 {
	call := &event.Event{Call: unix.SYS_MMAP, Arguments: [event.MaxArgumentCount]uint64{0, size}}
	address := uint64(p.process.chooseAddress(call))
	p.process.mapAnonymous(call, address, size, protection, unix.MAP_FIXED_NOREPLACE)
	return address
}

// AddString places text, with a terminator, in the copy and returns its address.
func (p *Probe) AddString(text string) uint64 {
	address := p.allocate(uint64(len(text)+1), readWrite)
	p.process.channel.Send(shm.CommandWrite, []byte(text), address)
	return address
}

// FindSymbol returns the address of a dynamic symbol of the program or its libraries, or 0.
func (p *Probe) FindSymbol(ctx context.Context, name string) (uint64, error) {
	for _, object := range p.process.memory.objects {
		table, err := p.process.session.loadSymbols(ctx, object.hash)
		if err != nil {
			return 0, err
		}
		if value, isDefined := table.values[name]; isDefined && table.isAbsolute {
			return value, nil
		} else if isDefined {
			return object.address + value, nil
		}
	}
	return 0, nil
}

// symbolTable holds the dynamic symbols that a mapped file defines.
type symbolTable struct {
	values     map[string]uint64
	isAbsolute bool
}

func (s *Session) loadSymbols(ctx context.Context, hash event.Hash) (*symbolTable, error) {
	if table := s.symbolTables[hash]; table != nil {
		return table, nil
	}
	content, err := s.options.Log.ReadBlob(ctx, hash)
	if err != nil {
		return nil, err
	}
	table := &symbolTable{values: map[string]uint64{}}
	if file, err := elf.NewFile(bytes.NewReader(content)); err == nil { // otherwise it is a data file
		symbols, _ := file.DynamicSymbols() // an object without any defines nothing
		for _, symbol := range slices.Backward(symbols) {
			if symbol.Section != elf.SHN_UNDEF {
				table.values[symbol.Name] = symbol.Value
			}
		}
		table.isAbsolute = file.Type == elf.ET_EXEC
	}
	if s.symbolTables == nil {
		s.symbolTables = map[event.Hash]*symbolTable{}
	}
	s.symbolTables[hash] = table
	return table, nil
}

// CallFunction calls the function at address with up to three integer arguments and
// returns its result. serve answers the calls that it makes, other than those that manage
// private memory, and may block. After an error the probe can only be closed.
func (p *Probe) CallFunction(serve func(call *event.Event) (edit.Answer, error), address uint64, arguments ...uint64) (uint64, error) {
	frame := shm.Frame{ReturnAddress: address, StackPointer: p.stackPointer}
	copy(frame.Arguments[:3], arguments)
	encoded, _ := binary.Append(make([]byte, 0, unsafe.Sizeof(frame)), binary.LittleEndian, &frame) // the type has a fixed size
	p.process.channel.Send(shm.CommandWrite, encoded, p.process.channel.GetFrameAddress())
	for owner := p.process.thread; ; {
		p.process.resume()
		if err := p.process.awaitChecks(); err != nil {
			return 0, err
		}
		switch call := &owner.call; {
		case call.Call == event.CallUnsupported && call.Arguments[0] == returnCall:
			return call.Arguments[1], nil
		case call.Call == event.CallFault:
			return 0, fmt.Errorf("the copy of the process crashed with signal %d", call.Arguments[0])
		case isMemoryCall(call), call.Call == event.CallInstruction:
			if err := p.process.emulateCall(owner); err != nil {
				return 0, err
			}
		default:
			answer, err := serve(call)
			if err != nil {
				return 0, err
			}
			p.process.finishCall(owner, answer.Result, answer.Buffers)
		}
	}
}

// Close ends the copy. One that no longer makes calls ends with the session.
func (p *Probe) Close() { p.process.discardChannel() }
