package store

import (
	"slices"
	"testing"
	"time"

	"reprise/internal/storage/object"
)

// FuzzScanBundle embeds data in an object whose header is lost. Only the object that follows may be found, even if data is a copy of a bundle.
func FuzzScanBundle(f *testing.F) {
	encode := func(name string, offset int, data []byte) []byte {
		entries, end := object.EncodeEntry(object.Position{}, object.Entry{Data: data})
		archived := archivedObject{Info: object.Info{Key: object.Key{Run: "run", Kind: object.KindStream, Name: name}, Position: end}, extent: extent{Bundle: 1, Offset: int64(offset)}}
		return append(archived.encodeHeader(), entries...)
	}
	f.Add(encode("embedded", 0, nil))
	f.Add([]byte(bundleMagic))
	f.Fuzz(func(t *testing.T, data []byte) {
		content := encode("lost", 0, data)
		content[0]++
		var names []string
		_ = scanBundle(1, append(content, encode("intact", len(content), nil)...), func(archived *archivedObject, entries []byte) error {
			_, err := verifyEntries(entries, archived.Position)
			names = append(names, archived.Name)
			return err
		})
		if !slices.Equal(names, []string{"intact"}) {
			t.Errorf("found %q, expected only the intact object", names)
		}
	})
}

func TestPacerYieldsOnlyToSlowAppends(t *testing.T) {
	// measureRate returns the bytes per second that a copy gets during 10 s of appends with the given delay, or without any.
	measureRate := func(appendDelay time.Duration) (rate int) {
		var p pacer
		for start, now := time.Unix(0, 0), time.Unix(0, 0); now.Sub(start) < 10*time.Second; now = now.Add(time.Millisecond) {
			if appendDelay > 0 {
				p.observeAppend(1, appendDelay)
			}
			rate, now = rate+1<<20/10, now.Add(p.reserve(1<<20, now))
		}
		return rate
	}
	slow, fast, idle := measureRate(2*targetAppendDelay), measureRate(time.Millisecond), measureRate(0)
	if slow < minBackgroundRate || slow > minBackgroundRate*3/2 || fast < 10*slow || idle < fast {
		t.Errorf("the rates are %d beside slow appends, %d beside fast ones and %d without any", slow, fast, idle)
	}
}
