package recording

import (
	"bytes"
	"cmp"
	"encoding/json"
	"testing"

	"reprise/internal/model/event/eventtest"
	"reprise/internal/recording/recordingtest"
)

func FuzzApplyDelta(f *testing.F) {
	log := eventtest.NewLog()
	parent := log.AddScript("parent", "10.0.0.1")
	child := parent.ForkChild().ExitProcess(0)
	streams := []*recordingtest.StreamBuilder{
		recordingtest.NewStream("a", recordingtest.NewScript(log, "job", 1, 0)), recordingtest.NewStream("b", parent.ExitProcess(0), child),
		recordingtest.NewStream("c", recordingtest.NewScript(log, "job", 1, 1)),
	}
	target, base := (&memorySource{streams: streams[1:]}).sealSource(f), (&memorySource{streams: streams}).sealSource(f)
	seed, err := json.Marshal(computeDelta(target, base))
	requireNoError(f, err)
	f.Add(seed)
	f.Add([]byte(`{"lists": [[{"start": 2, "count": 9}], [], [], [{"value": {"Processes": [{"spans": [{"stream": 1}]}]}}]]}`))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var delta manifestDelta
		var rebuilt *sealedManifest
		lists, err := base.convertToLists(), json.Unmarshal(encoded, &delta)
		if err = cmp.Or(err, lists.applyDelta(&delta)); err == nil {
			rebuilt, err = lists.convertToManifest("test", manifestVersion)
		}
		if bytes.Equal(encoded, seed) && (err != nil || rebuilt.id != target.id) {
			t.Fatalf("the delta gave %+v, %v; expected %s", rebuilt, err, target.encoded)
		}
	})
}
