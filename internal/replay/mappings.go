package replay

import (
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/overwrite"
	"reprise/internal/replay/region"
	"reprise/internal/replay/sandbox"
	"reprise/internal/replay/shm"
)

// replacedFiles matches what nearly every program maps, and what glibc's tools and package managers replace instead of writing it.
var replacedFiles = regexp.MustCompile(`^/etc/ld\.so\.cache$|^/usr/(lib|share)/locale/|^/usr/.*/gconv-modules\.cache$`)

// trackMapping notes what later calls need to know of the mapping that call made in e.
func (p *process) trackMapping(call, e *event.Event) {
	flags := call.Arguments[3]
	mapped := region.Region{Start: uint64(e.Result), End: uint64(e.Result) + roundUpToPage(call.Arguments[1]), Protection: call.Arguments[2],
		IsShared: flags&unix.MAP_SHARED != 0, IsFile: flags&unix.MAP_ANONYMOUS == 0, Content: e.Buffers.Find(event.RoleFileContent)}
	p.forgetRange(mapped.Start, mapped.End)
	if stores := &p.memory.stores; mapped.IsShared && call.Arguments[1] != event.SemaphoreSize {
		stores.mappingCount++
		mapped.MappingNumber, mapped.Origin, mapped.Inode = stores.mappingCount, mapped.Start, overwrite.GetInode(e)
		mapped.IsLarge, mapped.WasWritable = call.Arguments[1] > maxSmallMappingSize, mapped.Protection&unix.PROT_WRITE != 0
		stores.hasWritableMapping = stores.hasWritableMapping || mapped.WasWritable
	}
	if mapped.IsShared || mapped.Content != nil {
		p.memory.regions = p.memory.regions.Replace(mapped.Start, mapped.End, mapped)
	}
	if e.Buffers.Find(event.RoleSites) != nil {
		p.memory.patched = p.memory.patched.Replace(mapped.Start, mapped.End, mapped)
	}
	if flags&unix.MAP_LOCKED != 0 {
		p.memory.locked = p.memory.locked.Replace(mapped.Start, mapped.End, mapped)
	}
	if flags&unix.MAP_TYPE == unix.MAP_DROPPABLE {
		p.memory.hasForkAdvice = true
		p.sendSystemCall(e, 0, unix.SYS_MADVISE, mapped.Start, mapped.End-mapped.Start, unix.MADV_WIPEONFORK)
	}
	// The shim compares small mappings at calls only, and large ones never. Shared writable memory is a gap already.
	path := string(e.Buffers.Find(event.RoleFilePath))
	isConstant := !mapped.IsShared && flags&(unix.MAP_DENYWRITE|unix.MAP_FIXED) != 0 || replacedFiles.MatchString(path)
	if mapped.IsFile && !isConstant && (!mapped.IsShared || mapped.Protection&unix.PROT_WRITE == 0) {
		p.passMemoryGap(e, fmt.Sprintf("the mapped file %q may have changed between two calls", path))
	}
}

func (p *process) passMemoryGap(e *event.Event, detail string) {
	p.passGap(event.Gap{Kind: event.GapUnsupportedCall, EventIndex: e.Index, FirstAccess: p.fedCount + 1, Detail: detail})
}

func (p *process) forgetRange(start, end uint64) {
	p.memory.regions, p.memory.locked = p.memory.regions.Replace(start, end), p.memory.locked.Replace(start, end)
	p.memory.patched = p.memory.patched.Replace(start, end)
}

func (p *process) remapMemory(call, e *event.Event) {
	source, sourceSize, target, targetSize := call.Arguments[0], roundUpToPage(call.Arguments[1]), uint64(e.Result), roundUpToPage(call.Arguments[2])
	flags := call.Arguments[3] & unix.MREMAP_DONTUNMAP
	keepsSource := flags != 0
	if target != source {
		flags |= unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED
	}
	p.sendSystemCall(e, target, unix.SYS_MREMAP, source, sourceSize, targetSize, flags, target)
	for _, part := range p.memory.regions.Clip(source, source+sourceSize) {
		if part.IsFile && targetSize > sourceSize || part.IsShared && keepsSource {
			p.passMemoryGap(e, "mremap mapped further pages of a file or of shared memory")
		} else if keepsSource {
			p.writeMapped(e, part.Start, part.Content)
		}
	}
	p.memory.regions = p.memory.regions.Move(source, sourceSize, target, targetSize, keepsSource)
	p.memory.locked = p.memory.locked.Move(source, sourceSize, target, targetSize, false)
}

