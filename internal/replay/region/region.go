// Package region tracks ranges of the address space of a replayed process.
package region

import (
	"slices"

	"golang.org/x/sys/unix"
)

// Region is a range of addresses that replay cannot leave to the sandbox's kernel, because the
// sandbox has private anonymous memory, or unlocked memory, where the recorded process had not.
type Region struct {
	Start, End uint64
	Protection uint64
	IsShared   bool
	IsFile     bool
	// Content is what a private mapping reverts to, from Start on, if the recording holds it inline.
	Content []byte
	// MappingNumber counts the shared mappings of a program from 1, and Origin is the address of that mapping's first byte.
	MappingNumber, Origin uint64
	Inode                 [2]uint64 // with the device, or zeros
	IsLarge, WasWritable  bool
}

// IsCompared reports whether an edit's stores to the region are compared with the recorded ones.
func (r Region) IsCompared() bool { return r.MappingNumber != 0 && r.WasWritable }

// List has disjoint and sorted regions. Forked processes share it, so no method modifies its receiver.
type List []Region

// Clip returns the part of r in [start, end), which may be empty.
func (r Region) Clip(start, end uint64) Region {
	start = max(start, r.Start)
	r.Content = r.Content[min(start-r.Start, uint64(len(r.Content))):]
	r.Start, r.End = start, max(start, min(end, r.End))
	r.Content = r.Content[:min(r.End-r.Start, uint64(len(r.Content)))]
	return r
}

// Clip returns the parts of the regions in [start, end).
func (list List) Clip(start, end uint64) (clipped List) {
	for _, r := range list {
		if r.Start < end && start < r.End && start < end {
			clipped = append(clipped, r.Clip(start, end))
		}
	}
	return clipped
}

// Replace returns the regions with parts in place of all that lay in [start, end).
func (list List) Replace(start, end uint64, parts ...Region) List {
	if len(parts) == 0 && list.Clip(start, end) == nil {
		return list
	}
	return slices.Concat(list.Clip(0, start), parts, list.Clip(end, ^uint64(0)))
}

// Protect returns the regions after an mprotect.
func (list List) Protect(start, end, protection uint64) List {
	parts := list.Clip(start, end)
	for index := range parts {
		parts[index].Protection = protection
		parts[index].WasWritable = parts[index].WasWritable || protection&unix.PROT_WRITE != 0
	}
	return list.Replace(start, end, parts...)
}

// Move returns the regions after an mremap, whose source lies in one mapping.
func (list List) Move(source, sourceSize, target, targetSize uint64, keepsSource bool) List {
	parts := list.Clip(source, source+min(sourceSize, targetSize))
	for index := range parts {
		parts[index].Start += target - source
		parts[index].End += target - source
		parts[index].Origin += target - source
	}
	if len(parts) > 0 {
		parts[len(parts)-1].End = target + targetSize
	}
	if !keepsSource {
		list = list.Replace(source, source+sourceSize)
	}
	return list.Replace(target, target+targetSize, parts...)
}
