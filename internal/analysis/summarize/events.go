package summarize

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
	"reprise/internal/model/resource"
	"reprise/internal/recording/activity"
)

// maxMessageSize and maxMessageTokenCount bound what is kept of the end of each output stream.
const maxMessageSize, maxMessageTokenCount = 512, 32

// outputKey separates the streams of the steps from those of the script, which may only read them.
type outputKey struct {
	stream   descriptor.Stream
	isOfStep bool
}

// scriptReader collects the uses of one script.
type scriptReader struct {
	*useSet
	options Options
	clock   *scriptClock
	start   activity.Start
	// lastTime is that of the last event of the current process that has one.
	lastTime int64
	outputs  map[outputKey][]byte
	// isInStep says that the current process belongs to a step.
	isInStep bool
	// hasRequest has an element for each peer.
	hasRequest map[string]bool
	// peers caches formatPeer. It has "" for an address that is not shared.
	peers map[descriptor.Address]string
	reads readHistory
}

func newScriptReader(script *event.Script, clock *scriptClock, start activity.Start, options Options) *scriptReader {
	options.Until = clock.convertWallTime(cmp.Or(options.Until, activity.MaxTime))
	options.NeedsMessage = options.NeedsMessage || start.Outcome != activity.OutcomePassed
	return &scriptReader{
		useSet: newUseSet(script, start.Lifetime.Start, options.IsNeeded), options: options, clock: clock, start: start,
		outputs: map[outputKey][]byte{}, hasRequest: map[string]bool{}, peers: map[descriptor.Address]string{},
	}
}

func (r *scriptReader) convertTime(monotonic int64) activity.Time {
	return r.clock.convertTime(monotonic)
}

func (r *scriptReader) convertInterval(start, end int64) activity.Interval {
	startTime := r.convertTime(start)
	return activity.Interval{Start: startTime, End: max(startTime, r.convertTime(end))}
}

func (r *scriptReader) getPeer(address descriptor.Address) string {
	peer, isKnown := r.peers[address]
	if !isKnown {
		peer, _ = formatPeer(r.script, address)
		r.peers[address] = peer
	}
	return peer
}

func (r *scriptReader) readProcess(ctx context.Context, summarizer *Summarizer, processIndex int) error {
	reader, err := summarizer.source.OpenTransient(ctx, processIndex)
	if err != nil {
		return err
	}
	defer reader.Close()
	process, connections, table := &summarizer.processes[processIndex], map[descriptor.ID][]activity.Use{},
		reader.GetTable()
	handler := traffic.Handler{OnRequest: r.addRequest, SkipsCheck: isPythonImport}
	decoder := traffic.NewDecoder(processIndex, process.Script, summarizer.resolver, handler)
	r.isInStep = process.Key.Script != r.script.ID
	table.OnRelease = func(description *descriptor.Description) {
		decoder.Release(description, reader.GetLastEntry())
		if uses := connections[description.ID]; uses != nil {
			r.closeConnection(uses, r.convertTime(r.lastTime))
			delete(connections, description.ID)
		}
	}
	for r.lastTime = 0; err == nil; {
		var current *event.Event
		var made *access.Access
		if current, made, err = reader.ReadEvent(); err != nil {
			break
		}
		r.lastTime = max(r.lastTime, current.Time)
		if err = decoder.AddEvent(ctx, current, made, table); err == nil && made != nil {
			err = r.addAccess(ctx, made, process.Parent == event.NoParent && !r.isInStep, connections)
		}
	}
	if !errors.Is(err, io.EOF) {
		return err
	}
	r.finishProcess(process, reader.ListPending(), connections)
	return decoder.Close(ctx, reader.ListPending(), table)
}

// isPythonImport selects most checks of a Python start, none of which addFileRequest would keep.
func isPythonImport(path string) bool {
	return strings.Contains(path, "/lib/python") && !resource.IsSharedFile(path, false)
}

// addAccess takes an access at its Entry and at its Exit.
func (r *scriptReader) addAccess(ctx context.Context, made *access.Access, isRoot bool,
	connections map[descriptor.ID][]activity.Use) error {
	switch {
	case isRoot && made.GetNumber() == 1 && made.Exit == nil:
		r.addIncomingSession(made.Entry)
	case made.Exit == nil:
	case made.Entry.Call == unix.SYS_CONNECT:
		r.addConnect(made, connections)
	case made.Description.IsSocket() && bytes.HasPrefix(made.Entry.Buffers.Find(event.RolePayload), []byte("SSH-2.0-")):
		socket, interval := made.Description, r.convertInterval(made.Entry.Time, r.lastTime)
		if socket.Local.IP.IsValid() && !socket.IsAccepted && interval.Start <= r.options.Until {
			connections[socket.ID] = append(connections[socket.ID], r.newSessionUse(socket.Local.IP, socket.Remote.IP, interval))
		}
	case r.options.NeedsMessage && made.IsSend() && made.GetOutput() != descriptor.NoStream:
		payload, err := made.ReadPayload(ctx)
		if err == nil && r.convertTime(made.Entry.Time) <= r.options.Until {
			key := outputKey{made.GetOutput(), r.isInStep}
			output := append(r.outputs[key], payload[max(len(payload)-maxMessageSize, 0):]...)
			r.outputs[key] = output[max(len(output)-maxMessageSize, 0):]
		}
		return err
	}
	return nil
}