// adviseMemory repeats an madvise, also one that failed: the kernel skips unmapped
// ranges before it returns ENOMEM, and stops with EINVAL at a locked one.
func (p *process) adviseMemory(call, e *event.Event) {
	start, end, advice := call.Arguments[0], call.Arguments[0]+roundUpToPage(call.Arguments[1]), call.Arguments[2]
	if locked := p.memory.locked.Clip(start, end); e.GetErrno() == unix.EINVAL && advice == unix.MADV_DONTNEED && start%pageSize == 0 && locked != nil {
		end = locked[0].Start
	} else if e.GetErrno() != 0 && e.GetErrno() != unix.ENOMEM {
		return
	}
	switch {
	case advice == unix.MADV_DONTNEED, advice == unix.MADV_DONTNEED_LOCKED, advice == unix.MADV_FREE && p.memory.features.Has(event.FeatureMappedChanges):
		p.discardPages(e, start, end)
	case advice == unix.MADV_REMOVE:
		for _, part := range p.memory.regions.Clip(start, end) {
			p.mapAnonymous(e, part.Start, part.End-part.Start, part.Protection, unix.MAP_FIXED)
		}
	case slices.Contains(sandbox.AllowedAdvice, uint32(advice)):
		p.memory.hasForkAdvice = true
		p.attemptSystemCall(e, unix.SYS_MADVISE, start, end-start, advice)
	}
}

// discardPages keeps the content of shared memory, and reverts a private mapping to its file.
func (p *process) discardPages(e *event.Event, start, end uint64) {
	if p.memory.patched.Clip(start, end) != nil {
		p.passMemoryGap(e, "madvise discarded code, whose rdtsc, rdrand and cpuid are no longer recorded")
	}
	parts := p.memory.regions.Clip(start, end)
	for _, part := range parts {
		if part.IsShared {
			p.attemptSystemCall(e, unix.SYS_MADVISE, start, part.Start-start, unix.MADV_DONTNEED)
			start = part.End
		}
	}
	p.attemptSystemCall(e, unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED)
	for _, part := range parts {
		if !part.IsShared {
			p.writeMapped(e, part.Start, part.Content)
		}
	}
}

// attemptSystemCall is sendSystemCall for a call that may fail.
func (p *process) attemptSystemCall(e *event.Event, number uint64, arguments ...uint64) {
	p.channel.SendSystemCall(number, arguments...)
	p.checks.push(check{kind: checkReply, event: e})
}

// writeMapped writes the bytes of content that fall in a region, whatever its protection.
func (p *process) writeMapped(e *event.Event, address uint64, content []byte) {
	for _, part := range p.memory.regions.Clip(address, address+uint64(len(content))) {
		page, isWritable := part.Start&^(pageSize-1), part.Protection&unix.PROT_WRITE != 0
		if !isWritable {
			p.sendSystemCall(e, 0, unix.SYS_MPROTECT, page, part.End-page, readWrite)
		}
		p.channel.Send(shm.CommandWrite, content[part.Start-address:part.End-address], part.Start)
		if !isWritable {
			p.sendSystemCall(e, 0, unix.SYS_MPROTECT, page, part.End-page, part.Protection)
		}
	}
}

// raiseBusError runs the current thread to its access of a page that lay beyond the end of its
// file. Afterwards the page holds zeros, as it does if the handler extends the file.
func (p *process) raiseBusError(fault *event.Event, address uint64) {
	const beyondCodeFile = 1 << 60
	page, protection := address&^(pageSize-1), uint64(readWrite|unix.PROT_EXEC)
	for _, part := range p.memory.regions.Clip(page, page+pageSize) {
		protection = part.Protection
	}
	p.sendSystemCall(fault, page, unix.SYS_MMAP, page, pageSize, protection, unix.MAP_PRIVATE|unix.MAP_FIXED, sandbox.CodeDescriptor, beyondCodeFile)
	p.resume()
	p.mapAnonymous(fault, page, pageSize, protection, unix.MAP_FIXED)
}

// feedMappedChange repeats a change that the script's own stores may not have made.
func (p *process) feedMappedChange(e *event.Event) (isFed bool, err error) {
	if p.channel == nil {
		return false, p.describeDamage(e, "no program has started")
	}
	if isAfterCall := e.Arguments[1] != 0; p.needsResume && !isAfterCall {
		p.resume()
	}
	if p.session.reference != nil {
		if isHandled, isFed, err := p.feedForeignBytes(e); isHandled {
			return isFed, err
		}
	}
	if !p.memory.isLayoutChanged {
		p.writeMapped(e, e.Arguments[0], e.Buffers.Find(event.RoleStruct))
	}
	return true, nil
}
