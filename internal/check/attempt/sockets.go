package attempt

import (
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/check/isolation"
	"reprise/internal/check/proxy"
	"reprise/internal/check/search"
	"reprise/internal/check/tracer"
	"reprise/internal/model/descriptor"
)

// scriptSocketResource stands for all sockets between scripts. Sends commute, since each has a connection of its own.
const scriptSocketResource = "sockets between scripts"

// endpointKey is an address in the network or the file system of one host.
type endpointKey struct {
	host    int
	address descriptor.Address
}

type socketState struct {
	listeners map[endpointKey]*os.File
	routes    map[endpointKey]*proxy.Route
	// servers has the script that has bound each result of formatBinding, and listenSteps the step of each script's first listen.
	servers     map[string]int
	listenSteps map[int]int
	// boundSockets has the link of the socket that holds each shared resource of addBindingUse.
	boundSockets map[string]string
	// These are keyed by Call.ReadDescriptorLink.
	senders                    map[string]*tracer.Task
	isScriptSocket, isAccepted map[string]bool
	datagramPeers              map[string]descriptor.Address
	// hasThreadConnected says that a thread other than the first of its process has connected to a scratch service.
	hasThreadConnected bool
}

func newSocketState() socketState {
	return socketState{
		listeners: map[endpointKey]*os.File{}, routes: map[endpointKey]*proxy.Route{},
		servers: map[string]int{}, listenSteps: map[int]int{},
		isAccepted: map[string]bool{}, boundSockets: map[string]string{},
		senders: map[string]*tracer.Task{}, isScriptSocket: map[string]bool{}, datagramPeers: map[string]descriptor.Address{},
	}
}

func (e *execution) getListenerKey(host int, address descriptor.Address) endpointKey {
	if e.SharesNetwork && !strings.HasPrefix(address.Path, "/") {
		host = 0
	}
	return endpointKey{host, address}
}

// openListeners runs in the namespaces of the host.
func (e *execution) openListeners(host int) (err error) {
	for index := range e.Routes {
		route := &e.Routes[index]
		for _, address := range route.Addresses {
			if key := (endpointKey{host, address}); e.routes[key] == nil || route.Host == e.Hosts[host].Name {
				e.routes[key] = route
			}
			if key := e.getListenerKey(host, address); e.listeners[key] == nil {
				e.listeners[key], err = listen(isolation.GetRootDirectory(e.StageDirectory, e.Hosts[host].Name), address)
			}
			if err != nil {
				return fmt.Errorf("serve %s: %w", address, err)
			}
		}
	}
	return nil
}

func listen(root string, address descriptor.Address) (*os.File, error) {
	if address.IP.IsValid() {
		listener, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address.IP))
		if err != nil {
			return nil, err
		}
		defer listener.Close()
		return listener.File()
	}
	name := address.Path
	if filepath.IsAbs(name) { // the whole path may be too long for a socket address
		directory := root + isolation.ResolvePath(filepath.Dir(name))
		name = filepath.Base(name)
		if err := errors.Join(os.MkdirAll(directory, 0o755), os.Chdir(directory)); err != nil {
			return nil, err
		}
		_ = os.Remove(name) // it hides the machine's socket, if there is one
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: name})
	if err != nil {
		return nil, err
	}
	listener.SetUnlinkOnClose(false)
	defer listener.Close()
	return listener.File()
}

// formatBinding ignores the IP address, which may be a wildcard.
func (e *execution) formatBinding(script int, address descriptor.Address) string {
	return fmt.Sprint("binding ", e.getListenerKey(e.Scripts[script].Host, address).host, address.IP.Port(), address.Path)
}

