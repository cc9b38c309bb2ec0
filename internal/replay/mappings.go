package replay

import (
	"fmt"
	"regexp"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
	"reprise/internal/replay/sandbox"
	"reprise/internal/replay/shm"
)

// replacedFiles matches what nearly every program maps, and what glibc's tools and package managers replace instead of writing it.
var replacedFiles = regexp.MustCompile(`^/etc/ld\.so\.cache$|^/usr/(lib|share)/locale/|^/usr/.*/gconv-modules\.cache$`)

// trackMapping notes what later calls need to know of the mapping that call made in e.
func (p *process) trackMapping(call, e *event.Event) {
	flags := call.Arguments[3]
	mapped := region{start: uint64(e.Result), end: uint64(e.Result) + roundUpToPage(call.Arguments[1]), protection: call.Arguments[2],
		isShared: flags&unix.MAP_SHARED != 0, isFile: flags&unix.MAP_ANONYMOUS == 0, content: e.Buffers.Find(event.RoleFileContent)}
	p.forgetRange(mapped.start, mapped.end)
	if stores := &p.memory.stores; mapped.isShared && call.Arguments[1] != event.SemaphoreSize {
		stores.mappingCount++
		mapped.mappingNumber, mapped.origin, mapped.inode = stores.mappingCount, mapped.start, getInode(e)
		mapped.isLarge, mapped.wasWritable = call.Arguments[1] > maxSmallMappingSize, mapped.protection&unix.PROT_WRITE != 0
		stores.hasWritableMapping = stores.hasWritableMapping || mapped.wasWritable
	}
	if mapped.isShared || mapped.content != nil {
		p.memory.regions = p.memory.regions.replace(mapped.start, mapped.end, mapped)
	}
	if e.Buffers.Find(event.RoleSites) != nil {
		p.memory.patched = p.memory.patched.replace(mapped.start, mapped.end, mapped)
	}
	if flags&unix.MAP_LOCKED != 0 {
		p.memory.locked = p.memory.locked.replace(mapped.start, mapped.end, mapped)
	}
	if flags&unix.MAP_TYPE == unix.MAP_DROPPABLE {
		p.memory.hasForkAdvice = true
		p.sendSystemCall(e, 0, unix.SYS_MADVISE, mapped.start, mapped.end-mapped.start, unix.MADV_WIPEONFORK)
	}
	// The shim compares small mappings at calls only, and large ones never. Shared writable memory is a gap already.
	path := string(e.Buffers.Find(event.RoleFilePath))
	isConstant := !mapped.isShared && flags&(unix.MAP_DENYWRITE|unix.MAP_FIXED) != 0 || replacedFiles.MatchString(path)
	if mapped.isFile && !isConstant && (!mapped.isShared || mapped.protection&unix.PROT_WRITE == 0) {
		p.passMemoryGap(e, fmt.Sprintf("the mapped file %q may have changed between two calls", path))
	}
	if mapped.isShared && p.memory.hasSharedCode() {
		p.passMemoryGap(e, sharedCodeDetail)
	}
}

func (p *process) passMemoryGap(e *event.Event, detail string) {
	p.passGap(event.Gap{Kind: event.GapUnsupportedCall, EventIndex: e.Index, FirstAccess: p.fedCount + 1, Detail: detail})
}

func (p *process) forgetRange(start, end uint64) {
	p.memory.regions, p.memory.locked = p.memory.regions.replace(start, end), p.memory.locked.replace(start, end)
	p.memory.patched = p.memory.patched.replace(start, end)
}

