package storerpc

import (
	"reflect"
	"testing"
)

func encodeAppends(appends []Append) (payload []byte) {
	for _, next := range appends {
		payload = append(EncodeAppendHeader(payload, next.Key, next.From, len(next.Entries)), next.Entries...)
	}
	return payload
}

func FuzzDecodeAppends(f *testing.F) {
	f.Add(encodeAppends([]Append{{Key: exampleInfo.Key, From: exampleInfo.Position, Entries: []byte("entries")}, {}}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		if expected, err := DecodeAppends(payload); err == nil {
			if actual, err := DecodeAppends(encodeAppends(expected)); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
			}
		}
	})
}

func FuzzDecodeOutcomes(f *testing.F) {
	f.Add(EncodeOutcomes([]Outcome{{Size: 1}, {Code: CodeBehind, Message: "message", Size: 2}}), uint8(2))
	f.Fuzz(func(t *testing.T, payload []byte, count uint8) {
		if expected, err := DecodeOutcomes(payload, int(count)); err == nil {
			if actual, err := DecodeOutcomes(EncodeOutcomes(expected), int(count)); err != nil || !reflect.DeepEqual(actual, expected) {
				t.Errorf("decoded %+v, %v; expected %+v", actual, err, expected)
			}
		}
	})
}