func (r *scriptReader) finishProcess(
	process *event.Process, pending []*access.Access, connections map[descriptor.ID][]activity.Use,
) {
	for _, unfinished := range pending {
		if unfinished.Entry.Call == unix.SYS_CONNECT {
			r.addConnect(unfinished, connections)
		}
	}
	endTime := r.convertTime(r.lastTime)
	if r.lastTime != 0 {
		r.start.Lifetime.End = max(r.start.Lifetime.End, endTime)
	}
	if slices.ContainsFunc(process.Gaps, func(gap event.Gap) bool { return gap.Kind == event.GapStillRunning }) {
		endTime = activity.MaxTime // an idle connection may hold a lock
	}
	for _, uses := range connections {
		r.closeConnection(uses, endTime)
	}
	clear(connections)
}

// addConnect adds the wait of a connect, and saves in connections the uses that last until the close.
func (r *scriptReader) addConnect(made *access.Access, connections map[descriptor.ID][]activity.Use) {
	address, interval := made.GetPeer(), r.convertInterval(made.Entry.Time, r.lastTime)
	peer := r.getPeer(address)
	if peer == "" || !made.Description.IsSocket() || made.Description.IsDatagram() || interval.Start > r.options.Until {
		return
	}
	use := activity.Use{Kind: activity.KindPeer, Peer: peer, Interval: interval, Wait: interval}
	if errno := made.GetErrno(); made.Exit == nil || errno != 0 && errno != unix.EINPROGRESS && errno != unix.EISCONN {
		use.Flags = activity.FlagRefused
	}
	uses := []activity.Use{use}
	switch {
	case strings.HasPrefix(address.Path, "/"):
		uses = append(uses, r.newFileUse(address.Path, activity.FlagImplied, interval, false))
	case isHostLocal(address.IP.Addr()):
		uses = append(uses, newPortUse(r.script.Host, resource.HashPort(address.IP), interval, false))
	case address.IP.IsValid():
		uses = append(uses, newPortUse(address.IP.Addr().String(), resource.HashPort(address.IP), interval, false))
	}
	r.closeConnection(connections[made.Description.ID], interval.Start) // an earlier attempt
	connections[made.Description.ID] = uses
}

func (r *scriptReader) closeConnection(uses []activity.Use, endTime activity.Time) {
	for _, use := range uses {
		use.End = max(use.End, endTime)
		r.addUse(use)
	}
}

func (r *scriptReader) newSessionUse(client, server netip.AddrPort, interval activity.Interval) activity.Use {
	target := client.String() + " " + server.String()
	if isHostLocal(server.Addr()) {
		target += "@" + r.script.Host
	}
	return newKeyUse(sessionsPeer, target, activity.FlagSession, interval, true)
}

// addIncomingSession takes the first execve of a script, in whose environment sshd has named the connection that
// started it.
func (r *scriptReader) addIncomingSession(entry *event.Event) {
	for role, variable := range entry.Buffers.All() {
		value, isMatch := bytes.CutPrefix(variable, []byte("SSH_CONNECTION="))
		if role != event.RoleEnvironment || !isMatch {
			continue
		}
		words := append(strings.Fields(string(value)), "", "", "", "")
		client, clientErr := netip.ParseAddrPort(net.JoinHostPort(words[0], words[1]))
		server, serverErr := netip.ParseAddrPort(net.JoinHostPort(words[2], words[3]))
		if clientErr == nil && serverErr == nil {
			use := r.newSessionUse(client, server, r.start.Lifetime)
			use.Flags |= activity.FlagImplied
			if r.start.Outcome != activity.OutcomePassed {
				use.Flags |= activity.FlagRefused
			}
			r.addUse(use)
		}
	}
}

func (r *scriptReader) finishSummary() *activity.Summary {
	lifetime := r.start.GetOpenLifetime()
	r.addHeaderUses(r.options.Resources, lifetime)
	for _, inherited := range r.script.Descriptors { // such as after a shell's redirection
		if inherited.Mode&unix.S_IFMT == unix.S_IFREG && strings.HasPrefix(inherited.Path, "/") {
			isWrite := inherited.IsWritable || !inherited.IsReadable && inherited.Descriptor != unix.Stdin
			r.addUse(r.newFileUse(inherited.Path, activity.FlagImplied, lifetime, isWrite))
		}
		if peer := r.getPeer(descriptor.ParseAddress(inherited.RemoteAddress)); peer != "" {
			r.addUse(activity.Use{Kind: activity.KindPeer, Peer: peer, Interval: lifetime})
		}
	}
	for _, use := range r.byKey {
		// A peer that got no request may act on the connection alone, and the script may have waited for its greeting.
		// After a gap, any request may be missing.
		if use.Kind == activity.KindPeer && !use.HasFlag(activity.FlagCoarse) && (!r.hasRequest[use.Peer] || r.start.HasGap) {
			use.Flags |= activity.FlagOpaque
		}
	}
	r.addLoopbackAliases()
	summary := &activity.Summary{Start: r.start, Uses: r.listUses()}
	for _, text := range [][]byte{
		r.outputs[outputKey{descriptor.Stderr, false}], r.outputs[outputKey{descriptor.Stdout, false}],
		r.outputs[outputKey{descriptor.Stderr, true}], r.outputs[outputKey{descriptor.Stdout, true}],
		[]byte(r.options.Message),
	} {
		tokens := appendTokens(nil, text, maxMessageSize)
		for _, token := range tokens[max(len(tokens)-maxMessageTokenCount, 0):] {
			if !slices.Contains(summary.MessageTokens, token) {
				summary.MessageTokens = append(summary.MessageTokens, token)
			}
		}
	}
	return summary
}
