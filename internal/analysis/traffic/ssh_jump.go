package traffic

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"path"
	"slices"
	"strconv"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/ssh"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// An SSH client reaches a server behind a jump host in one of two ways. OpenSSH starts a relay process (ProxyJump or
// ProxyCommand) and uses two pipes to it. A library uses a forwarded channel of its own connection to the jump host.
// Both are presented to the decoders as a socket; see newTunnelSocket.

// pipeTunnel is an SSH connection on pipes to a child process.
type pipeTunnel struct {
	// receiveID is sendID unless hasReceived. The first receive may lie beyond what a growing log has.
	sendID, receiveID descriptor.ID
	hasReceived       bool
	relayIndex        int
	socket            *descriptor.Description // has sendID
}

func isOwnPipe(transfer *access.Access) bool {
	description := transfer.Description
	return description != nil && description.IsPair && int(description.ID.Process) == transfer.GetProcessIndex()
}

// startsPipeTunnel reports whether transfer writes an SSH version line to a pipe that its process has created.
func startsPipeTunnel(transfer *access.Access) bool {
	return isOwnPipe(transfer) && transfer.IsSend() && ssh.IsVersionLine(transfer.Entry.Buffers.Find(event.RolePayload))
}

// listPipeTunnels reads a process the first time that it is asked for.
func (s *SSHSource) listPipeTunnels(ctx context.Context, processIndex int) ([]*pipeTunnel, error) {
	s.mutex.Lock()
	tunnels, isKnown := s.pipeTunnels[processIndex]
	s.mutex.Unlock()
	if isKnown {
		return tunnels, nil
	}
	processes := s.source.ListProcesses()
	pending := map[int]*pipeTunnel{} // by relay, those that have sent their version lines
	err := s.readEvents(ctx, processIndex, descriptor.ID{Process: -1}, func(_ *event.Event, transfer *access.Access) error {
		if transfer == nil || !isOwnPipe(transfer) {
			return nil
		}
		id := transfer.Description.ID
		switch {
		case startsPipeTunnel(transfer):
			if relayIndex := findChild(processes, processIndex, id.Access); relayIndex >= 0 && pending[relayIndex] == nil {
				target, relay := describeRelay(processes[relayIndex].Argv)
				tunnel := &pipeTunnel{sendID: id, receiveID: id, relayIndex: relayIndex, socket: newTunnelSocket(id, target, relay)}
				pending[relayIndex], tunnels = tunnel, append(tunnels, tunnel)
			}
		case len(pending) > 0 && transfer.IsReceive():
			if tunnel := pending[findChild(processes, processIndex, id.Access)]; tunnel != nil {
				tunnel.receiveID, tunnel.hasReceived = id, true
				delete(pending, tunnel.relayIndex)
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pipeTunnels[processIndex] = tunnels
	return tunnels, nil
}

// findChild returns the first child that a process forked after an access, or -1.
func findChild(processes []event.Process, parentIndex int, accessNumber uint64) int {
	found := -1
	for index := parentIndex + 1; index < len(processes); index++ {
		child := &processes[index]
		if child.Parent == parentIndex && child.ForkAccess > accessNumber && (found < 0 || child.ForkAccess < processes[found].ForkAccess) {
			found = index
		}
	}
	return found
}

// describeRelay takes the target and the jump host from the arguments of a relay: `ssh -W HOST:PORT JUMP`, or any
// command that ends with HOST PORT. The arguments can hold a password, so any other part is replaced by a hash.
func describeRelay(arguments []string) (target, relay string) {
	formatHash := func(arguments []string) string {
		return fmt.Sprintf("command-%08x", uint32(hashIdentity(strings.Join(arguments, "\x00"))))
	}
	last := len(arguments) - 1
	options, jump := parseSSHArguments(arguments)
	if host, port, err := net.SplitHostPort(options['W']); err == nil && jump != "" {
		if jump = jump[strings.LastIndexByte(jump, '@')+1:]; options['p'] != "" && ":"+options['p'] != sshPort {
			jump = net.JoinHostPort(jump, options['p'])
		}
		for _, earlier := range slices.Backward(strings.FieldsFunc(options['J'], func(character rune) bool { return character == ',' })) {
			jump += "@" + earlier[strings.LastIndexByte(earlier, '@')+1:]
		}
		return net.JoinHostPort(host, port), jump
	}
	if last > 1 {
		if _, err := strconv.ParseUint(arguments[last], 10, 16); err == nil {
			return net.JoinHostPort(arguments[last-1], arguments[last]), formatHash(arguments[:last-1])
		}
	}
	return formatHash(arguments), "relay"
}

// parseSSHArguments returns the values of the options of ssh by their letters, and its destination.
func parseSSHArguments(arguments []string) (options map[byte]string, destination string) {
	const lettersWithValues = "BbcDEeFIiJLlmOoPpQRSWw"
	options = map[byte]string{}
	// A wrapper such as sshpass has options of its own, which can hold a password.
	programIndex := slices.IndexFunc(arguments, func(argument string) bool { return path.Base(argument) == ssh.Name })
	for index := max(programIndex, 0) + 1; index < len(arguments); index++ {
		letters, isOption := strings.CutPrefix(arguments[index], "-")
		if !isOption {
			destination = cmp.Or(destination, letters)
		} else if offset := strings.IndexAny(letters, lettersWithValues); offset >= 0 {
			letter, value := letters[offset], letters[offset+1:]
			if value == "" && index+1 < len(arguments) {
				index++
				value = arguments[index]
			}
			if port, isPort := strings.CutPrefix(strings.ToLower(value), "port"); letter == 'o' && isPort {
				letter, value = 'p', strings.TrimLeft(port, "= ")
			}
			options[letter] = cmp.Or(options[letter], value)
		}
	}
	return options, destination
}

// resolvePipe returns transfer with the socket of its pipeTunnel, or the original of a passed socket, as the description, or else unchanged. transfer may be nil.
func (r *SSHReader) resolvePipe(ctx context.Context, transfer *access.Access) (*access.Access, error) {
	if usesPassedSocket(transfer) {
		return r.resolvePassedSocket(ctx, transfer)
	}
	if transfer == nil || transfer.Description == nil || !transfer.Description.IsPair || !transfer.IsSend() && !transfer.IsReceive() {
		return transfer, nil
	}
	id := transfer.Description.ID
	if r.pipeSockets[id] == nil && (startsPipeTunnel(transfer) || r.awaitsRelay && isOwnPipe(transfer) ||
		r.isForkOfClient(int(id.Process))) {
		tunnels, err := r.source.listPipeTunnels(ctx, int(id.Process))
		if err != nil {
			return nil, err
		}
		for _, tunnel := range tunnels {
			r.pipeSockets[tunnel.sendID], r.pipeSockets[tunnel.receiveID] = tunnel.socket, tunnel.socket
		}
		r.awaitsRelay = slices.ContainsFunc(tunnels, func(tunnel *pipeTunnel) bool { return !tunnel.hasReceived })
	}
	if r.pipeSockets[id] == nil {
		return transfer, nil
	}
	resolved := *transfer
	resolved.Description = r.pipeSockets[id]
	return &resolved, nil
}

// isForkOfClient reports whether the process continues an ssh process, as it does with ControlPersist.
func (r *SSHReader) isForkOfClient(creatorIndex int) bool {
	processes := r.source.source.ListProcesses()
	arguments := processes[r.processIndex].Argv
	return creatorIndex >= 0 && creatorIndex < r.processIndex && len(arguments) > 0 && path.Base(arguments[0]) == ssh.Name &&
		slices.Equal(arguments, processes[creatorIndex].Argv)
}

// resolveRelease returns the socket that ends with description.
func (r *SSHReader) resolveRelease(description *descriptor.Description) *descriptor.Description {
	if socket := r.pipeSockets[description.ID]; socket != nil && socket.ID == description.ID {
		return socket
	}
	return description
}

// isRelay reports whether the process, or a shell that has started it, is the relay of a pipeTunnel.
func (r *SSHReader) isRelay(ctx context.Context) (bool, error) {
	const maxDepth = 2
	processes, childIndex := r.source.source.ListProcesses(), r.processIndex
	if !slices.Contains(processes[childIndex].Argv, "-W") {
		return false, nil
	}
	for depth := 0; depth < maxDepth && processes[childIndex].Parent != event.NoParent; depth++ {
		tunnels, err := r.source.listPipeTunnels(ctx, processes[childIndex].Parent)
		if err != nil || slices.ContainsFunc(tunnels, func(tunnel *pipeTunnel) bool { return tunnel.relayIndex == childIndex }) {
			return err == nil, err
		}
		childIndex = processes[childIndex].Parent
	}
	return false, nil
}

// nestedMessage is a message of a forwarded channel that carries SSH.
type nestedMessage struct {
	socket *descriptor.Description
	chunk  // without content at the end of the channel
}

func (d *Decoder) newTunnelID(first protocol.Tag) descriptor.ID {
	d.tunnelCount++
	return descriptor.ID{Access: first.Access, Process: int32(d.processIndex), Ordinal: 1 + d.tunnelCount}
}

// queueNestedMessage reports whether message belongs to a forwarded channel of parent that carries SSH.
func (d *Decoder) queueNestedMessage(parent *Connection, message *ssh.Message) bool {
	state, channel := parent.ssh, message.Channel
	_, isDecoded := state.channels[channel]
	if state.tunnels[channel] == nil && !isDecoded && channel.Target != "" && ssh.IsVersionLine(message.Content) {
		state.tunnels[channel] = newTunnelSocket(d.newTunnelID(message.Tag), channel.Target, parent.Channel.Name)
	}
	socket := state.tunnels[channel]
	if socket != nil {
		copied := chunk{slices.Clone(message.Content), message.Tag, message.IsSent}
		d.nestedMessages = append(d.nestedMessages, nestedMessage{socket, copied})
	}
	return socket != nil
}

// decodeNestedMessages empties the queue, to which a further level of nesting may add.
func (d *Decoder) decodeNestedMessages(ctx context.Context) error {
	defer func() { d.nestedMessages = nil }()
	if isRelay, err := d.sshReader.isRelay(ctx); isRelay || err != nil {
		return err // the client reports that connection
	}
	for len(d.nestedMessages) > 0 {
		message := d.nestedMessages[0]
		d.nestedMessages = d.nestedMessages[1:]
		if len(message.content) == 0 {
			d.Release(message.socket, &event.Event{Access: message.tag.Access, Time: message.tag.Time, Thread: message.tag.Thread})
			continue
		}
		connection, err := d.getConnection(ctx, message.socket, access.Message{Payload: message.content}, message.isSent, nil)
		if connection != nil && err == nil {
			connection.noteTransfer(message.tag.Time, message.isSent)
			err = d.dispatchChunk(ctx, connection, message.socket, message.chunk)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
