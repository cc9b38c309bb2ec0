package sandbox

import (
	"slices"
	"testing"

	"golang.org/x/sys/unix"
)

const listedMappings = `00400000-00401000 r-xp 00002000 00:01 17    /memfd:reprise-code (deleted)
Size:                  4 kB
VmFlags: rd ex mr mw me
7f0000000000-7f0000002000 rw-p 00000000 00:00 0 
Anonymous:             8 kB
VmFlags: rd wr mr mw me dc nr wf 
`

func TestParseMappings(t *testing.T) {
	expected := []Mapping{
		{Start: 0x400000, End: 0x401000, Protection: unix.PROT_READ | unix.PROT_EXEC, Offset: 0x2000, Path: "/memfd:reprise-code"},
		{Start: 0x7f0000000000, End: 0x7f0000002000, Protection: unix.PROT_READ | unix.PROT_WRITE, IsWiped: true, IsOmitted: true},
	}
	if actual := parseMappings(listedMappings); !slices.Equal(actual, expected) {
		t.Errorf("the mappings are %+v, expected %+v", actual, expected)
	}
}

func FuzzParseMappings(f *testing.F) {
	f.Add(listedMappings)
	f.Fuzz(func(t *testing.T, content string) {
		if count := len(parseMappings(content)); count > len(content) {
			t.Errorf("%d bytes gave %d mappings", len(content), count)
		}
	})
}
