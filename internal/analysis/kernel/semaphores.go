package kernel

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"sort"
	"strings"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"reprise/internal/analysis/infer"
	"reprise/internal/analysis/traffic"
	"reprise/internal/model/access"
	"reprise/internal/model/descriptor"
	"reprise/internal/model/event"
)

// semaphoreKey has the key and the source of a semaphore's records. A POSIX semaphore is number 0 of its own set.
type semaphoreKey struct{ set, number uint64 }

// allSemaphores is the semaphoreKey.number of a SETALL.
const allSemaphores = math.MaxUint64

// semaphoreScanner is the part of a Scanner that follows System V semaphores.
type semaphoreScanner struct {
	// semaphoreAdjustments has what the end of the process adds to each.
	semaphoreAdjustments map[semaphoreKey]int
	// pendingValueReads are the GETVAL calls since the last Entry.
	pendingValueReads []semaphoreKey
}

// addSemaphoreControl takes a semctl that succeeded.
func (s *Scanner) addSemaphoreControl(input *event.Event) {
	const getValueCommand, setValueCommand, setAllCommand = 12, 16, 17
	switch key, command := s.hashSystemVSemaphore(input.Arguments[0], uint16(input.Arguments[1])), uint8(input.Arguments[2]); {
	case command == setValueCommand || command == setAllCommand:
		if command == setAllCommand {
			key.number = allSemaphores
		}
		s.addSemaphoreRecord(key, datagram{accessTime: accessTime{s.span.lastTime, s.process, s.lastEntry.access}, isCreation: true, isSend: true})
	case command == getValueCommand && !slices.Contains(s.pendingValueReads, key):
		s.pendingValueReads = append(s.pendingValueReads, key)
	}
}

func (s *Scanner) addValueReads(entry accessTime) {
	for _, key := range s.pendingValueReads {
		s.addSemaphoreRecord(key, datagram{accessTime: entry, isValueRead: true, isCheck: true})
	}
	s.pendingValueReads = nil
}

// addSemaphoreChange notes a call that adds change to the semaphore with the given key, or waits for zero if change is 0. One that failed has read the value.
func (s *Scanner) addSemaphoreChange(key semaphoreKey, made *access.Access, change int) {
	if made.GetErrno() != 0 {
		s.addSemaphoreRecord(key, datagram{accessTime: accessTime{made.Exit.Time, s.process, uint32(made.GetNumber())}, isValueRead: true})
		return
	}
	if change != 0 {
		s.addSemaphorePost(key, accessTime{made.Entry.Time, s.process, uint32(made.GetNumber())}, max(change, 0))
	}
	if change <= 0 && made.Exit != nil {
		s.addSemaphoreRecord(key, datagram{accessTime: accessTime{made.Exit.Time, s.process, uint32(made.GetNumber())}, amount: uint16(-change)})
	}
}

func (s *Scanner) addSemaphorePost(key semaphoreKey, entry accessTime, amount int) {
	s.addSemaphoreRecord(key, datagram{accessTime: entry, amount: uint16(min(amount, math.MaxUint16)), isSend: true})
}

func (s *Scanner) addSemaphoreRecord(key semaphoreKey, record datagram) {
	record.key, record.source, record.isSemaphore = key.set, key.number, true
	s.datagrams = append(s.datagrams, record)
}

// hashSemaphoreFile ignores the path, since the creator maps a temporary name.
func (s *Scanner) hashSemaphoreFile(file *descriptor.Description) uint64 {
	return infer.CombineHashes(hashInode(s.script, file.Device, file.Inode), stateLocks)
}

// addSemaphoreCreation takes any access. A new mount reuses the numbers of devices and inodes.
func (s *Scanner) addSemaphoreCreation(made *access.Access) {
	if file := made.Description; file != nil && file.OpenFlags&unix.O_EXCL != 0 && file.ID == (descriptor.ID{Access: made.GetNumber(), Process: int32(s.process)}) &&
		strings.HasPrefix(file.Path, event.SemaphorePathPrefix) {
		s.addSemaphoreRecord(semaphoreKey{set: s.hashSemaphoreFile(file)}, datagram{accessTime: accessTime{made.Entry.Time, s.process, uint32(made.GetNumber())}, isCreation: true})
	}
}

// addPOSIXSemaphoreCall identifies a named semaphore by its inode, and another by its address, which only the descendants of one script share.
func (s *Scanner) addPOSIXSemaphoreCall(made *access.Access) {
	key := semaphoreKey{set: infer.CombineHashes(xxhash.Sum64(s.script.ID[:]), made.Entry.Arguments[0])}
	if file := s.reader.GetTable().GetSemaphoreFile(made.Entry.Arguments[0]); file != nil {
		key.set = s.hashSemaphoreFile(file)
	}
	if made.Entry.Call == event.CallSemaphorePost {
		s.addSemaphoreChange(key, made, 1)
	} else if made.Exit != nil {
		s.addSemaphoreChange(key, made, -1)
	}
}

