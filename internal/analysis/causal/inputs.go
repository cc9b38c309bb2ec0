package causal

import (
	"encoding/binary"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/access"
	"reprise/internal/model/event"
)

// An input has neither a number nor a time. An edge from one starts at the last Entry before it, and an edge to one ends at the next Exit.

// pendingInputs are those since the last Exit.
type pendingInputs struct {
	semaphoreKeys []semaphoreKey
	readable      []*endpoint
}

// addControlInput takes a semctl or an ioctl that succeeded.
func (s *scanner) addControlInput(input *event.Event) {
	const getValueCommand, setValueCommand, setAllCommand = 12, 16, 17
	pending := &s.pendingInputs
	if input.Call == unix.SYS_IOCTL {
		if size := input.Buffers.Find(event.RoleStruct); uint32(input.Arguments[1]) == unix.TIOCINQ && len(size) >= 4 && binary.LittleEndian.Uint32(size) != 0 {
			if polled := s.getEndpoint(s.reader.GetTable().Get(int(input.Arguments[0]))); polled != nil && !isTerminal(polled.description) && !slices.Contains(pending.readable, polled) {
				pending.readable = append(pending.readable, polled)
			}
		}
		return
	}
	switch key, command := s.hashSystemVSemaphore(input.Arguments[0], uint16(input.Arguments[1])), uint8(input.Arguments[2]); {
	case command == setValueCommand || command == setAllCommand:
		if command == setAllCommand {
			key.number = allSemaphores
		}
		s.addSemaphoreRecord(key, datagram{accessTime: accessTime{s.span.LastTime, s.process, s.lastEntry.access}, isCreation: true, isSend: true})
	case command == getValueCommand && !slices.Contains(pending.semaphoreKeys, key):
		pending.semaphoreKeys = append(pending.semaphoreKeys, key)
	}
}

// addPendingInputs takes an access that has exited.
func (s *scanner) addPendingInputs(made *access.Access) {
	for _, key := range s.pendingInputs.semaphoreKeys {
		s.addSemaphoreRecord(key, datagram{accessTime: accessTime{made.Exit.Time, s.process, uint32(made.GetNumber())}, isValueRead: true})
	}
	for _, polled := range s.pendingInputs.readable {
		if made.Description != polled.description || !made.IsReceive() { // which has an edge itself
			polled.noteReady(made)
		}
	}
	s.pendingInputs = pendingInputs{}
}

func (s *scanner) addExcessCheck(path string, device, inode uint64, entry *event.Event) {
	s.addNamedSignal(path, signalLookup, entry.Time, entry.Access)
	s.addStatusSignal(s.hashStatusOfPath([]byte(path)), signalStatusCheck, entry.Time, entry.Access)
	if inode != 0 {
		s.addStatusSignal(s.hashStatusOfInode(device, inode), signalStatusCheck, entry.Time, entry.Access)
		s.addOutputCheck(device, inode, entry.Time, entry.Access)
	}
}
