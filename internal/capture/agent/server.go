package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"reprise/internal/base/cgroup"
	"reprise/internal/base/retry"
	"reprise/internal/capture/admission"
	"reprise/internal/model/event"
)

const (
	// requestTimeout bounds how long a client may take to send its request.
	requestTimeout = time.Minute
	// maxConnectionsPerUser keeps one user from exhausting the agent's descriptors.
	maxConnectionsPerUser = 4096
)

// peer is the kernel's account of a client.
type peer struct {
	credentials
	pid uint32
	// memoryLimits and isRequired are not from the kernel, but from the request.
	memoryLimits []cgroup.MemoryLimit
	isRequired   bool
	ownerID      event.ScriptID // see registration.Owner
	mustBeStep   bool           // it uses admission.StepSocketName
}

// listen replaces the socket of an earlier agent. The directory locks show that none is running.
func listen(path string) (*net.UnixListener, error) {
	if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
		return nil, err
	}
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: path, Net: "unix"})
	if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o666); err != nil { // every user may record
		return nil, errors.Join(err, listener.Close())
	}
	return listener, nil
}

func (a *Agent) acceptConnections(ctx context.Context, listener *net.UnixListener) {
	var mutex sync.Mutex
	connectionCounts := map[uint32]int{}
	addConnections := func(uid uint32, count int) int {
		mutex.Lock()
		defer mutex.Unlock()
		connectionCounts[uid] += count
		return connectionCounts[uid]
	}
	for ctx.Err() == nil {
		connection, err := listener.AcceptUnix()
		if err != nil {
			if retry.SleepFor(ctx, retry.MaxDelay) == nil {
				a.logger.Warn("cannot accept a connection", "error", err)
			}
			continue
		}
		a.goroutines.Go(func() {
			defer connection.Close()
			client, err := identifyPeer(connection)
			client.mustBeStep = listener != a.listener
			defer addConnections(client.UID, -1)
			if addConnections(client.UID, 1) > maxConnectionsPerUser {
				err = fmt.Errorf("user %d has more than %d connections to the agent", client.UID, maxConnectionsPerUser)
			}
			if err == nil {
				err = a.serveRequest(ctx, connection, client)
			}
			if err != nil {
				_ = admission.WriteResponse(connection, "", err) // the client may be gone
			}
		})
	}
}

// serveRequest responds unless it returns an error.
func (a *Agent) serveRequest(ctx context.Context, connection *net.UnixConn, client peer) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	interruptRead := func() { _ = connection.SetReadDeadline(time.Now()) }
	context.AfterFunc(ctx, interruptRead)
	timer := time.AfterFunc(requestTimeout, interruptRead)
	request, err := admission.ReadRequest(connection)
	if timer.Stop(); err != nil && ctx.Err() != nil {
		return errStopping
	} else if err != nil {
		return err
	}
	if client.mustBeStep && !request.Script.IsStep() {
		return errNoStep
	}
	if request.Script != nil {
		client.memoryLimits = listMemoryLimits(request.MemoryLimits, request.MemoryLimit)
		client.isRequired = request.IsRequired
		return a.admitScript(ctx, request.Script, client, func(ringPath string, warning error) error {
			return admission.WriteAdmission(connection, ringPath, warning)
		})
	}
	if request.NeedsHealth || request.NeedsCapacity {
		var capacityErr error
		if !a.runTask(func() { capacityErr = a.checkCapacity() }) {
			return errStopping
		}
		checkHealth := a.checkRingDirectory
		if request.NeedsHealth {
			checkHealth = a.CheckHealth
		}
		if err := cmp.Or(checkHealth(), capacityErr); err != nil {
			return err
		}
	}
	go func() { // a flush lasts for as long as the client waits
		_, _ = io.CopyN(io.Discard, connection, admission.MaxMessageSize)
		cancel()
	}()
	reportProgress := func() { _ = admission.WriteProgress(connection) } // the client may be gone
	if err := a.flushRuns(ctx, request.FlushRun, reportProgress); err != nil {
		return err
	}
	return admission.WriteResponse(connection, "", nil)
}

func identifyPeer(connection *net.UnixConn) (client peer, err error) {
	raw, err := connection.SyscallConn()
	if err != nil {
		return peer{}, err
	}
	controlError := raw.Control(func(descriptor uintptr) {
		var ids *unix.Ucred
		if ids, err = unix.GetsockoptUcred(int(descriptor), unix.SOL_SOCKET, unix.SO_PEERCRED); err == nil {
			client = peer{pid: uint32(ids.Pid), credentials: credentials{UID: ids.Uid, GID: ids.Gid}}
			client.Groups, err = getPeerGroups(descriptor)
		}
	})
	return client, errors.Join(controlError, err)
}

func getPeerGroups(descriptor uintptr) ([]uint32, error) {
	const gidSize = 4
	for size := uint32(32 * gidSize); ; { // with ERANGE the kernel stores the size that it needs
		groups := make([]uint32, size/gidSize)
		_, _, errno := unix.Syscall6(unix.SYS_GETSOCKOPT, descriptor, unix.SOL_SOCKET, unix.SO_PEERGROUPS,
			uintptr(unsafe.Pointer(&groups[0])), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 {
			return groups[:size/gidSize], nil
		}
		if errno != unix.ERANGE {
			return nil, fmt.Errorf("SO_PEERGROUPS: %w", errno)
		}
	}
}
