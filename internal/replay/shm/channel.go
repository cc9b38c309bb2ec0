package shm

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"reprise/internal/base/stall"
	"reprise/internal/capture/ring"
	"reprise/internal/model/event"
)

// The fields of a robust futex.
const futexOwnerDied, futexTIDMask = 0x40000000, 0x3fffffff

// ErrEnded reports that a channel's process ended before it replied.
var ErrEnded = errors.New("the replayed process ended")

// Channel is the worker's side of one process. Only Await blocks. It is not safe for concurrent use.
type Channel struct {
	offset          int
	control         *Control
	commands, calls []byte

	commandHead, commandBase, callTail uint32
	unsent                             []byte
	sentCount                          int // of unsent
	lastCommand                        int // index into unsent
	received                           []byte
	parsedCount                        int // of received
}

// GetAddress returns the address of the channel in the sandbox.
func (c *Channel) GetAddress() uint64 { return ArenaAddress + uint64(c.offset) }

// GetFrameAddress returns the address of the running thread's Frame in the sandbox.
func (c *Channel) GetFrameAddress() uint64 { return c.GetAddress() + ThreadOffset }

// HasEmulatedTimestamp reports whether the shim has answered an rdtsc from Thread.Timestamp, which it leaves odd.
func (c *Channel) HasEmulatedTimestamp() bool {
	return atomic.LoadUint64((*uint64)(unsafe.Add(unsafe.Pointer(c.control), ThreadOffset+TimestampOffset)))&1 != 0
}

// ReadThreadState returns the fields of the Thread from HasDataRaces on, which CommandClone does not copy. The shim must be waiting for a command.
func (c *Channel) ReadThreadState() []byte {
	return slices.Clone(unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(c.control), ThreadOffset)), unsafe.Sizeof(Thread{}))[HasDataRacesOffset:])
}

// SetDoorbell replaces the doorbell that the shim rings.
func (c *Channel) SetDoorbell(doorbell *Doorbell) {
	atomic.StoreUint32(&c.control.DoorbellOffset, doorbell.offset)
}

// GetProcessID returns the PID of the channel's process inside the sandbox, or 0 if it is not alive.
func (c *Channel) GetProcessID() int {
	return int(atomic.LoadUint32(&c.control.Owner) & futexTIDMask)
}

// HasEnded reports whether the channel's process has started and has since ended.
func (c *Channel) HasEnded() bool {
	return atomic.LoadUint32(&c.control.Owner)&futexOwnerDied != 0
}

// HasKilledChild returns Control.HasKilledChild.
func (c *Channel) HasKilledChild() bool { return atomic.LoadUint32(&c.control.HasKilledChild) != 0 }

// IsShimWaiting reports whether the shim sleeps.
func (c *Channel) IsShimWaiting() bool { return atomic.LoadUint32(&c.control.IsWaiting) != 0 }

// IsShimBlocked reports whether the shim has run out of commands, although it may not sleep yet.
func (c *Channel) IsShimBlocked() bool {
	return atomic.LoadUint32(&c.control.BlockedTail) == c.commandHead
}

// Buffers is the private memory of a channel.
type Buffers struct{ unsent, received []byte }

// SwapBuffers exchanges the channel's memory for other, unless it has content.
func (c *Channel) SwapBuffers(other *Buffers) {
	if len(c.unsent) == 0 && c.parsedCount == len(c.received) {
		c.unsent, c.received, c.parsedCount, *other = other.unsent[:0], other.received[:0], 0, Buffers{c.unsent, c.received}
	}
}

// Send queues a command until Flush.
func (c *Channel) Send(kind uint16, payload []byte, arguments ...uint64) {
	command := Command{Kind: kind, PayloadSize: uint32(len(payload))}
	copy(command.Arguments[:], arguments)
	c.lastCommand = len(c.unsent)
	c.unsent = append(append(c.unsent, unsafe.Slice((*byte)(unsafe.Pointer(&command)), unsafe.Sizeof(command))...), payload...)
}

// SendSystemCall queues a CommandSystemCall.
func (c *Channel) SendSystemCall(number uint64, arguments ...uint64) {
	all := [1 + event.MaxArgumentCount]uint64{number}
	copy(all[1:], arguments)
	c.Send(CommandSystemCall, nil, all[:]...)
}

// SendArgument queues a copy of content to memory that the script does not use, and returns its
// address, for use as an argument of the next system call. content has at most MaxArgumentSize bytes.
func (c *Channel) SendArgument(content []byte) uint64 {
	c.Send(CommandWrite, content[:min(len(content), MaxArgumentSize)], c.GetArgumentAddress())
	return c.GetArgumentAddress()
}

// MaxArgumentSize bounds the content of SendArgument.
const MaxArgumentSize = 3072

// GetArgumentAddress returns the address that SendArgument uses.
func (c *Channel) GetArgumentAddress() uint64 { return c.GetAddress() + ThreadOffset - MaxArgumentSize }

