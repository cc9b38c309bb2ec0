package quorum

import (
	"context"
	"errors"
	"slices"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// SaveWitnesses makes the loss of any one group that has some of streams, which belong to one run, detectable. For each such
// group it saves an empty record named storerpc.WitnessPrefix and a stream's name in another group, unless hasWitness holds
// for one of its streams.
func (c *Client) SaveWitnesses(ctx context.Context, streams []Object, hasWitness func(streamName string) bool) error {
	isWitnessed := map[*group]bool{}
	for _, stream := range streams {
		isWitnessed[stream.group] = isWitnessed[stream.group] || hasWitness(stream.Name)
	}
	for _, stream := range streams {
		canSave := func(other *group) bool { return !other.isDown() && !other.isFull() }
		if isWitnessed[stream.group] || !slices.ContainsFunc(c.listOtherGroups(stream.group.name), canSave) {
			continue
		}
		if err := c.SaveWitness(ctx, Witness{stream.Run, stream.Name, stream.group.name}); err != nil {
			return err
		}
		isWitnessed[stream.group] = true
	}
	return nil
}

// Witness names a stream of which a segment is saved, and its group.
type Witness struct{ Run, Stream, Group string }

// GetWitness returns the witness of the writer's stream.
func (w *StreamWriter) GetWitness() Witness {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return Witness{w.window.key.Run, w.window.key.Name, w.group.name}
}

// Encode returns the argument of DecodeWitness.
func (w Witness) Encode() []byte {
	var encoder object.Encoder
	for _, field := range []string{w.Run, w.Stream, w.Group} {
		encoder.PutString(field)
	}
	return encoder.Buffer
}

// DecodeWitness is the inverse of Witness.Encode.
func DecodeWitness(encoded []byte) (_ Witness, isValid bool) {
	decoder := object.Decoder{Buffer: encoded}
	witness := Witness{decoder.GetString(), decoder.GetString(), decoder.GetString()}
	return witness, decoder.Err == nil && witness.Run != "" && witness.Stream != ""
}

// SaveWitness is SaveWitnesses for one stream, whose group may have been removed. It fails at once while all other groups are down.
func (c *Client) SaveWitness(ctx context.Context, witness Witness) error {
	others := c.listOtherGroups(witness.Group)
	if len(others) == 0 {
		return nil
	} else if c.AreOtherGroupsDown(witness.Group) {
		return ErrGroupUnavailable
	}
	key := object.Key{Run: witness.Run, Kind: object.KindRecord, Name: storerpc.WitnessPrefix + witness.Stream}
	if err := c.putEntry(ctx, selectGroupAmong(selectHealthiest(others), key), key, nil); !errors.Is(err, ErrRemoved) {
		return err
	}
	return nil
}

func (c *Client) listOtherGroups(groupName string) []*group {
	return slices.DeleteFunc(slices.Clone(*c.groupSet.writable.Load()), func(other *group) bool {
		return other.name == groupName || other.isDraining.Load()
	})
}

// AreOtherGroupsDown reports whether groups with another name than groupName accept data, and all of those are down.
func (c *Client) AreOtherGroupsDown(groupName string) bool {
	others := c.listOtherGroups(groupName)
	return len(others) > 0 && !slices.ContainsFunc(others, func(other *group) bool { return !other.isDown() })
}
