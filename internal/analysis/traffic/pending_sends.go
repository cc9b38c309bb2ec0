package traffic

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
)

// A thread can receive a reply before the thread that sent the request runs again and records its Exit. Decoders
// need the request first, so what a socket transfers during a send is deferred to the Exit of that send.

// maxDeferredChunkCount bounds the memory for a send that blocks.
const maxDeferredChunkCount = 256

// pendingSend is a send on a stream socket that has no Exit yet.
type pendingSend struct {
	description *descriptor.Description
	access      uint64
	deferred    []chunk
}

func (d *Decoder) findPendingSend(description *descriptor.Description) int {
	if description == nil {
		return -1
	}
	return slices.IndexFunc(d.pendingSends, func(send pendingSend) bool { return send.description.ID == description.ID })
}

// addPendingSend takes the access of each Entry.
func (d *Decoder) addPendingSend(made *access.Access) {
	if made != nil && made.Description.IsSocket() && made.IsSend() && !made.Description.IsDatagram() && d.findPendingSend(made.Description) < 0 {
		d.pendingSends = append(d.pendingSends, pendingSend{description: made.Description, access: made.GetNumber()})
	}
}

// deferChunk reports whether it has kept added for later. An SSHReader defers chunks by itself.
func (d *Decoder) deferChunk(description *descriptor.Description, added chunk) bool {
	index := d.findPendingSend(description)
	if index < 0 {
		return false
	}
	send := &d.pendingSends[index]
	if send.access == added.tag.Access || added.isSent && send.deferred == nil {
		return false
	}
	if owner := d.sockets[description.ID]; owner != nil && owner.connections[description.Remote] != nil && owner.connections[description.Remote].ssh != nil {
		return false
	}
	added.content = bytes.Clone(added.content)
	send.description, send.deferred = description, append(send.deferred, added)
	return true
}

// finishPendingSend takes each access after its chunks.
func (d *Decoder) finishPendingSend(ctx context.Context, made *access.Access) {
	if index := d.findPendingSend(made.Description); index >= 0 {
		if send := &d.pendingSends[index]; send.access == made.GetNumber() || len(send.deferred) >= maxDeferredChunkCount {
			d.flushDeferredChunks(ctx, made.Description)
		}
	}
}

// flushDeferredChunks ends the pendingSend of description, which may be nil. It stores a failure in deferredError.
func (d *Decoder) flushDeferredChunks(ctx context.Context, description *descriptor.Description) {
	index := d.findPendingSend(description)
	if index < 0 {
		return
	}
	send := d.pendingSends[index]
	d.pendingSends = slices.Delete(d.pendingSends, index, index+1)
	for _, added := range send.deferred {
		d.deferredError = cmp.Or(d.deferredError, d.addSocketChunk(ctx, send.description, nil, added, nil))
	}
}
