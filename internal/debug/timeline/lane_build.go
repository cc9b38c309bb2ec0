package timeline

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/klauspost/compress/snappy"
	"golang.org/x/sync/errgroup"

	"reprise/internal/analysis/protocol"
	"reprise/internal/debug/inspect"
	"reprise/internal/model/display"
)

// chunkWriter sorts marks into chunks by access. They arrive almost in order, so it keeps one
// chunk uncompressed, and reopens an earlier one for a late mark.
type chunkWriter struct {
	// chunks is indexed by the access number divided by accessesPerChunk. Their marks are in Accesses.
	chunks          map[uint64]*laneChunk
	open            *laneChunk
	encoded, buffer []byte
}

func (w *chunkWriter) addMark(mark *Mark) {
	if number := mark.Access / accessesPerChunk; w.open == nil || w.open.FirstAccess/accessesPerChunk != number {
		if w.closeChunk(); w.chunks[number] == nil {
			w.chunks[number] = &laneChunk{FirstAccess: mark.Access, Start: mark.Start, Monotonic: mark.Monotonic}
		}
		if w.open = w.chunks[number]; w.open.Accesses != nil {
			w.encoded, _ = snappy.Decode(w.encoded[:cap(w.encoded)], w.open.Accesses) // closeChunk encoded it
		}
	}
	chunk := w.open
	if mark.Access < chunk.FirstAccess {
		chunk.FirstAccess, chunk.Start, chunk.Monotonic = mark.Access, mark.Start, mark.Monotonic
	}
	if mark.Kind == MarkError && chunk.ErrorTime == 0 {
		chunk.ErrorTime = mark.End
	}
	chunk.LastAccess, chunk.End = max(chunk.LastAccess, mark.Access), max(chunk.End, mark.End, mark.ReplyTime)
	chunk.MarkCount++
	w.encoded = appendMark(w.encoded, mark)
}

func (w *chunkWriter) closeChunk() {
	if w.open != nil {
		w.buffer = snappy.Encode(w.buffer[:cap(w.buffer)], w.encoded)
		w.open.Accesses, w.open, w.encoded = bytes.Clone(w.buffer), nil, w.encoded[:0]
	}
}

// buildLane reads the accesses and the requests of a process side by side.
func (t *Timeline) buildLane(ctx context.Context, processIndex int) (*Lane, error) {
	accesses, requests := &chunkWriter{chunks: map[uint64]*laneChunk{}}, &chunkWriter{chunks: map[uint64]*laneChunk{}}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer accesses.closeChunk()
		return t.writeAccessMarks(ctx, processIndex, accesses)
	})
	group.Go(func() error {
		defer requests.closeChunk()
		return t.VisitRequests(ctx, processIndex, func(decoded *inspect.DecodedRequest) {
			if !decoded.File.IsCheck { // a check has the number of the next access
				requests.addMark(new(t.newRequestMark(decoded)))
			}
		})
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	built, end := &Lane{}, int64(0)
	for _, number := range slices.Sorted(maps.Keys(accesses.chunks)) {
		chunk := accesses.chunks[number]
		if ofRequests := requests.chunks[number]; ofRequests != nil {
			chunk.Requests, end = ofRequests.Accesses, max(end, ofRequests.End)
		}
		end = max(end, chunk.End)
		chunk.End = end
		built.Chunks = append(built.Chunks, *chunk)
	}
	return built, nil
}

// writeAccessMarks holds each mark back until the next, since the error of a socket belongs to the access before it.
func (t *Timeline) writeAccessMarks(ctx context.Context, processIndex int, writer *chunkWriter) error {
	var last Mark
	writeLast := func() {
		if last.Access != 0 {
			writer.addMark(&last)
		}
	}
	defer writeLast()
	return t.VisitRecords(ctx, processIndex, func(record *inspect.Record) (_ bool, err error) {
		switch {
		case record.Access == nil && record.GetErrno() != 0:
			last.Kind, last.Label = MarkError, t.Formatter.FormatText(record.GetTarget())+": "+record.GetErrorName()
		case record.Access != nil && !record.IsCodeLoading():
			writeLast()
			last, err = t.newMark(ctx, record)
		}
		return true, err
	})
}

func (t *Timeline) newMark(ctx context.Context, record *inspect.Record) (Mark, error) {
	recorded := record.Access
	mark := Mark{Access: record.AccessNumber, Start: recorded.GetEntryTime().UnixNano(), Monotonic: recorded.Entry.Time,
		Thread: recorded.Entry.Thread, Kind: MarkOther, Call: recorded.Entry.Call}
	if mark.End = mark.Start; recorded.Exit != nil {
		mark.End += recorded.Exit.Time - recorded.Entry.Time
	}
	switch {
	case record.IsError():
		mark.Kind, mark.Label = MarkError, mark.Call.String()+": "+record.GetErrorName()
	case record.GetStreamName() != "":
		payload, err := recorded.ReadPayload(ctx)
		mark.Kind, mark.Label = MarkOutput, display.Truncate(t.FormatOutputLine(&inspect.OutputLine{Payload: payload[:min(len(payload), inspect.MaxValueSize)]}), maxLabelLength)
		return mark, err
	case recorded.IsSend():
		mark.Kind = MarkSend
	}
	return mark, nil
}

func (t *Timeline) newRequestMark(decoded *inspect.DecodedRequest) Mark {
	mark := Mark{Access: decoded.GetAccess(), Kind: MarkRequest, Label: t.SummarizeRequest(decoded), ChannelID: decoded.Connection.Channel.ID, Outcome: decoded.Outcome}
	if slices.ContainsFunc(decoded.Operations, func(operation protocol.Operation) bool { return operation.Kind.IsMutation() }) {
		mark.Kind = MarkWrite
	} else if len(decoded.Operations) > 0 {
		mark.Kind = MarkRead
	}
	if decoded.Reply.IsPresent() {
		mark.ReplyTime = decoded.GetReplyTime().UnixNano()
	}
	return mark
}