// handleSocketCall reports whether the call is known to use no file.
func (e *execution) handleSocketCall(call *tracer.Call) bool {
	state := &e.scripts[call.Task.Process.Script]
	switch address := call.ReadAddress(); {
	case call.Call == unix.SYS_CONNECT:
		e.handleConnect(call, address)
	case call.Call == unix.SYS_BIND:
		return address.IP.Port() == 0 && address.Path == "" // any other address may be a lock
	case call.IsListen():
		e.noteListen(call)
	case call.Call.IsAccept():
		e.addResource(scriptSocketResource, search.ModeRead)
		call.AwaitResult(func(result int64) { e.isScriptSocket[call.ReadDescriptorLink(int(result))] = result >= 0 })
	case call.GetWaitKind().IsForDescriptors():
		number, isSingle := call.FindPolledDescriptor()
		if state.usesScriptSockets && (!isSingle || e.isScriptSocket[call.ReadDescriptorLink(number)]) {
			e.addResource(scriptSocketResource, search.ModeRead)
		}
	case !address.IsZero():
		e.noteDatagram(call, address)
	default:
		return false
	}
	return true
}

// noteTransfer takes a call on the socket with the given link.
func (e *execution) noteTransfer(call *tracer.Call, link string) {
	if call.IsSend() {
		e.senders[link] = call.Task
	}
	switch peer, isDatagram := e.datagramPeers[link]; {
	case isDatagram && call.IsSend():
		e.noteDatagram(call, peer)
	case e.isScriptSocket[link] && call.IsSend():
		e.addResource(scriptSocketResource, search.ModeCommutative)
	case e.isScriptSocket[link] && call.IsReceive():
		e.addResource(scriptSocketResource, search.ModeRead)
	}
}

func (e *execution) noteDatagram(call *tracer.Call, address descriptor.Address) {
	const namePort, logPort = 53, 514
	if !e.noteScriptPeer(call, address) && address.IP.IsValid() && address.IP.Port() != namePort && address.IP.Port() != logPort {
		e.result.UnservedAddresses = appendOnce(e.result.UnservedAddresses, address.String()+" (UDP)")
	}
}

// noteScriptPeer reports whether a script has bound the address to which the call connects or sends.
func (e *execution) noteScriptPeer(call *tracer.Call, address descriptor.Address) bool {
	script := call.Task.Process.Script
	binding := e.formatBinding(script, address)
	if _, isBound := e.servers[binding]; !isBound {
		e.addResource(binding, search.ModeRead)
		return false
	}
	e.addResource(binding, search.ModeWrite)
	e.addResource(scriptSocketResource, search.ModeCommutative)
	e.scripts[script].usesScriptSockets, e.isScriptSocket[call.ReadDescriptorLink(call.GetDescriptor())] = true, true
	return true
}

// inspectSocket returns the type and the local address of the socket in argument 0.
func inspectSocket(call *tracer.Call) (socketType int, local unix.Sockaddr) {
	if socket, err := call.Task.CopyDescriptor(call.GetDescriptor()); err == nil { // otherwise the call fails too
		socketType, _ = unix.GetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_TYPE)
		local, _ = unix.Getsockname(socket)
		_ = unix.Close(socket)
	}
	return socketType, local
}

func (e *execution) handleConnect(call *tracer.Call, address descriptor.Address) {
	host := e.Scripts[call.Task.Process.Script].Host
	route := e.routes[endpointKey{host, address}]
	switch socketType, _ := inspectSocket(call); {
	case socketType == unix.SOCK_DGRAM:
		e.datagramPeers[call.ReadDescriptorLink(call.GetDescriptor())] = address
	case route != nil:
		e.hasThreadConnected = e.hasThreadConnected || call.Task.ID != call.Task.Process.ID
		// One connect at a time completes, so the next connection of the listener is this one.
		owner := getOwner(call.Task.Process)
		owner.Socket = call.ReadDescriptorLink(call.GetDescriptor())
		result := e.tracer.CompleteCall(call)
		if (result == 0 || result == -int64(unix.EINPROGRESS)) && !e.isAccepted[owner.Socket] { // a client may repeat it to get the result
			e.isAccepted[owner.Socket] = true
			e.acceptConnection(e.listeners[e.getListenerKey(host, address)], route, owner)
		}
	case !e.noteScriptPeer(call, address) && address.IP.IsValid() && !e.isAlternativeAddress(address):
		e.result.UnservedAddresses = appendOnce(e.result.UnservedAddresses, address.String())
	}
}

