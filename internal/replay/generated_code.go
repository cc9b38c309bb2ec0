package replay

import (
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/sites"
	"reprise/internal/model/event"
	"reprise/internal/replay/shm"
)

// maxExaminedCodeSize bounds the generated code that is searched after a divergence.
const maxExaminedCodeSize = 1 << 30

// watchGeneratedCode follows the executable memory without a file, in which no site is patched. Once there is
// some, rdtsc faults. That cannot reproduce the instruction's result, but shows whether it was executed.
func (p *process) watchGeneratedCode(call, e *event.Event) {
	start, end := call.Arguments[0], roundUpToPage(call.Arguments[0]+call.Arguments[1])
	if e.Call == unix.SYS_MMAP {
		start, end = uint64(e.Result), uint64(e.Result)+roundUpToPage(call.Arguments[1])
	}
	if (e.Call == unix.SYS_MMAP || e.Call == unix.SYS_MUNMAP) && p.memory.generated.clip(start, end) != nil {
		p.memory.hasDiscardedCode = true
	}
	isGenerated := e.Call == unix.SYS_MPROTECT || e.Call == unix.SYS_MMAP && call.Arguments[3]&(unix.MAP_ANONYMOUS|unix.MAP_SHARED) != 0
	if !isGenerated || call.Arguments[2]&unix.PROT_EXEC == 0 || !p.memory.features.Has(event.FeatureInstructions) {
		return
	}
	if parts := p.memory.generated.clip(start, end); len(parts) != 1 || parts[0].start != start || parts[0].end != end {
		p.memory.generated = p.memory.generated.replace(start, end, region{start: start, end: end})
	}
	if !p.memory.hasGeneratedCode {
		p.memory.hasGeneratedCode = true
		if p.session.options.AlwaysEmulates { // the shim has answered the loader
			p.writeUint64(p.channel.GetFrameAddress()+shm.TimestampOffset, 0)
		}
		p.sendSystemCall(e, 0, unix.SYS_PRCTL, unix.PR_SET_TSC, unix.PR_TSC_SIGSEGV)
	}
}

const sharedCodeDetail = "the program runs code in shared memory, " +
	"whose changes through another mapping are not repeated"

// hasSharedCode reports whether a file is mapped both as shared code and, elsewhere, as shared writable memory.
func (s *addressSpace) hasSharedCode() bool {
	return slices.ContainsFunc(s.regions, func(code region) bool {
		isAlias := func(other region) bool {
			return other.isCompared() && other.inode == code.inode && other.mappingNumber != code.mappingNumber
		}
		return code.isShared && code.isFile && code.protection&unix.PROT_EXEC != 0 && slices.ContainsFunc(s.regions, isAlias)
	})
}

// hasGeneratedUnrecordedInstruction reports whether the generated code has an instruction such as rdrand, or can no longer be searched for one.
func (p *process) hasGeneratedUnrecordedInstruction() bool {
	if p.memory.hasDiscardedCode || p.channel == nil {
		return true
	}
	hostID, examinedSize := p.findHostID(), uint64(0)
	for _, part := range p.memory.generated {
		if examinedSize += part.end - part.start; examinedSize > maxExaminedCodeSize {
			return true
		}
		code := make([]byte, part.end-part.start)
		size, err := unix.ProcessVMReadv(hostID, []unix.Iovec{{Base: &code[0], Len: uint64(len(code))}}, []unix.RemoteIovec{{Base: uintptr(part.start), Len: len(code)}}, 0)
		if err != nil || size < len(code) || sites.HasUnrecordedInstruction(code) {
			return true
		}
	}
	return false
}
