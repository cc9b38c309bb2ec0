package quorum

import (
	"context"
	"slices"

	"reprise/internal/storage/object"
)

// SaveWitnesses makes the loss of any one group that has some of streams, which belong to one run, detectable. For each such
// group it saves an empty record named prefix and a stream's name in another group, unless hasWitness holds for one of its streams.
func (c *Client) SaveWitnesses(ctx context.Context, streams []Object, prefix string, hasWitness func(streamName string) bool) error {
	isWitnessed := map[*group]bool{}
	for _, stream := range streams {
		isWitnessed[stream.group] = isWitnessed[stream.group] || hasWitness(stream.Name)
	}
	for _, stream := range streams {
		isUnsuitable := func(other *group) bool { return other == stream.group || other.isFull() }
		others := slices.DeleteFunc(slices.Clone(c.listGroupsWithRoom()), isUnsuitable)
		if isWitnessed[stream.group] || len(others) == 0 {
			continue
		}
		key := object.Key{Run: stream.Run, Kind: object.KindRecord, Name: prefix + stream.Name}
		if err := c.putEntry(ctx, selectGroupAmong(others, key), key, nil); err != nil {
			return err
		}
		isWitnessed[stream.group] = true
	}
	return nil
}
