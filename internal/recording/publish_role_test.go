package recording

import (
	"errors"
	"testing"

	"reprise/internal/fleet/pki"
	"reprise/internal/storage/quorum"
)

func TestReaderCannotPublishWhatOtherReadersTrust(t *testing.T) {
	f := startFixture(t)
	f.SaveRun("nightly", 1)
	reader := f.newCatalog()
	reader.client = f.NewClient(pki.RoleReader)
	opened := f.openRecording(reader, "nightly")
	for name, err := range map[string]error{
		"pack":   opened.publishPack(f.ctx),
		"index":  opened.announceValue(f.ctx, getDerivedRecordPrefix(opened.ID, "index"), &chunkList{}),
		"window": reader.client.PutDerived(f.ctx, "nightly", windowPrefix+"store1/0", quorum.NewBytesContent([]byte("events"))),
	} {
		if !errors.Is(err, quorum.ErrDenied) {
			t.Errorf("publishing a %s as a reader gave %v, expected %v", name, err, quorum.ErrDenied)
		}
	}
}
