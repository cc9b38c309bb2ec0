package quorum

import (
	"context"
	"errors"
	"maps"
	"slices"
	"strings"

	"reprise/internal/storage/object"
	"reprise/internal/storage/storerpc"
)

// Coverage is the streams of a run that its pins, or other reasons to keep it, apply to: those that it had at the time.
// Later starts of a reused name can then expire. The zero value covers nothing.
type Coverage struct {
	isTotal bool
	names   map[string]bool
}

// EncodeCoverage returns the data that covers the streams of r. It is empty, which covers all, if they are too many.
func (r *Run) EncodeCoverage() []byte {
	var encoder object.Encoder
	for _, stream := range r.Streams {
		encoder.PutString(stream.Name)
	}
	if len(encoder.Buffer) > object.MaxDataSize {
		return nil
	}
	return encoder.Buffer
}

// AddEncoded adds a result of EncodeCoverage. Malformed data covers all streams, and so does the empty data of version 0.1.0.
func (c *Coverage) AddEncoded(data []byte) {
	decoder := object.Decoder{Buffer: data}
	for len(decoder.Buffer) > 0 {
		c.AddStream(decoder.GetString())
	}
	c.isTotal = c.isTotal || len(data) == 0 || decoder.Err != nil
}

// AddStream adds one stream.
func (c *Coverage) AddStream(name string) {
	if c.names == nil {
		c.names = map[string]bool{}
	}
	c.names[name] = true
}

// Includes reports whether the named stream is covered.
func (c *Coverage) Includes(name string) bool { return c.isTotal || c.names[name] }

// ListStreams returns the sorted names of the streams that have been added.
func (c *Coverage) ListStreams() []string { return slices.Sorted(maps.Keys(c.names)) }

// IsTotal reports whether all streams are covered, also future ones.
func (c *Coverage) IsTotal() bool { return c.isTotal }

// IsEmpty reports whether nothing has been added.
func (c *Coverage) IsEmpty() bool { return !c.isTotal && len(c.names) == 0 }

// GetPinCoverage returns what the pins of the snapshot run cover.
func (c *Client) GetPinCoverage(ctx context.Context, run *Run) (coverage Coverage, err error) {
	err = c.AddCoverage(ctx, run.selectObjects(object.KindPin), &coverage)
	return coverage, err
}

// AddCoverage adds the data of holders, which are pins or records, to coverage.
func (c *Client) AddCoverage(ctx context.Context, holders []Object, coverage *Coverage) error {
	for _, holder := range holders {
		if holder.Kind == object.KindRecord { // a canceled expiry may have copied it
			holder.Generation = 0
		}
		data, err := c.readData(ctx, holder.Key)
		if err != nil {
			return err
		}
		coverage.AddEncoded(data)
	}
	return nil
}

// CopyCoverage saves the pin or mark with the given key in each other group, unless that refuses it as full.
// The loss of the key's own group then releases no stream that has survived it, or that returns with an earlier backup.
func (c *Client) CopyCoverage(ctx context.Context, run *Run, key object.Key) error {
	var holders []*group
	if key.Kind == object.KindPin { // PutRecord avoids the key's own group if that is full
		holders = append(holders, c.selectGroup(key))
	}
	return c.copyToOtherGroups(ctx, run, key, run.EncodeCoverage(), holders)
}

// CopyRecords is CopyCoverage for the records of the run name whose names start with prefix.
func (c *Client) CopyRecords(ctx context.Context, name, prefix string) error {
	if len(c.getGroups()) == 1 {
		return nil
	}
	run, err := c.getVerifiedRun(ctx, name, prefix)
	for index := 0; err == nil && index < len(run.Records); index++ {
		if record := run.Records[index]; strings.HasPrefix(record.Name, prefix) {
			saved := slices.DeleteFunc(run.selectObjects(object.KindRecord), func(listed Object) bool { return listed.Name != record.Name || !listed.isSaved })
			err = c.copyToOtherGroups(ctx, run, object.Key{Run: name, Kind: record.Kind, Name: record.Name}, record.Data, listGroupsOf(saved))
		}
	}
	return err
}

func (c *Client) copyToOtherGroups(ctx context.Context, run *Run, key object.Key, data []byte, holders []*group) error {
	inUse := slices.Concat(*c.groupSet.writable.Load(), listGroupsOf(run.Streams))
	for _, group := range c.getGroups() {
		if slices.Contains(holders, group) || !slices.Contains(inUse, group) {
			continue
		}
		if err := c.putEntry(ctx, group, key, data); err != nil && !errors.Is(err, storerpc.CodeFull) {
			return err
		}
	}
	return nil
}

// permitsExpiry reports whether pins with this coverage let selected go from run: it has to be streams that came later, and leave a covered one.
func (c *Coverage) permitsExpiry(run *Run, selected []Object) bool {
	streams := (&Run{objects: selected}).selectObjects(object.KindStream)
	isCovered := func(stream Object) bool { return c.Includes(stream.Name) }
	return c.IsEmpty() || len(streams) > 0 && !slices.ContainsFunc(streams, isCovered) && slices.ContainsFunc(run.Streams, isCovered)
}
