package debugger

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/klauspost/compress/snappy"
	"golang.org/x/sync/errgroup"

	"reprise/internal/display"
	"reprise/internal/protocol"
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
			w.chunks[number] = &laneChunk{FirstAccess: mark.Access, Start: mark.Start}
		}
		if w.open = w.chunks[number]; w.open.Accesses != nil {
			w.encoded, _ = snappy.Decode(w.encoded[:cap(w.encoded)], w.open.Accesses) // closeChunk encoded it
		}
	}
	chunk := w.open
	if mark.Access < chunk.FirstAccess {
		chunk.FirstAccess, chunk.Start = mark.Access, mark.Start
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
func (a *Analyzer) buildLane(ctx context.Context, processIndex int) (*lane, error) {
	accesses, requests := &chunkWriter{chunks: map[uint64]*laneChunk{}}, &chunkWriter{chunks: map[uint64]*laneChunk{}}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer accesses.closeChunk()
		return a.writeAccessMarks(ctx, processIndex, accesses)
	})
	group.Go(func() error {
		defer requests.closeChunk()
		return a.visitRequests(ctx, processIndex, func(decoded *decodedRequest) { requests.addMark(new(a.newRequestMark(decoded))) })
	})
	if err := group.Wait(); err != nil {
		return nil, err
	}
	built, end := &lane{}, int64(0)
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
func (a *Analyzer) writeAccessMarks(ctx context.Context, processIndex int, writer *chunkWriter) error {
	var last Mark
	writeLast := func() {
		if last.Access != 0 {
			writer.addMark(&last)
		}
	}
	defer writeLast()
	return a.visitRecords(ctx, processIndex, func(record *Record) (_ bool, err error) {
		switch {
		case record.Access == nil && record.getErrno() != 0:
			last.Kind, last.Label = MarkError, a.Formatter.FormatText(record.getTarget())+": "+record.getErrorName()
		case record.Access != nil && !record.isCodeLoading():
			writeLast()
			last, err = a.newMark(ctx, record)
		}
		return true, err
	})
}

func (a *Analyzer) newMark(ctx context.Context, record *Record) (Mark, error) {
	recorded := record.Access
	mark := Mark{Access: record.AccessNumber, Start: recorded.GetEntryTime().UnixNano(), Thread: recorded.Entry.Thread, Kind: MarkOther, Call: recorded.Entry.Call}
	if mark.End = mark.Start; recorded.Exit != nil {
		mark.End += recorded.Exit.Time - recorded.Entry.Time
	}
	switch {
	case record.IsError():
		mark.Kind, mark.Label = MarkError, mark.Call.String()+": "+record.getErrorName()
	case record.getStreamName() != "":
		payload, err := recorded.ReadPayload(ctx)
		mark.Kind, mark.Label = MarkOutput, display.Truncate(a.FormatOutputLine(&OutputLine{Payload: payload[:min(len(payload), maxValueSize)]}), maxLabelLength)
		return mark, err
	case recorded.IsSend():
		mark.Kind = MarkSend
	}
	return mark, nil
}

func (a *Analyzer) newRequestMark(decoded *decodedRequest) Mark {
	mark := Mark{Access: decoded.GetAccess(), Kind: MarkRequest, Label: a.summarizeRequest(decoded), ChannelID: decoded.Connection.Channel.ID, Outcome: decoded.Outcome}
	if slices.ContainsFunc(decoded.operations, func(operation protocol.Operation) bool { return operation.Kind.IsMutation() }) {
		mark.Kind = MarkWrite
	} else if len(decoded.operations) > 0 {
		mark.Kind = MarkRead
	}
	if decoded.Reply.IsPresent() {
		mark.ReplyTime = decoded.clock.GetWallTime(decoded.Reply.Last.Time).UnixNano()
	}
	return mark
}