func (p *process) remapMemory(call, e *event.Event) {
	source, sourceSize, target, targetSize := call.Arguments[0], roundUpToPage(call.Arguments[1]), uint64(e.Result), roundUpToPage(call.Arguments[2])
	flags := call.Arguments[3] & unix.MREMAP_DONTUNMAP
	keepsSource := flags != 0
	if target != source {
		flags |= unix.MREMAP_MAYMOVE | unix.MREMAP_FIXED
	}
	p.sendSystemCall(e, target, unix.SYS_MREMAP, source, sourceSize, targetSize, flags, target)
	for _, part := range p.memory.regions.clip(source, source+sourceSize) {
		if part.isFile && targetSize > sourceSize || part.isShared && keepsSource {
			p.passMemoryGap(e, "mremap mapped further pages of a file or of shared memory")
		} else if keepsSource {
			p.writeMapped(e, part.start, part.content)
		}
	}
	p.memory.regions = p.memory.regions.move(source, sourceSize, target, targetSize, keepsSource)
	p.memory.locked = p.memory.locked.move(source, sourceSize, target, targetSize, false)
}

// adviseMemory repeats an madvise, also one that failed: the kernel skips unmapped
// ranges before it returns ENOMEM, and stops with EINVAL at a locked one.
func (p *process) adviseMemory(call, e *event.Event) {
	start, end, advice := call.Arguments[0], call.Arguments[0]+roundUpToPage(call.Arguments[1]), call.Arguments[2]
	if locked := p.memory.locked.clip(start, end); e.GetErrno() == unix.EINVAL && advice == unix.MADV_DONTNEED && start%pageSize == 0 && locked != nil {
		end = locked[0].start
	} else if e.GetErrno() != 0 && e.GetErrno() != unix.ENOMEM {
		return
	}
	switch {
	case advice == unix.MADV_DONTNEED, advice == unix.MADV_DONTNEED_LOCKED, advice == unix.MADV_FREE && p.memory.features.Has(event.FeatureMappedChanges):
		p.discardPages(e, start, end)
	case advice == unix.MADV_REMOVE:
		for _, part := range p.memory.regions.clip(start, end) {
			p.mapAnonymous(e, part.start, part.end-part.start, part.protection, unix.MAP_FIXED)
		}
	case slices.Contains(sandbox.AllowedAdvice, uint32(advice)):
		p.memory.hasForkAdvice = true
		p.attemptSystemCall(e, unix.SYS_MADVISE, start, end-start, advice)
	}
}

// discardPages keeps the content of shared memory, and reverts a private mapping to its file.
func (p *process) discardPages(e *event.Event, start, end uint64) {
	if p.memory.patched.clip(start, end) != nil {
		p.passMemoryGap(e, "madvise discarded code, whose rdtsc, rdrand and cpuid are no longer recorded")
	}
	parts := p.memory.regions.clip(start, end)
	for _, part := range parts {
		if part.isShared {
			p.attemptSystemCall(e, unix.SYS_MADVISE, start, part.start-start, unix.MADV_DONTNEED)
			start = part.end
		}
	}
	p.attemptSystemCall(e, unix.SYS_MADVISE, start, end-start, unix.MADV_DONTNEED)
	for _, part := range parts {
		if !part.isShared {
			p.writeMapped(e, part.start, part.content)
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
	for _, part := range p.memory.regions.clip(address, address+uint64(len(content))) {
		page, isWritable := part.start&^(pageSize-1), part.protection&unix.PROT_WRITE != 0
		if !isWritable {
			p.sendSystemCall(e, 0, unix.SYS_MPROTECT, page, part.end-page, readWrite)
		}
		p.channel.Send(shm.CommandWrite, content[part.start-address:part.end-address], part.start)
		if !isWritable {
			p.sendSystemCall(e, 0, unix.SYS_MPROTECT, page, part.end-page, part.protection)
		}
	}
}

// raiseBusError runs the current thread to its access of a page that lay beyond the end of its
// file. Afterwards the page holds zeros, as it does if the handler extends the file.
func (p *process) raiseBusError(fault *event.Event, address uint64) {
	const beyondCodeFile = 1 << 60
	page, protection := address&^(pageSize-1), uint64(readWrite|unix.PROT_EXEC)
	for _, part := range p.memory.regions.clip(page, page+pageSize) {
		protection = part.protection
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
