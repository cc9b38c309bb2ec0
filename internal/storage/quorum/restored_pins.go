package quorum

// A group that was not restored keeps the tombstone of streams that the backups of other groups have brought back. If those streams are then
// lost, their pin would look like one that has raced with their removal. The name of a pin or mark therefore says that it has followed a tombstone.

import (
	"context"
	"maps"
	"slices"
	"strings"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// restoredTag precedes the random part of such a name. It has no "-", which ends the tag of a pin's command.
const restoredTag = "restored."

// GetRestoredTag returns restoredTag if a stream of run has a tombstone, and otherwise "".
// A pin of the snapshot run must be confirmed, so that no expiry is under way.
func (c *Client) GetRestoredTag(ctx context.Context, run *Run) (string, error) {
	if len(c.getGroups()) == 1 {
		return "", nil
	}
	var originals []object.Info
	for _, stream := range run.Streams {
		originals = append(originals, object.Info{Key: object.Key{Run: run.Name, Kind: object.KindStream, Name: stream.Name}})
	}
	removed, err := c.SelectRemoved(ctx, originals)
	if len(removed) == 0 {
		return "", err
	}
	return restoredTag, nil
}

// saveRestoredPin follows the confirmation of a pin of the snapshot run. It saves a second one with the result of GetRestoredTag, unless that is "".
func (c *Client) saveRestoredPin(ctx context.Context, run *Run, namePrefix string) error {
	tag, err := c.GetRestoredTag(ctx, run)
	if tag == "" {
		return err
	}
	return c.savePin(ctx, run, namePrefix+tag)
}

// GetRestoredCoverage returns the streams that the pins and marks with restoredTag keep. It omits
// those that have a tombstone themselves: a backup has brought them back after an unpin or a removal.
func (c *Client) GetRestoredCoverage(ctx context.Context, run *Run) (coverage Coverage, err error) {
	holders := map[object.Key]Object{} // each group has a copy
	var candidates []object.Info
	for _, listed := range run.objects {
		if _, isSeen := holders[listed.Key]; !isSeen && storerpc.IsPinOrMark(listed.Key) && strings.Contains(listed.Name, restoredTag) {
			holders[listed.Key], candidates = listed, append(candidates, listed.Info)
		}
	}
	removed, err := c.SelectRemoved(ctx, candidates)
	if err != nil {
		return coverage, err
	}
	for _, info := range removed {
		delete(holders, info.Key)
	}
	err = c.AddCoverage(ctx, slices.Collect(maps.Values(holders)), &coverage)
	return coverage, err
}
