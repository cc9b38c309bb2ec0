package resource

import (
	"testing"

	"reprise/internal/model/descriptor"
)

// FuzzDecode checks that a use survives a segment header, and that no reader takes it for a peer.
func FuzzDecode(f *testing.F) {
	f.Add([]byte(newUse("state", "run", flagWrite).Encode()))
	f.Add([]byte("\x02\x00\x00\x16\x0a\x00\x00\x09"))
	f.Fuzz(func(t *testing.T, sockaddr []byte) {
		if use, isUse := Decode(sockaddr); isUse && (use.Encode() != string(sockaddr) || !descriptor.ParseAddress(sockaddr).IsZero()) {
			t.Errorf("%q gives %#x, whose encoding is %q", sockaddr, use, use.Encode())
		}
	})
}

func TestTooManyUsesConflictWithAnyOther(t *testing.T) {
	read := newUse("state", "run", 0)
	if !NewSet([]Use{Any}).Conflicts(read) || !NewSet([]Use{read}).Conflicts(Any) || NewSet(nil).Conflicts(Any) {
		t.Error("Any conflicts with other sets than the nonempty ones")
	}
}
