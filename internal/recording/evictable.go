package recording

import (
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
	"reprise/internal/storage/storerpc"
)

// ListEvictable returns the objects of run that hold or announce a published pack or derived file, and its memory checkpoints.
// A command computes what they hold from the segments if it finds none, so the stores remove them when space runs low.
func ListEvictable(run *quorum.Run) []quorum.Object {
	published := slices.DeleteFunc(run.ListObjects(), func(listed quorum.Object) bool {
		_, isOfRecording := getRecordingID(listed)
		return (!isOfRecording || !isPublishedObject(listed)) && getCheckpointTag(listed) == ""
	})
	return append(published, ListWindows(run)...)
}

// EstimateEvictableBytes returns about the space that ListEvictable frees on a store of each group, by its name.
func EstimateEvictableBytes(run *quorum.Run) (sizes map[string]uint64) {
	for _, listed := range ListEvictable(run) {
		size := listed.Size
		if listed.Kind == object.KindRecord {
			continue
		} else if listed.Kind == object.KindLink {
			size = uint64(listed.GetContentSize()) / uint64(len(Hash{})) * chunkSize
		} else if storerpc.HasTwoCopies(listed.Key) {
			size = size * 2 / quorum.GroupSize
		}
		if sizes == nil {
			sizes = map[string]uint64{}
		}
		sizes[listed.GetGroupName()] += size
	}
	return sizes
}

// GetRecording returns the ID of the recording that is to be published.
func (p *Publication) GetRecording() Hash { return p.summary.Recording }
