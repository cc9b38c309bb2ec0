package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"reprise/internal/capture/segment"
	"reprise/internal/model/event"
	"reprise/internal/storage/object"
	"reprise/internal/storage/quorum"
)

// maxUnsavedSize bounds the bytes of one stream that wait for confirmations.
const maxUnsavedSize = 4 << 20

// scriptCopier writes the stream of one script.
type scriptCopier struct {
	client          *quorum.Client
	log             event.Log
	script          event.Script
	segmentLength   int
	hasClockSamples bool
	isChained       bool

	writer *quorum.StreamWriter
	end    quorum.Position
	blobs  []quorum.Blob
	chain  segment.ChainEncoder
}

func (c *scriptCopier) copyScript(ctx context.Context, processIndexes []int) (end quorum.Position, err error) {
	if c.writer, err = c.client.OpenStream(c.script.Run, fmt.Sprintf("%x", c.script.ID[:]), quorum.Position{}); err != nil {
		return end, err
	}
	defer c.writer.Close()
	registration := segment.Metadata{Scripts: []event.Script{c.script}}
	if c.hasClockSamples {
		registration.ClockSamples = c.log.ListClockSamples(c.script.BootID)
	}
	if err := c.appendSegment(ctx, &registration); err != nil {
		return end, err
	}
	for _, processIndex := range processIndexes {
		if err := c.copyProcess(ctx, processIndex); err != nil {
			return end, err
		}
	}
	return c.end, errors.Join(c.client.SaveBlobs(ctx, c.script.Run, fmt.Sprintf("%x", c.script.ID[:]), c.blobs), c.writer.WaitUntilSaved(ctx, c.end.Length))
}

func (c *scriptCopier) copyProcess(ctx context.Context, processIndex int) error {
	reader, err := c.log.OpenEvents(ctx, processIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	process := &c.log.ListProcesses()[processIndex]
	var encoder segment.RangeEncoder
	encoder.Reset(process.Key, 0)
	for {
		events, err := reader.ReadBatch()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		for index := range events {
			encoder.Append(&events[index])
			summary := encoder.GetSummary()
			if summary.EventCount < c.segmentLength && summary.NextIndex < process.EventCount {
				continue
			}
			c.addBlobs(ctx, summary.Blobs)
			if err := c.appendSegment(ctx, &segment.Metadata{}, &encoder); err != nil {
				return err
			}
			encoder.Reset(process.Key, summary.NextAccessCount)
		}
	}
}

func (c *scriptCopier) addBlobs(ctx context.Context, hashes []event.Hash) {
	for _, hash := range hashes {
		c.blobs = append(c.blobs, quorum.Blob{Hash: quorum.Hash(hash), Open: func() (io.ReadCloser, error) {
			content, err := c.log.ReadBlob(ctx, hash)
			return io.NopCloser(bytes.NewReader(content)), err
		}})
	}
}

func (c *scriptCopier) appendSegment(ctx context.Context, metadata *segment.Metadata, ranges ...*segment.RangeEncoder) error {
	metadata.Time = time.Now().UnixNano()
	encoded, err := segment.Encode(metadata, ranges)
	if err != nil {
		return err
	}
	var header, body []byte
	if c.isChained {
		header, body = c.chain.Encode(encoded)
	}
	if header == nil {
		header, body = segment.Split(encoded, object.MaxMetadataSize)
	}
	if c.end, err = c.writer.Append(quorum.Segment{Metadata: header, Data: body}); err != nil || c.writer.GetUnsavedBytes() < maxUnsavedSize {
		return err
	}
	return c.writer.WaitUntilSaved(ctx, c.end.Length)
}
