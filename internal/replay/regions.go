package replay

import (
	"slices"

	"golang.org/x/sys/unix"
)

// region is a range of addresses that replay cannot leave to the sandbox's kernel, because the
// sandbox has private anonymous memory, or unlocked memory, where the recorded process had not.
type region struct {
	start, end uint64
	protection uint64
	isShared   bool
	isFile     bool
	// content is what a private mapping reverts to, from start on, if the recording holds it inline.
	content []byte
	// mappingNumber counts the shared mappings of a program from 1, and origin is the address of that mapping's first byte.
	mappingNumber, origin uint64
	inode                 [2]uint64 // with the device, or zeros
	isLarge, wasWritable  bool
}

// isCompared reports whether an edit's stores to the region are; see mapped_stores.go.
func (r region) isCompared() bool { return r.mappingNumber != 0 && r.wasWritable }

// regions are disjoint and sorted. Forked processes share them, so no method modifies its receiver.
type regions []region

// clip returns the part of r in [start, end), which may be empty.
func (r region) clip(start, end uint64) region {
	start = max(start, r.start)
	r.content = r.content[min(start-r.start, uint64(len(r.content))):]
	r.start, r.end = start, max(start, min(end, r.end))
	r.content = r.content[:min(r.end-r.start, uint64(len(r.content)))]
	return r
}

// clip returns the parts of the regions in [start, end).
func (list regions) clip(start, end uint64) (clipped regions) {
	for _, r := range list {
		if r.start < end && start < r.end && start < end {
			clipped = append(clipped, r.clip(start, end))
		}
	}
	return clipped
}

// replace returns the regions with parts in place of all that lay in [start, end).
func (list regions) replace(start, end uint64, parts ...region) regions {
	if len(parts) == 0 && list.clip(start, end) == nil {
		return list
	}
	return slices.Concat(list.clip(0, start), parts, list.clip(end, ^uint64(0)))
}

// protect returns the regions after an mprotect.
func (list regions) protect(start, end, protection uint64) regions {
	parts := list.clip(start, end)
	for index := range parts {
		parts[index].protection = protection
		parts[index].wasWritable = parts[index].wasWritable || protection&unix.PROT_WRITE != 0
	}
	return list.replace(start, end, parts...)
}

// move returns the regions after an mremap, whose source lies in one mapping.
func (list regions) move(source, sourceSize, target, targetSize uint64, keepsSource bool) regions {
	parts := list.clip(source, source+min(sourceSize, targetSize))
	for index := range parts {
		parts[index].start += target - source
		parts[index].end += target - source
		parts[index].origin += target - source
	}
	if len(parts) > 0 {
		parts[len(parts)-1].end = target + targetSize
	}
	if !keepsSource {
		list = list.replace(source, source+sourceSize)
	}
	return list.replace(target, target+targetSize, parts...)
}
