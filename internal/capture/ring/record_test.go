package ring

import (
	"errors"
	"reflect"
	"testing"

	"reprise/internal/model/event"
)

func FuzzParseRecord(f *testing.F) {
	f.Add(AppendRecord(nil, &event.Event{Kind: event.KindEntry, Call: 1, Thread: 2, Time: 3, Access: 4, Result: -5,
		Arguments: [6]uint64{6, 0, 7}, Buffers: event.Buffers(nil).Append(event.RolePath, []byte("path")).Append(event.RoleStruct, nil)}))
	f.Fuzz(func(t *testing.T, data []byte) {
		var parsed, again event.Event
		size, err := ParseRecord(data, &parsed)
		if err != nil {
			return
		}
		if _, err := ParseRecord(AppendRecord(nil, &parsed), &again); err != nil || !reflect.DeepEqual(parsed, again) {
			t.Fatalf("%+v was parsed again as %+v with error %v", parsed, again, err)
		}
		for prefixSize := range min(size, 200) {
			if bound, err := ParseRecord(data[:prefixSize], &again); !errors.Is(err, ErrIncomplete) || bound <= prefixSize || bound > size {
				t.Fatalf("%d of %d bytes gave size %d and error %v, expected a lower bound and ErrIncomplete", prefixSize, size, bound, err)
			}
		}
	})
}
