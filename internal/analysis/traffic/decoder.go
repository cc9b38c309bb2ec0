// Package traffic turns the accesses of one process into requests to its peers. It feeds
// each outgoing connection, its TLS plaintext or its SSH channels to a protocol decoder, and presents
// operations on files and file locks as requests to the host's file system. A connection
// or lock that processes share across fork is first read from all of them; see family.
package traffic

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/growing"
)

// RequestID identifies a request within a recording.
type RequestID struct {
	Process int
	// Number counts the requests of the process from 1, in the order in which they were decoded.
	Number uint32
}

// Request is a decoded request. Like protocol.Request it is valid only during the call
// of the handler. The times in its Tags are the host's CLOCK_MONOTONIC.
type Request struct {
	*protocol.Request
	ID         RequestID
	Connection *Connection
	// File is zero unless the channel is a file system.
	File FileUse
	// FollowsPrompt marks a request that answers a password prompt.
	FollowsPrompt bool
}

// GetAccess returns the access by which edges name the request: the send that completed
// it, the first send of an opaque request, or the receive of a notification.
func (r *Request) GetAccess() uint64 { return getNamingTag(r.Request).Access }

// GetActor returns the thread that made that access. Threads of one process race like separate scripts.
func (r *Request) GetActor() protocol.Actor { return getNamingTag(r.Request).GetActor() }

func getNamingTag(request *protocol.Request) *protocol.Tag {
	switch {
	case request.IsNotification:
		return &request.Reply.Last
	case request.IsOpaque:
		return &request.Send.First
	default:
		return &request.Send.Last
	}
}

// GetStartTime returns the earliest time at which the request can have taken effect. An HTTP server can act on a header,
// and an SQL server on the first message of a statement. Any other decoded request needs its last byte.
func (r *Request) GetStartTime() int64 {
	switch {
	case r.IsNotification:
		return r.Reply.First.Time
	case r.IsOpaque, r.Send.First.Time < r.Send.Last.Time && r.Send.First.Access != 0 &&
		r.Connection.GetTraits().HasAny(protocol.TraitSQL|protocol.TraitResourcePaths):
		return r.Send.First.Time
	default:
		return r.Send.Last.Time
	}
}

// GetReplyAccess returns the access that completed the reply, or 0 if there is none or another process made it.
func (r *Request) GetReplyAccess() uint64 {
	if int(r.Reply.Last.Process) != r.ID.Process {
		return 0
	}
	return r.Reply.Last.Access
}

// IsOrdered reports whether the peer applies the request after the earlier ones of its connection, and
// before the later ones. A reply that leaves the outcome open, such as HTTP's 202, can precede the effect.
func (r *Request) IsOrdered() bool {
	isDeferred := r.MayTakeEffectLater() && r.Reply.IsPresent()
	return !r.IsNotification && !r.Connection.Endpoint.IsDatagram && r.Send.Bytes != nil && !isDeferred
}

