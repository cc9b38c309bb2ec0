package live

import (
	"bytes"
	"slices"
	"time"

	"reprise/internal/analysis/protocol"
)

// orderRenames takes the effects by connection. A decoder does not know which value a RENAME moves, so inference
// may take it for the source of any. Here it moves the value that its connection has just written, and an overlapping
// read of another value goes between the write of that value and the RENAME.
func orderRenames(effects []*effect) (dependencies []*dependency) {
	users := map[string][]*effect{}
	for _, current := range sortByTime(effects) {
		if current.read != nil {
			users[current.read.FormatTarget()] = append(users[current.read.FormatTarget()], current)
		}
		for _, write := range current.writes {
			users[write.FormatTarget()] = append(users[write.FormatTarget()], current)
		}
	}
	for index := 1; index < len(effects); index++ {
		staging, rename := effects[index-1], effects[index]
		if staging.connection != rename.connection || len(staging.writes) != 1 || len(rename.writes) != 2 || rename.writes[0].Kind != protocol.KindDelete ||
			rename.writes[1].Value.State != protocol.StateExists || !bytes.Equal(staging.writes[0].Key, rename.writes[0].Key) {
			continue
		}
		ofKey := listNeighbors(users[rename.writes[1].FormatTarget()], rename)
		for _, reader := range ofKey {
			if reader.read == nil || !reader.overlapsEffect(rename) || bytes.Equal(reader.read.Value.Bytes, staging.writes[0].Value.Bytes) {
				continue
			}
			reader.unseenWrites = append(reader.unseenWrites, rename)
			dependencies = append(dependencies, &dependency{from: reader, to: rename, strength: strengthPreference})
			if source := findLatestSource(reader, ofKey, rename.getReplyTime()); source != nil {
				dependencies = append(dependencies, &dependency{from: source, to: reader, strength: strengthPreference})
			}
		}
	}
	return dependencies
}

// findLatestSource returns the last of the effects sent before limit that wrote what reader read, or nil.
func findLatestSource(reader *effect, effects []*effect, limit time.Time) (source *effect) {
	for _, writer := range effects {
		if writer.SendTime.Before(limit) && writer.SendTime.Before(reader.getReplyTime()) && (source == nil || !writer.SendTime.Before(source.SendTime)) &&
			slices.ContainsFunc(writer.writes, func(write protocol.Operation) bool {
				return bytes.Equal(write.Key, reader.read.Key) && bytes.Equal(write.Value.Bytes, reader.read.Value.Bytes)
			}) {
			source = writer
		}
	}
	return source
}