// isAlternativeAddress reports whether a client that tries both IP versions may go on to a served address.
func (e *execution) isAlternativeAddress(address descriptor.Address) bool {
	for key := range e.routes {
		if key.address.IP.Port() == address.IP.Port() && key.address.IP.Addr().Is4() != address.IP.Addr().Is4() {
			return true
		}
	}
	return false
}

func (e *execution) acceptConnection(listener *os.File, route *proxy.Route, owner proxy.Owner) {
	const timeout = 10 * time.Second
	socket, err := -1, error(unix.EAGAIN)
	for start := time.Now(); errors.Is(err, unix.EAGAIN) && time.Since(start) < timeout; { // the kernel may defer the handshake
		if readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(listener.Fd()), Events: unix.POLLIN}}, 1); readyCount > 0 {
			socket, _, err = unix.Accept4(int(listener.Fd()), unix.SOCK_CLOEXEC)
		}
	}
	if err == nil {
		err = e.proxy.AddConnection(socket, route, owner)
	}
	e.reportError(err)
}

func (e *execution) noteBinding(call *tracer.Call, address descriptor.Address) {
	script := call.Task.Process.Script
	if address.IP.Port() == 0 && address.Path == "" {
		return
	}
	binding := e.formatBinding(script, address)
	if other, isBound := e.servers[binding]; isBound && e.Scripts[other].Host != e.Scripts[script].Host {
		e.reportUncontrolled("scripts of different hosts bind %s, and share a network here", address)
	}
	e.servers[binding] = script
	e.addResource(binding, search.ModeWrite)
	e.scripts[script].usesScriptSockets, e.isScriptSocket[call.ReadDescriptorLink(call.GetDescriptor())] = true, true
}

// addBindingUse makes a bind a call on a file, which is a step once two scripts race for the address.
func (e *execution) addBindingUse(call *fileCall) {
	address := call.ReadAddress()
	call.path = address.String()
	name := fmt.Sprint("/", address.IP.Port(), address.Path, bindingSuffix)
	call.resources[formatFileResource(e.getListenerKey(call.host, address).host, name)] = search.ModeWrite
}

// noteBindCall precedes the execution of a call of addBindingUse.
func (e *execution) noteBindCall(call *fileCall) {
	address, link := call.ReadAddress(), call.ReadDescriptorLink(call.GetDescriptor())
	call.AwaitResult(func(result int64) {
		if result != 0 {
			return
		}
		e.noteBinding(call.Call, address)
		for name := range call.resources {
			if e.SharedResources[name] {
				e.boundSockets[name] = link
			}
		}
	})
}

// probeBindings adds the addresses that have become free to the current step.
func (e *execution) probeBindings() {
	for name, link := range e.boundSockets {
		if !e.tracer.HasOpenFile(func(other string) bool { return other == link }) {
			delete(e.boundSockets, name)
			e.addResource(name, search.ModeWrite)
		}
	}
}

func (e *execution) noteListen(call *tracer.Call) {
	script := call.Task.Process.Script
	if !e.scripts[script].isListening {
		e.scripts[script].isListening, e.listenSteps[script] = true, e.getStepIndex()
	}
	var port int
	_, local := inspectSocket(call)
	switch bound := local.(type) {
	case *unix.SockaddrInet4:
		port = bound.Port
	case *unix.SockaddrInet6:
		port = bound.Port
	}
	e.noteBinding(call, descriptor.Address{IP: (&net.TCPAddr{IP: net.IPv4zero, Port: port}).AddrPort()})
}

func (e *execution) hasHeldRequest(sender *tracer.Task) bool {
	return slices.ContainsFunc(e.proxy.Streams, func(stream *proxy.Stream) bool {
		return stream.PeekRequest() != nil && e.senders[stream.Owner.Socket] == sender
	})
}