// Connection is one process's conversation with one peer over one socket.
type Connection struct {
	// Number counts the connections of the process from 1. It is 0 for the file system.
	Number   uint32
	Channel  *Channel
	Endpoint Endpoint
	Local    descriptor.Address
	// LoopbackNamespace is the inode of the network namespace of a connection to a loopback address that no
	// Service names. It is 0 for any other, or if it is not known.
	LoopbackNamespace uint32
	// SocketID is zero for a tunnel.
	SocketID descriptor.ID
	// IsTLS is true if the requests are the plaintext of a TLS session.
	IsTLS bool
	// IsSSH is true if they are the data of an SSH channel.
	IsSSH bool
	// LacksExitStatus is true while an SSH channel emits its last request, if only its EOF stands for the end of its command.
	LacksExitStatus bool `snapshot:"-"`
	// ClientProcess is the ssh process for which a ControlMaster opened the channel, and otherwise nil.
	ClientProcess *int `snapshot:"process"`
	// SharedID is that of the socket if several processes transferred bytes on it, and otherwise zero.
	// The offsets of their messages are then those of one stream.
	SharedID descriptor.ID
	// IsSecondary is true if processes share the socket, and another one reports it and its Statistics.
	// It is also true for an SSH channel, which has Statistics of its own.
	IsSecondary bool
	// HasUnrecordedSend is true if a request has unrecordedPayload in place of its bytes.
	HasUnrecordedSend bool
	// HasOnlyHandshake is true if the client has sent no data after its TLS handshake. It is final with Statistics.
	HasOnlyHandshake bool
	// KillTime is the monotonic time at which the process ended during a wait for a peer, or 0.
	KillTime int64
	// RequestCount, Statistics and KillTime are final when Handler.OnClose is called.
	RequestCount int64
	Statistics   decode.Statistics

	// firstTransferTime and lastTransferTime are the times of the first and the last Tag on the socket.
	firstTransferTime, lastTransferTime int64
	// lastReceiveTime and previousReceiveTime are those of the last two receives. The last may be the error that announces a close.
	lastReceiveTime, previousReceiveTime int64
	// lastTimeoutTime is the end of the last wait on the socket that returned no data.
	lastTimeoutTime int64
	// replyDeadline is the time until which an event loop would have waited for the first reply, or 0.
	replyDeadline int64
	// promptEnd is the findPromptEnd of the last reply.
	promptEnd int64

	decoder *decode.Connection
	// shared is that of the last request, if processes share the socket.
	shared *sharedConnection `snapshot:"-"`
	tls    *tlsState         // set if the connection began with a TLS handshake
	ssh    *sshState
	proxy  *proxyState // set while the connection may become a tunnel
}

// GetTraits returns those of the protocol, as far as that is known.
func (c *Connection) GetTraits() protocol.Traits {
	if c.decoder == nil {
		return decode.GetTraits(c.Statistics.Protocol)
	}
	return decode.GetTraits(c.decoder.GetProtocolName())
}

// Handler receives the output of a Decoder. OnClose and OnServerClose may be nil.
type Handler struct {
	OnRequest func(*Request)
	OnClose   func(*Connection)
	// OnExcessCheck, which may be nil, takes a check before entry that becomes no request. device and inode are those of a regular file, or 0.
	OnExcessCheck func(path string, device, inode uint64, entry *event.Event)
	// SkipsCheck, which may be nil, says that no check of a path's status is needed.
	SkipsCheck func(path string) bool
	// OnServerClose gets the receive at which the client of a database learns that the server has ended the connection, and a time at which it had not.
	OnServerClose func(connection *Connection, receive protocol.Tag, openTime int64)
}

// socket holds the connections of one description: one, or one per peer of a datagram socket.
type socket struct {
	connections  map[descriptor.Address]*Connection
	fileTransfer *fileTransfer
	// hasSentFirst marks a client. It may learn an address from a reply, as after a broadcast, and then send requests to it.
	hasSentFirst bool
	// firstPort is that of its first send. A reply comes from that port, unlike a request to a server that has announced itself.
	firstPort uint16
}

// Decoder decodes the traffic of one process.
type Decoder struct {
	processIndex int           `snapshot:"-"`
	script       *event.Script `snapshot:"-"`
	resolver     *Resolver     `snapshot:"-"`
	handler      Handler       `snapshot:"-"`

	sessions        tlsSessions
	sockets         map[descriptor.ID]*socket
	connectionCount uint32
	request         Request
	messages        []access.Message `snapshot:"-"`
	// lastDescription and lastConnection cache the look-up of a stream socket.
	lastDescription *descriptor.Description
	lastConnection  *Connection
	pendingSends    []pendingSend
	deferredError   error

	// family is loaded at the first event.
	family        *family `snapshot:"-"`
	sharedCursors []*sharedCursor
	// lastTime is the time of the last event that has one, and thread the thread of the last event.
	lastTime   int64
	thread     uint32
	lastAccess uint64
	killTime   int64 // see Connection.KillTime
	// findScript is set at the first event. scriptError is its failure.
	findScript  func(hash string) []byte `snapshot:"-"`
	scriptError error

	sshReader *SSHReader
	// nestedMessages await decodeNestedMessages, and tunnelCount numbers their channels.
	nestedMessages []nestedMessage
	tunnelCount    int32
	files          fileState
	kernel         kernelState
	directoryTimes directoryTimes
}