func (s *Scanner) hashSystemVSemaphore(setID uint64, number uint16) semaphoreKey {
	return semaphoreKey{infer.CombineHashes(xxhash.Sum64String(traffic.GetHostScope(s.script)), setID<<16), uint64(number)}
}

func (s *Scanner) addSystemVSemaphoreCall(made *access.Access) {
	const operationSize, undoFlag = 6, 0x1000 // struct sembuf, SEM_UNDO
	for operation := range slices.Chunk(made.Entry.Buffers.Find(event.RoleStruct), operationSize) {
		if len(operation) < operationSize {
			break
		}
		number, change := binary.LittleEndian.Uint16(operation), int(int16(binary.LittleEndian.Uint16(operation[2:])))
		key := s.hashSystemVSemaphore(made.Entry.Arguments[0], number)
		s.addSemaphoreChange(key, made, change)
		if binary.LittleEndian.Uint16(operation[4:])&undoFlag != 0 && made.Exit != nil && made.GetErrno() == 0 {
			if s.semaphoreAdjustments == nil {
				s.semaphoreAdjustments = map[semaphoreKey]int{}
			}
			s.semaphoreAdjustments[key] -= change
		}
	}
}

// undoSemaphoreChanges notes what the kernel does for SEM_UNDO when the process ends.
func (s *Scanner) undoSemaphoreChanges() {
	for key, adjustment := range s.semaphoreAdjustments {
		if adjustment != 0 {
			s.addSemaphorePost(key, s.lastEntry, max(adjustment, 0))
		}
	}
}

// matchSemaphoreSet takes the changes of one set by time. The last SETALL before a change counts as a SETVAL of its semaphore.
func (p *Pass) matchSemaphoreSet(worker int, changes []datagram) {
	var assignments []datagram
	for _, change := range changes {
		if change.source == allSemaphores {
			assignments = append(assignments, change)
		}
	}
	for ofSemaphore := range groupDatagrams(changes, func(change *datagram) uint64 { return change.source }) {
		if assignments != nil {
			ofSemaphore = insertAssignments(ofSemaphore, assignments)
		}
		p.matchSemaphore(worker, ofSemaphore)
	}
}

// insertAssignments returns changes with the last of assignments before each. An assignment has the time of the event before it.
func insertAssignments(changes, assignments []datagram) (merged []datagram) {
	for _, change := range changes {
		if count := sort.Search(len(assignments), func(index int) bool { return assignments[index].time >= change.time }); count > 0 {
			merged, assignments = append(merged, assignments[count-1]), assignments[count:]
		}
		merged = append(merged, change)
	}
	return merged
}

// matchSemaphore takes the changes of one semaphore by time. A send adds its amount, and a receive follows the
// earliest sends that no other receive has used up. A send of 0 is the entry of a decrement, and a receive of 0
// a wait for zero, which follows the latest decrements. The initial value is unknown, so the edges are inferred.
func (p *Pass) matchSemaphore(worker int, changes []datagram) {
	edge := infer.Edge{Label: p.AddChannelLabel("semaphore"), Rule: infer.RuleReleaseAcquire, Confidence: infer.Likely, Basis: infer.BasisAmbiguous}
	var posts []datagram
	decrements, hasReachedZero := map[uint32]accessTime{}, false // by process
	var lastChange, assignment accessTime
	followsAssignment := map[uint32]bool{} // by process
	for _, change := range changes {
		if change.isSend {
			lastChange = change.accessTime
		} else if assignment.access != 0 && !followsAssignment[change.process] {
			followsAssignment[change.process] = true
			p.addAccessEdge(worker, assignment, change.accessTime, infer.Edge{Label: edge.Label, Rule: infer.RuleWriteRead, Confidence: infer.Likely, IsToCheck: change.isCheck})
		}
		switch {
		case change.isValueRead:
			if lastChange != assignment {
				p.addAccessEdge(worker, lastChange, change.accessTime, infer.Edge{Label: edge.Label, Rule: infer.RuleWriteRead, Confidence: infer.Likely, IsToCheck: change.isCheck})
			}
		case change.isCreation:
			if posts = nil; change.isSend { // SETVAL or SETALL
				assignment, followsAssignment = change.accessTime, map[uint32]bool{}
			}
		case change.isSend && change.amount > 0:
			posts = append(posts, change)
		case change.isSend:
			if hasReachedZero {
				clear(decrements)
			}
			decrements[change.process], hasReachedZero = change.accessTime, false
		case change.amount == 0:
			edge.Detail, hasReachedZero = uint64(len(decrements)), true
			for _, process := range slices.Sorted(maps.Keys(decrements)) {
				p.addAccessEdge(worker, decrements[process], change.accessTime, edge)
			}
		}
		for edge.Detail = uint64(len(posts)); !change.isSend && change.amount > 0 && len(posts) > 0; {
			p.addAccessEdge(worker, posts[0].accessTime, change.accessTime, edge)
			taken := min(change.amount, posts[0].amount)
			if change.amount, posts[0].amount = change.amount-taken, posts[0].amount-taken; posts[0].amount == 0 {
				posts = posts[1:]
			}
		}
	}
}
