package cgroup

import (
	"testing"
	"testing/fstest"
)

func TestMemoryLimitIsTheLowestOfTheAncestors(t *testing.T) {
	root := fstest.MapFS{
		"proc/self/cgroup": {Data: []byte("0::/a/b\n")}, "sys/fs/cgroup/memory.max": {Data: []byte("9000\n")},
		"sys/fs/cgroup/a/memory.max": {Data: []byte("4096\n")}, "sys/fs/cgroup/a/b/memory.max": {Data: []byte("max\n")},
	}
	if limit := ReadMemoryLimit(root); limit != 4096 {
		t.Errorf("the limit is %d, expected 4096", limit)
	}
}
