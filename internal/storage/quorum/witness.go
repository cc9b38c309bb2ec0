package quorum

import (
	"context"
	"fmt"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

func isWitness(listed Object) bool { return storerpc.IsWitness(listed.Key) }

// selectWitnessGroup returns the key of the witness of a stream in streamGroup, and another group with room for it, or nil.
func (c *Client) selectWitnessGroup(stream object.Key, streamGroup *group) (object.Key, *group) {
	isUnsuitable := func(other *group) bool { return other == streamGroup || other.isFull() }
	key := object.Key{Run: stream.Run, Kind: object.KindRecord, Name: storerpc.WitnessPrefix + stream.Name}
	return key, selectGroupAmong(slices.DeleteFunc(slices.Clone(c.listGroupsWithRoom()), isUnsuitable), key)
}

// SaveWitnesses makes the loss of any one group that has some of streams, which belong to one run, detectable. For each such
// group it saves the witness of a stream in another group, unless hasWitness holds for one of its streams.
func (c *Client) SaveWitnesses(ctx context.Context, streams []Object, hasWitness func(streamName string) bool) error {
	isWitnessed := map[*group]bool{}
	for _, stream := range streams {
		isWitnessed[stream.group] = isWitnessed[stream.group] || hasWitness(stream.Name)
	}
	for _, stream := range streams {
		key, other := c.selectWitnessGroup(stream.Key, stream.group)
		if isWitnessed[stream.group] || other == nil {
			continue
		}
		if err := c.putEntry(ctx, other, key, nil); err != nil {
			return err
		}
		isWitnessed[stream.group] = true
	}
	return nil
}

// SaveWitness saves the witness of the stream in another group. The stream must have a saved segment, or it would count as lost.
func (w *StreamWriter) SaveWitness(ctx context.Context) error {
	w.mutex.Lock()
	key, other := w.client.selectWitnessGroup(w.window.key, w.group)
	w.mutex.Unlock()
	if other == nil {
		return fmt.Errorf("save %s: %w in any other group", key, ErrNoQuorum)
	}
	return w.client.writeToQuorum(ctx, other, key, w.client.newEntryWriter(nil, object.Key{}))
}
