package tracecheck

import (
	"bytes"
	"fmt"
	"slices"
	"strconv"
)

// AccessLister returns the output of `dump RUN --json accessRange`.
type AccessLister func(accessRange string) ([]byte, error)

const (
	// pageSize is the number of accesses that one call of an AccessLister requests.
	pageSize           = 1 << 14
	maxCachedPageCount = 1024
)

// listedAccess is a row of an AccessLister. It is zero for an access that has none.
type listedAccess struct {
	thread, peer              string
	hasReceived, neverReturns bool
	sentSize                  int
}

type accessID struct{ process, access uint32 }

var (
	receiveCalls = []string{"read", "readv", "recvfrom", "recvmsg", "recvmmsg"}
	sendCalls    = []string{"write", "writev", "sendto", "sendmsg", "sendmmsg", "sendfile"}
)

// findAccess sets listError if the AccessLister fails.
func (c *checker) findAccess(id accessID) listedAccess {
	first := accessID{id.process, id.access - id.access%pageSize}
	if c.pages[first] == nil && c.listAccesses != nil && c.listError == nil {
		if c.pages == nil || len(c.pages) == maxCachedPageCount {
			c.pages = map[accessID][]listedAccess{}
		}
		c.pages[first], c.listError = c.readPage(first)
	}
	if page := c.pages[first]; page != nil {
		return page[id.access%pageSize]
	}
	return listedAccess{}
}

func (c *checker) readPage(first accessID) ([]listedAccess, error) {
	rows, err := c.listAccesses(fmt.Sprintf("%s:%d-%d", c.processes[first.process].name, max(first.access, 1), first.access+pageSize-1))
	if err != nil {
		return nil, fmt.Errorf("list of accesses: %w", err)
	}
	page := make([]listedAccess, pageSize)
	for row := range bytes.Lines(rows) {
		number, _ := strconv.ParseUint(string(findField(row, `"access":`)), 10, 32) // 0 for a gap
		resultText := string(findField(row, `"result":`))
		result, _ := strconv.Atoi(resultText)
		call := string(findField(row, `"call":"`))
		sentSize := 0
		if slices.Contains(sendCalls, call) {
			sentSize = max(result, 0)
		}
		if number != 0 {
			page[number%pageSize] = listedAccess{
				thread: string(findField(row, `"thread":`)), peer: string(findField(row, `"peer":"`)),
				hasReceived: result > 0 && slices.Contains(receiveCalls, call), neverReturns: resultText == "null",
				sentSize: sentSize,
			}
		}
	}
	return page, nil
}

// findReply returns the first access up to lastAccess in which the thread of send received from the same peer, or 0.
func (c *checker) findReply(send accessID, lastAccess uint32) uint32 {
	expected := c.findAccess(send)
	if !c.usesReplies || expected.peer == "" || expected.hasReceived {
		return 0
	}
	expected.hasReceived, expected.sentSize = true, 0
	for access := send.access + 1; access <= lastAccess; access++ {
		if c.findAccess(accessID{send.process, access}) == expected {
			return access
		}
	}
	return 0
}

// isPartOfReply reports whether access is the result of findReply, or a later receive of the same thread from the same
// peer with no send to that peer between them. A long reply takes several receives.
func (c *checker) isPartOfReply(send accessID, access uint32) bool {
	first := c.findReply(send, access)
	if first == 0 {
		return false
	}
	receive := c.findAccess(accessID{send.process, first})
	for between := first + 1; between < access; between++ {
		listed := c.findAccess(accessID{send.process, between})
		if listed.sentSize > 0 && listed.thread == receive.thread && listed.peer == receive.peer {
			return false
		}
	}
	return c.findAccess(accessID{send.process, access}) == receive
}
