package descriptor

import (
	"encoding/binary"
	"maps"

	"golang.org/x/sys/unix"

	"reprise/internal/model/event"
)

// interestList holds the last registration of each descriptor number with one epoll instance.
type interestList struct {
	byUserData map[uint64]registration
	userData   map[int]uint64 // by descriptor
}

// registration names a description, which epoll goes on reporting when its descriptor has been closed and a duplicate has not.
type registration struct {
	number int
	id     ID
}

func (l *interestList) clone() *interestList {
	if l == nil {
		return nil
	}
	return &interestList{maps.Clone(l.byUserData), maps.Clone(l.userData)}
}

func (l *interestList) isEqual(other *interestList) bool {
	return l == other || l != nil && other != nil && maps.Equal(l.byUserData, other.byUserData) && maps.Equal(l.userData, other.userData)
}

func (t *Table) applyEpollControl(entry *event.Event) {
	const userDataOffset = 4 // in the packed struct epoll_event
	epoll, number := t.getHandle(int(entry.Arguments[0])), int(entry.Arguments[2])
	if epoll == nil {
		return
	}
	if epoll.interests == nil {
		epoll.interests = &interestList{map[uint64]registration{}, map[int]uint64{}}
	}
	list := epoll.interests
	if previous := list.userData[number]; list.byUserData[previous].number == number {
		delete(list.byUserData, previous)
	}
	content, target := entry.Buffers.Find(event.RoleStruct), t.Get(number)
	if entry.Arguments[1] != unix.EPOLL_CTL_DEL && len(content) >= userDataOffset+8 && target != nil {
		userData := binary.LittleEndian.Uint64(content[userDataOffset:])
		list.byUserData[userData], list.userData[number] = registration{number, target.ID}, userData
	}
}

// GetRegistered returns the description that an epoll instance reports as userData. It is nil
// if that is unknown, or if the descriptor under which it was registered has been closed.
func (t *Table) GetRegistered(epollNumber int, userData uint64) *Description {
	epoll := t.getHandle(epollNumber)
	if epoll == nil || epoll.interests == nil {
		return nil
	}
	registered, isRegistered := epoll.interests.byUserData[userData]
	if current := t.Get(registered.number); isRegistered && current != nil && current.ID == registered.id {
		return current
	}
	return nil
}