// Resume lets the script run after the commands that have been queued.
func (c *Channel) Resume() {
	if c.lastCommand < c.sentCount || len(c.unsent) == 0 {
		c.Send(CommandNone, nil)
	}
	c.unsent[c.lastCommand+int(unsafe.Offsetof(Command{}.Resume))] = 1
}

// GetUnsentSize returns the number of queued bytes.
func (c *Channel) GetUnsentSize() int { return len(c.unsent) - c.sentCount }

// Flush is Publish and WakeShim.
func (c *Channel) Flush() bool {
	isPublished := c.Publish()
	if isPublished {
		c.WakeShim()
	}
	return isPublished
}

// WakeShim wakes the shim if it sleeps, which costs the caller 2 to 15 µs.
func (c *Channel) WakeShim() { wakeIfSet(&c.control.IsWaiting) }

// Publish moves as many queued bytes as fit to the shim, and reports whether it moved any.
// A sleeping shim sees them only after WakeShim.
func (c *Channel) Publish() bool {
	if c.sentCount == len(c.unsent) {
		return false
	}
	usedSize := min(c.commandHead-atomic.LoadUint32(&c.control.CommandTail), RingSize)
	pending := c.unsent[c.sentCount:]
	pending = pending[:min(len(pending), int(RingSize-usedSize))]
	if len(pending) == 0 {
		return false
	}
	if usedSize == 0 {
		c.commandBase, c.control.CommandBase = c.commandHead, c.commandHead
	}
	firstPart := copy(c.commands[(c.commandHead-c.commandBase)%RingSize:], pending)
	copy(c.commands, pending[firstPart:])
	c.commandHead += uint32(len(pending))
	c.sentCount += len(pending)
	if c.GetUnsentSize() <= c.sentCount {
		c.unsent = c.unsent[:copy(c.unsent, c.unsent[c.sentCount:])]
		c.lastCommand -= c.sentCount
		c.sentCount = 0
	}
	atomic.StoreUint32(&c.control.CommandHead, c.commandHead)
	return true
}

// RecordWatch tells whether a shim has written bytes that Receive had not read at Reset. It is safe for concurrent use.
type RecordWatch struct {
	head atomic.Pointer[uint32]
	tail atomic.Uint32
}

// Reset makes w watch the channel.
func (w *RecordWatch) Reset(watched *Channel) {
	w.head.Store(&watched.control.CallHead)
	w.tail.Store(watched.callTail)
}

// HasFired reports whether there are such bytes. It must follow a Reset.
func (w *RecordWatch) HasFired() bool { return atomic.LoadUint32(w.head.Load()) != w.tail.Load() }

// Receive parses the next record into record, and reports whether one was complete. The
// buffers are private memory, and valid until the next call.
func (c *Channel) Receive(record *event.Event) (bool, error) {
	for {
		if c.parsedCount < len(c.received) {
			size, err := ring.ParseRecord(c.received[c.parsedCount:], record)
			if err == nil {
				c.parsedCount += size
				return true, nil
			}
			if !errors.Is(err, ring.ErrIncomplete) {
				return false, fmt.Errorf("the replayed process damaged its channel: %w", err)
			}
		}
		size := int(min(atomic.LoadUint32(&c.control.CallHead)-c.callTail, RingSize))
		if size == 0 {
			return false, nil
		}
		if c.parsedCount > 0 {
			c.received, c.parsedCount = c.received[:copy(c.received, c.received[c.parsedCount:])], 0
		}
		firstPart := c.calls[(c.callTail-atomic.LoadUint32(&c.control.CallBase))%RingSize:]
		firstPart = firstPart[:min(size, len(firstPart))]
		c.received = append(append(slices.Grow(c.received, size), firstPart...), c.calls[:size-len(firstPart)]...)
		c.callTail += uint32(size)
		atomic.StoreUint32(&c.control.CallTail, c.callTail)
		if size >= RingSize/2 { // the shim may be waiting for space
			c.WakeShim()
		}
	}
}

// Await sends the queued commands and blocks until a record arrives. The caller must be
// the only waiter on doorbell, which is the one that the channel was allocated with.
func (c *Channel) Await(doorbell *Doorbell, record *event.Event, timeout time.Duration) error {
	const checkInterval = 10 * time.Millisecond
	defer doorbell.Disarm()
	ctx, cancel := stall.WithTimeout(context.Background(), timeout)
	defer cancel()
	for ctx.Err() == nil {
		doorbell.Arm(WakeOnRecord)
		hasEnded := c.HasEnded()
		c.Flush()
		if isReceived, err := c.Receive(record); isReceived || err != nil {
			return err
		}
		if hasEnded {
			return ErrEnded
		}
		doorbell.Wait(checkInterval)
	}
	return fmt.Errorf("the replayed process did not answer within %v", timeout)
}
