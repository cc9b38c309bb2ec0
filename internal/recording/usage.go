package recording

import (
	"strings"

	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// ClassifyObject names what an object holds, for the metrics of a store. It is the store.Options.ClassifyObject.
func ClassifyObject(key object.Key) (category string, ownsBlobs bool) {
	listed := quorum.Object{Info: object.Info{Key: key}}
	switch isDerived := key.Kind == object.KindDerived; {
	case key.Kind == object.KindStream:
		return "segments", false
	case key.Kind == object.KindLink && strings.HasSuffix(listed.GetLabel(), manifestLabel):
		return "manifests", true
	case key.Kind == object.KindLink && strings.HasSuffix(listed.GetLabel(), packLabel):
		return "publications", true
	case key.Kind == object.KindBlob || key.Kind == object.KindLink:
		return "code", false
	case key.Kind == object.KindRecord && strings.HasPrefix(key.Name, deltaPrefix):
		return "manifests", false
	case isDerived && strings.HasPrefix(key.Name, memoryPrefix):
		return "checkpoints", false
	case isDerived && strings.HasPrefix(key.Name, checkpointPrefix):
		return "scans", false
	case isDerived && isStateWindow(listed):
		return "follower_states", false
	case isDerived && strings.Contains(key.Name, "-"+fileWindowTag):
		return "index_windows", false
	case isDerived:
		return "pack_windows", false
	default:
		return "records", false
	}
}
