package shimtest

import (
	"fmt"
	"os"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"reprise/internal/capture/ring"
	"reprise/internal/capture/sites"
	"reprise/internal/model/event"
)

// sentFiles keeps the files whose descriptors the shim sends, until the garbage collector closes them.
type sentFiles struct{ byInode sync.Map }

func (s *sentFiles) addFile(request sites.Request, sent *os.File, _ uint32) {
	var status unix.Stat_t
	if request == sites.RequestScan || unix.Fstat(int(sent.Fd()), &status) != nil {
		return
	}
	if file, err := os.Open(getDescriptorPath(sent)); err == nil {
		s.byInode.LoadOrStore(status.Ino, file)
	}
}

// waitForPath returns "" if the file does not arrive within a minute.
func (s *sentFiles) waitForPath(inode uint64) string {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if file, exists := s.byInode.Load(inode); exists {
			return getDescriptorPath(file.(*os.File))
		}
	}
	return ""
}

func getDescriptorPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// replaceFileRange returns the buffers of e without a ring.FileRange, and with the payload that the shim has omitted.
func (s *sentFiles) replaceFileRange(e *event.Event) event.Buffers {
	location, rest, exists := ring.CutFileRange(e)
	if !exists || len(rest) != 0 {
		return rest
	}
	payload := make([]byte, e.Result)
	if file, err := os.Open(s.waitForPath(location.Inode)); err == nil {
		defer file.Close()
		_, _ = file.ReadAt(payload, location.Offset) // a failure fails the replay
	}
	return rest.Append(event.RolePayload, payload)
}