// NewDecoder returns a Decoder at the start of a process.
func NewDecoder(processIndex int, script *event.Script, resolver *Resolver, handler Handler) *Decoder {
	decoder := &Decoder{
		processIndex: processIndex, script: script, resolver: resolver, handler: handler,
		sockets: map[descriptor.ID]*socket{}, request: Request{ID: RequestID{Process: processIndex}},
		family: resolver.families[processIndex], directoryTimes: directoryTimes{},
	}
	decoder.sshReader = resolver.sshSource.NewReader(processIndex, decoder.addSSHMessage)
	return decoder
}

// AddEvent decodes one result of access.Reader.ReadEvent. table is the reader's table.
func (d *Decoder) AddEvent(ctx context.Context, current *event.Event, made *access.Access, table *descriptor.Table) error {
	if d.findScript == nil {
		if err := d.loadFamily(ctx); err != nil {
			return err
		}
	}
	d.thread = current.Thread
	if current.Kind == event.KindEntry && len(d.files.statusChecks) > 0 {
		d.emitStatusChecks(current, made)
	}
	if current.Kind == event.KindEntry && (d.kernel.change != nil || len(d.kernel.inputUses) > 0) {
		d.flushKernelUses(made)
	}
	d.lastTime, d.lastAccess = max(d.lastTime, current.Time), max(d.lastAccess, current.Access)
	resolved, err := d.sshReader.resolvePipe(ctx, made)
	if err == nil {
		err = d.dispatchEvent(ctx, current, resolved, table)
	}
	if err == nil && len(d.nestedMessages) > 0 {
		err = d.decodeNestedMessages(ctx)
	}
	if len(d.sharedCursors) > 0 && current.Kind == event.KindExit {
		d.emitShared(d.lastTime)
	}
	return err
}

func (d *Decoder) loadFamily(ctx context.Context) error {
	d.findScript = d.resolver.newScriptFinder(ctx, &d.scriptError)
	return d.family.loadShared(ctx, d.resolver)
}

func (d *Decoder) dispatchEvent(ctx context.Context, current *event.Event, made *access.Access, table *descriptor.Table) error {
	d.sshReader.noteEvent(current, made)
	switch {
	case made != nil && current.Kind == event.KindExit:
		if current.Result <= 0 {
			d.markTimeouts(made, table)
			if len(d.pendingSends) > 0 && (isEndOfStream(made) || isReset(made)) {
				d.flushDeferredChunks(ctx, made.Description)
			}
		} else if made.IsEpollWait() {
			d.noteReplyDeadline(made)
		}
		err := d.addAccess(ctx, made, table)
		d.finishPendingSend(ctx, made)
		return err
	case current.Kind == event.KindEntry:
		d.addPendingSend(made)
	case current.Kind == event.KindInput && (current.Call == event.CallTLSRead || current.Call == event.CallTLSWrite):
		for _, send := range slices.Backward(d.pendingSends) {
			if send.deferred != nil { // plaintext takes its tags from the ciphertext
				d.flushDeferredChunks(ctx, send.description)
			}
		}
		d.addPlaintext(current, table)
	case current.Kind == event.KindInput:
		d.sessions.addInput(current)
		d.files.inputTime = d.lastTime
		if !d.isSkippedCheck(current) {
			d.files.addInput(current, table, d.directoryTimes)
		}
		d.kernel.addInput(current, table)
	case current.Kind == event.KindGap && current.GetNextIndex() > current.Index:
		for len(d.pendingSends) > 0 {
			d.flushDeferredChunks(ctx, d.pendingSends[0].description)
		}
		for _, connection := range d.listConnections() {
			if connection.decoder.MarkGap(); connection.tls != nil {
				connection.tls.mayMissRecords = true
			}
		}
	}
	return nil
}

