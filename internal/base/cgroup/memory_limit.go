// Package cgroup reads the limits of the control groups of the calling process.
package cgroup

import (
	"io/fs"
	"math"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// MemoryLimit is the limit of one control group, which all processes below that share.
type MemoryLimit struct {
	// GroupID is the inode of the group's directory, which is the same in every namespace.
	GroupID uint64 `json:"group_id"`
	Size    uint64 `json:"size"`
}

// ReadMemoryLimit returns the lowest limit of this process's control group and its ancestors, or math.MaxUint64.
func ReadMemoryLimit(root fs.FS) uint64 { return GetLowestSize(ListMemoryLimits(root)) }

// GetLowestSize returns math.MaxUint64 if limits is empty.
func GetLowestSize(limits []MemoryLimit) uint64 {
	size := uint64(math.MaxUint64)
	for _, limit := range limits {
		size = min(size, limit.Size)
	}
	return size
}

// ListMemoryLimits returns the limits of this process's control group and its ancestors.
func ListMemoryLimits(root fs.FS) (limits []MemoryLimit) {
	const minUnlimitedSize = 1 << 62                   // version 1 has no "max"
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // without it there is no limit
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(rest, ":")
		name, hasLimit := map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"}[controller]
		for ; hasLimit; group, hasLimit = filepath.Dir(group), len(group) > 1 {
			directory := filepath.Join("sys/fs/cgroup", controller, group)
			content, _ := fs.ReadFile(root, filepath.Join(directory, name))
			size, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64)
			if err == nil && size < minUnlimitedSize {
				limits = append(limits, MemoryLimit{GroupID: readInode(root, directory), Size: size})
			}
		}
	}
	return limits
}

// readInode returns 0 after a failure.
func readInode(root fs.FS, path string) uint64 {
	if info, err := fs.Stat(root, path); err == nil {
		if status, hasStatus := info.Sys().(*syscall.Stat_t); hasStatus {
			return status.Ino
		}
	}
	return 0
}
