package traffic

import (
	"cmp"
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"reflect"
	"slices"
	"sync"

	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/base/snapshot"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
)

// ResumePoint is the saved state of the reader and the Decoder of a process between two events.
type ResumePoint struct {
	// Decoder is nil if its state cannot be saved, as while the process has an HTTP/2 connection or a compressed SSH
	// connection.
	Position, Decoder []byte
}

// NewCodec returns a codec for graphs that contain a Decoder or a Channel.
// mapProcess, which may be nil, translates the saved process indexes to those of r.
func (r *Resolver) NewCodec(mapProcess func(int) int) *snapshot.Codec {
	codec := decode.GetCodec()
	codec.MapProcess = mapProcess
	codec.Intern = func(pointer any) any {
		if channel, isChannel := pointer.(*Channel); isChannel {
			return r.internChannel(channel.identity, *channel)
		}
		return pointer
	}
	return &codec
}

// HashResumeSchema returns a number that is equal in the programs that can use each other's resume points.
func HashResumeSchema() uint64 { return hashResumeSchema() }

var hashResumeSchema = sync.OnceValue(func() uint64 {
	return new(decode.GetCodec()).HashSchema(reflect.TypeFor[access.Position](), reflect.TypeFor[Decoder]())
})

// SaveResumePoint takes the reader of the process, which has paused. Position is nil if nothing can be saved.
func (d *Decoder) SaveResumePoint(reader *access.Reader) (point ResumePoint) {
	isDecrypting := false
	for _, connection := range d.listConnections() {
		if connection.decoder.Compact(); connection.ssh != nil {
			connection.ssh.compactChannels()
		}
		isDecrypting = isDecrypting || connection.tls != nil && connection.tls.decryption != nil &&
			connection.tls.decryption.GetError() == nil
	}
	if !isDecrypting {
		d.sessions.decryptor.keys.DropOldKeys()
	}
	d.sshReader.Compact()
	d.request.Request, d.request.Connection = nil, nil
	codec := d.resolver.NewCodec(nil)
	point.Position, _ = codec.Encode(reader.GetPosition()) // a reader then starts at an earlier point
	if point.Position != nil {
		point.Decoder, _ = codec.Encode(d)
	}
	return point
}

// RestoreState gives a new Decoder the state of ResumePoint.Decoder.
func (d *Decoder) RestoreState(ctx context.Context, codec *snapshot.Codec, content []byte) error {
	if err := codec.Decode(content, d); err != nil {
		return err
	}
	d.request.ID.Process = d.processIndex
	err := d.loadFamily(ctx)
	d.sshReader.Attach()
	for _, connection := range d.listConnections() {
		connection.decoder.Attach(decode.Options{FindScript: d.findScript}, d.newRequestHandler(connection))
		if connection.ssh != nil {
			for _, channel := range sortConnections(slices.Collect(maps.Values(connection.ssh.channels))) {
				channel.decoder.Attach(decode.Options{FindScript: d.findScript}, d.newRequestHandler(channel))
			}
		}
		if connection.tls != nil && connection.tls.decryption != nil {
			connection.tls.decryption.Attach(d.newPlaintextHandler(connection))
		}
	}
	return err
}

// RequestReader decodes the requests of one process to all its peers and files.
type RequestReader struct {
	*Decoder
	reader *access.Reader
	isDone bool
}

// OpenRequests returns a reader at point, or at the start of the process if that is nil. The caller closes it.
func (r *Resolver) OpenRequests(
	ctx context.Context, processIndex int, point *ResumePoint, codec *snapshot.Codec, handler Handler,
) (*RequestReader, error) {
	decoder := NewDecoder(processIndex, r.source.ListProcesses()[processIndex].Script, r, handler)
	var position *access.Position
	if point != nil {
		position = &access.Position{}
		if err := cmp.Or(codec.Decode(point.Position, position), decoder.RestoreState(ctx, codec, point.Decoder)); err != nil {
			return nil, err
		}
	}
	reader, err := r.source.OpenAt(ctx, processIndex, position)
	if err != nil {
		return nil, err
	}
	reader.GetTable().OnRelease = func(description *descriptor.Description) { decoder.Release(description, reader.GetLastEntry()) }
	return &RequestReader{Decoder: decoder, reader: reader}, nil
}

// ReadUntil decodes events until the request with lastNumber has been emitted, or the process has ended.
func (r *RequestReader) ReadUntil(ctx context.Context, lastNumber uint32) error {
	for table := r.reader.GetTable(); !r.isDone && r.GetRequestCount() < lastNumber; {
		current, made, err := r.reader.ReadEvent()
		if errors.Is(err, io.EOF) {
			r.isDone = true
			return r.Decoder.Close(ctx, r.reader.ListPending(), table)
		}
		if err == nil {
			err = r.AddEvent(ctx, current, made, table)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Close releases the events.
func (r *RequestReader) Close() error { return r.reader.Close() }

// ReadRequests decodes all requests of one process. Their IDs are the same in every reading of a
// recording with the same Findings. Different processes may be read concurrently.
func (r *Resolver) ReadRequests(ctx context.Context, processIndex int, handler Handler) error {
	reader, err := r.OpenRequests(ctx, processIndex, nil, nil, handler)
	if err != nil {
		return err
	}
	defer reader.Close()
	return reader.ReadUntil(ctx, math.MaxUint32)
}

// SetHandler replaces the handler.
func (d *Decoder) SetHandler(handler Handler) { d.handler = handler }