// Release ends the connections and locks of a description. Call it from Table.OnRelease,
// with the reader's last Entry.
func (d *Decoder) Release(description *descriptor.Description, lastEntry *event.Event) {
	d.flushDeferredChunks(context.Background(), description)
	previousTime := d.lastTime
	d.lastTime = max(d.lastTime, lastEntry.Time) // AddEvent gets that Entry only afterwards
	d.releaseLocks(description, lastEntry)
	d.releaseShared(description)
	d.lastTime = previousTime
	description = d.sshReader.resolveRelease(description)
	if released := d.sockets[description.ID]; released != nil {
		d.sshReader.Release(description)
		d.disconnectSocket(released.connections[description.Remote], lastEntry)
		delete(d.sockets, description.ID)
		d.closeConnections(slices.Collect(maps.Values(released.connections)))
	}
}

// disconnectSocket takes the connection of a socket that is being closed, or nil.
func (d *Decoder) disconnectSocket(connection *Connection, lastEntry *event.Event) {
	if connection == nil {
		return
	}
	closing := protocol.Tag{Access: lastEntry.Access, Time: max(lastEntry.Time, connection.lastTransferTime+1), Process: int32(d.processIndex), Thread: lastEntry.Thread}
	d.flushTLSWrites(connection)
	if connection.decoder.Disconnect(closing); connection.ssh != nil {
		for _, channel := range sortConnections(slices.Collect(maps.Values(connection.ssh.channels))) {
			channel.decoder.Disconnect(closing)
		}
	}
}

// Close ends the process. pending are the accesses that have no Exit.
func (d *Decoder) Close(ctx context.Context, pending []*access.Access, table *descriptor.Table) error {
	for _, unfinished := range pending {
		if unfinished.Entry.Call.IsExec() {
			d.addUnrecordedCommand(unfinished.Entry, table)
		}
		if d.markTimeouts(unfinished, table); unfinished.IsSend() {
			if err := d.addAccess(ctx, unfinished, table); err != nil {
				return err
			}
		}
	}
	if growing.IsRunning(&d.resolver.source.ListProcesses()[d.processIndex]) { // in the order of VisitOpenRequests
		d.closeConnections(d.listConnections())
		clear(d.sockets)
		d.sshReader.stopSockets(errSSHGap)
		d.EmitLateRequests()
	}
	d.finishNetlinkChange(0)
	table.CloseAll()
	d.closeConnections(d.listConnections())
	clear(d.sockets)
	d.EmitLateRequests()
	return cmp.Or(d.scriptError, d.deferredError)
}

