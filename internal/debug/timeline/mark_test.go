package timeline

import (
	"slices"
	"testing"
)

func FuzzDecodeMarks(f *testing.F) {
	f.Add(appendMark(nil, &Mark{Access: 7, Start: 1e18, End: 1e18 + 5, Kind: MarkWrite, Call: 1, Label: "SET k v -> OK", ChannelID: 1 << 63, ReplyTime: 2e18, Outcome: 1}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		marks, _ := decodeMarks(encoded)
		var reencoded []byte
		for index := range marks {
			reencoded = appendMark(reencoded, &marks[index])
		}
		if decoded, err := decodeMarks(reencoded); err != nil || !slices.Equal(decoded, marks) {
			t.Errorf("%+v became %+v, error %v", marks, decoded, err)
		}
	})
}
