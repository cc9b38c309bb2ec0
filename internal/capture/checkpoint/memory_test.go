package checkpoint

import (
	"reflect"
	"testing"

	"golang.org/x/sys/unix"
)

const listedMappings = `00400000-00401000 r-xp 00002000 00:01 17    /memfd:reprise-code (deleted)
Rss:                   0 kB
VmFlags: rd ex
7f0000000000-7f0000002000 rw-p 00000000 00:00 0 
Rss:                   8 kB
VmFlags: dc wf 
`

func TestParseMappings(t *testing.T) {
	expected := []ListedMapping{
		{Mapping: Mapping{Start: 0x400000, End: 0x401000, Protection: unix.PROT_READ | unix.PROT_EXEC, IsFile: true}, Path: "/memfd:reprise-code", Offset: 0x2000, Flags: []string{"rd", "ex"}},
		{Mapping: Mapping{Start: 0x7f0000000000, End: 0x7f0000002000, Protection: unix.PROT_READ | unix.PROT_WRITE, IsWiped: true, IsOmitted: true}, Flags: []string{"dc", "wf"}, HasPages: true},
	}
	if actual := ParseMappings(listedMappings); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the mappings are %+v, expected %+v", actual, expected)
	}
}

func FuzzParseMappings(f *testing.F) {
	f.Add(listedMappings)
	f.Fuzz(func(t *testing.T, content string) {
		if count := len(ParseMappings(content)); count > len(content) {
			t.Errorf("%d bytes gave %d mappings", len(content), count)
		}
	})
}
