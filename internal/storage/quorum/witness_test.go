package quorum

import (
	"errors"
	"slices"
	"testing"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

func TestWitnessOfANewStartCancelsNoExpiry(t *testing.T) {
	newObject := func(kind object.Kind, name string) Object {
		return Object{Info: object.Info{Key: object.Key{Run: "cron", Kind: kind, Name: name}, Position: Position{Size: 1}}}
	}
	decided := &Run{IsVerified: true, objects: []Object{newObject(object.KindStream, "old"), newObject(object.KindStream, "new")}}
	for name, expected := range map[string]error{storerpc.WitnessPrefix + "new": nil, storerpc.MarkPrefix: ErrRunChanged} {
		current := &Run{objects: append(slices.Clone(decided.objects), newObject(object.KindRecord, name))}
		if err := checkExpirable(decided, current, decided.objects[:1]); !errors.Is(err, expected) {
			t.Errorf("the record %q gives the error %v, expected %v", name, err, expected)
		}
	}
}
