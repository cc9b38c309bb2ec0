package segment

import (
	"reflect"
	"testing"

	"reprise/internal/model/event"
)

// FuzzBlock requires that a block has the events of every segment with one range that Decode accepts.
func FuzzBlock(f *testing.F) {
	ranges, _ := generateRanges(2, 1)
	f.Add(encodeRanges(f, &Metadata{}, buildLifecycle()))
	f.Add(encodeRanges(f, &Metadata{}, ranges[0]))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var events []event.Event
		block, err := OpenBlock(encoded)
		for chunk := make([]event.Event, 3); err == nil && block.CountRemaining() > 0; {
			var count int
			count, err = block.DecodeEvents(chunk)
			events = append(events, chunk[:count]...)
		}
		if whole, wholeErr := Decode(encoded); wholeErr == nil && len(whole.Events) == 1 && (err != nil || !reflect.DeepEqual(events, whole.Events[0])) {
			t.Fatalf("the block has %d events and the error %v, expected the %d of Decode", len(events), err, len(whole.Events[0]))
		}
	})
}