func (d *Decoder) addAccess(ctx context.Context, made *access.Access, table *descriptor.Table) error {
	isSplicedSend := false
	if made.Entry.Call == unix.SYS_SPLICE {
		if target := table.Get(made.Entry.GetTargetDescriptor()); target.IsSocket() && hasUnrecordedPayload(made) {
			d.markConnection(target, (*decode.Connection).MarkGap)
		} else if isSplicedSend = target.IsSocket() && made.HasTransferredPayload(); isSplicedSend {
			made = new(*made)
			made.Description = target
		}
	}
	made = resolveConsole(made)
	if d.addIndirectFileUse(made, table); !made.Description.IsSocket() {
		d.addFileAccess(made, table)
		return d.sessions.decryptor.addDeviceRead(ctx, made)
	}
	if isNetlinkSocket(made.Description) {
		return d.addNetlinkTransfer(ctx, made)
	}
	d.addRoutingError(made)
	isUnrecordedSend := made.Entry.Call == unix.SYS_SENDFILE && hasUnrecordedPayload(made)
	isSend := made.IsSend() || isUnrecordedSend || isSplicedSend
	if hasUnrecordedPayload(made) {
		d.markConnection(made.Description, (*decode.Connection).MarkGap)
	}
	if made.Description.IsAccepted || made.Description.IsPair || !isSend && !made.HasTransferredPayload() && (!made.IsReceive() || made.IsPeek()) {
		return nil
	}
	if d.joinShared(made.Description) {
		return nil
	}
	if isEndOfStream(made) {
		d.markConnection(made.Description, (*decode.Connection).MarkEndOfStream)
	} else if isReset(made) {
		d.markConnection(made.Description, (*decode.Connection).MarkReset)
	}
	var err error
	if isUnrecordedSend {
		return d.addUnrecordedSend(ctx, made, table)
	}
	if d.messages, err = made.AppendMessages(ctx, d.messages[:0]); err != nil {
		return err
	}
	d.reportServerClose(made)
	tag := newTag(made)
	if isSplicedSend {
		tag.Time = made.Entry.Time
	}
	for _, message := range d.messages {
		added := chunk{message.Payload, tag, isSend}
		if len(message.Payload) == 0 || d.deferChunk(made.Description, added) {
			continue
		}
		if err := d.addSocketChunk(ctx, made.Description, message.Address, added, table); err != nil {
			return err
		}
	}
	return nil
}

// addSocketChunk needs table only for the address of a datagram.
func (d *Decoder) addSocketChunk(ctx context.Context, description *descriptor.Description, address []byte, added chunk, table *descriptor.Table) error {
	connection, err := d.getConnection(ctx, description, access.Message{Payload: added.content, Address: address}, added.isSent, table)
	if connection == nil || err != nil {
		return err
	}
	connection.noteTransfer(added.tag.Time, added.isSent)
	return d.dispatchChunk(ctx, connection, description, added)
}

func hasUnrecordedPayload(made *access.Access) bool {
	return ((made.Entry.Call == unix.SYS_SENDFILE || made.Entry.Call == unix.SYS_SPLICE) && !made.HasTransferredPayload() ||
		made.IsDiscard() && !made.IsPeek()) && made.Exit != nil && made.Exit.Result > 0
}

func isEndOfStream(made *access.Access) bool {
	return made.Exit != nil && made.Exit.Result == 0 &&
		(made.IsReceive() && !made.IsEmptyReceive() || made.Entry.Call == unix.SYS_SPLICE && made.Entry.Arguments[4] != 0 && made.Description.IsSocket())
}

// findConnection returns the Connection of a connected socket, or nil.
func (d *Decoder) findConnection(description *descriptor.Description) *Connection {
	if owner := d.sockets[description.ID]; owner != nil {
		return owner.connections[description.Remote]
	}
	return nil
}

// markConnection applies mark to the decoder of a connected socket, if it has one.
func (d *Decoder) markConnection(description *descriptor.Description, mark func(*decode.Connection)) {
	if connection := d.findConnection(description); connection != nil {
		mark(connection.decoder)
	}
}

// chunk is what one access transferred on one connection.
type chunk struct {
	content []byte
	tag     protocol.Tag
	isSent  bool
}

func (c *Connection) addChunk(added chunk) {
	if added.isSent {
		c.decoder.AddSent(added.content, added.tag)
	} else {
		c.decoder.AddReceived(added.content, added.tag)
	}
}

func (d *Decoder) emitRequest(connection *Connection, request *protocol.Request) {
	if !request.IsExitStatus {
		connection.RequestCount++
	}
	d.request.ID.Number++
	d.request.Request, d.request.Connection, d.request.FollowsPrompt = request, connection, connection.notePrompt(request)
	d.handler.OnRequest(&d.request)
}
