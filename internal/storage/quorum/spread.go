package quorum

import (
	"crypto/rand"
	"fmt"
	"slices"
	"strings"

	"reprise/internal/storage/object"
)

// spreadSuffix ends the name of a derived object whose group depends on that name.
const spreadSuffix = "-spread"

func isSpread(key object.Key) bool {
	return key.Kind == object.KindDerived && strings.HasSuffix(key.Name, spreadSuffix)
}

// NewSpreadName returns prefix and a random text, as the name of a derived object of run. Such objects are divided
// evenly among the groups that have streams of run, so that reading them needs no group that the run does not.
func (c *Client) NewSpreadName(run *Run, prefix string) string {
	holders := slices.DeleteFunc(slices.Clone(*c.groupSet.writable.Load()), func(candidate *group) bool {
		return !slices.ContainsFunc(run.Streams, func(stream Object) bool { return stream.group == candidate })
	})
	for len(holders) > 1 {
		key := object.Key{Run: run.Name, Kind: object.KindDerived, Name: prefix + rand.Text() + spreadSuffix}
		if slices.Contains(holders, c.selectGroup(key)) {
			return key.Name
		}
	}
	return prefix + rand.Text()
}

// NameBesideStream returns name with a suffix that puts a derived object of run in the group of the named stream.
func (c *Client) NameBesideStream(run *Run, streamName, name string) string {
	index := slices.IndexFunc(run.Streams, func(stream Object) bool { return stream.Name == streamName })
	if index < 0 || !slices.Contains(*c.groupSet.writable.Load(), run.Streams[index].group) {
		return name
	}
	key := object.Key{Run: run.Name, Kind: object.KindDerived, Name: name}
	for number := 0; c.selectGroup(key) != run.Streams[index].group; number++ {
		key.Name = fmt.Sprint(name, "-", number, spreadSuffix)
	}
	return key.Name
}
