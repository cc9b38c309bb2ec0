// Package cgroup reads the limits of the control groups of the calling process.
package cgroup

import (
	"io/fs"
	"math"
	"path/filepath"
	"strconv"
	"strings"
)

// ReadMemoryLimit returns the lowest limit of this process's control group and its ancestors, or math.MaxUint64.
func ReadMemoryLimit(root fs.FS) uint64 {
	limit := uint64(math.MaxUint64)
	groups, _ := fs.ReadFile(root, "proc/self/cgroup") // without it there is no limit
	for line := range strings.Lines(string(groups)) {
		_, rest, _ := strings.Cut(strings.TrimSpace(line), ":")
		controller, group, _ := strings.Cut(rest, ":")
		name, hasLimit := map[string]string{"": "memory.max", "memory": "memory.limit_in_bytes"}[controller]
		for ; hasLimit; group, hasLimit = filepath.Dir(group), len(group) > 1 {
			content, _ := fs.ReadFile(root, filepath.Join("sys/fs/cgroup", controller, group, name))
			if value, err := strconv.ParseUint(strings.TrimSpace(string(content)), 10, 64); err == nil {
				limit = min(limit, value)
			}
		}
	}
	return limit
}
