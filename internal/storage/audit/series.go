package audit

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// A series has at most maxFileCount files, so the log takes at most 96 MiB.
const (
	maxFileCount  = 8
	largeFileSize = 8 << 20
	smallFileSize = 2 << 20
)

// series is the files NAME-NUMBER.jsonl, and the events that they still lack.
type series struct {
	directory, name string
	maxFileSize     int
	hasFailed       bool

	queued    []Event
	lostCount int
}

func (s *series) getPath(number int) string {
	return filepath.Join(s.directory, fmt.Sprintf("%s-%08d.jsonl", s.name, number))
}

// listNumbers returns the sorted numbers of the files.
func (s *series) listNumbers() (numbers []int, _ error) {
	entries, err := os.ReadDir(s.directory)
	for _, entry := range entries {
		var number int
		if _, err := fmt.Sscanf(entry.Name(), s.name+"-%d.jsonl", &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	if slices.Sort(numbers); errors.Is(err, os.ErrNotExist) {
		return nil, nil
	}
	return numbers, err
}

// listUnwritten returns the queued events, and one for those that were lost.
func (s *series) listUnwritten() []Event {
	if s.lostCount == 0 {
		return slices.Clip(s.queued)
	}
	return append(slices.Clip(s.queued), Event{Time: time.Now().UTC(), Action: ActionOverflow, LostCount: s.lostCount})
}

// appendEvents makes events durable. After an error the files may have some of them.
func (s *series) appendEvents(events []Event) error {
	if len(events) == 0 {
		return nil
	}
	// The parent must exist: a store whose data directory was deleted must not create one.
	if err := os.Mkdir(s.directory, 0o700); err != nil && !errors.Is(err, os.ErrExist) {
		return err
	}
	numbers, err := s.listNumbers()
	if len(numbers) == 0 {
		numbers = []int{0}
	}
	for err == nil {
		if events, err = s.fillFile(numbers[len(numbers)-1], events); len(events) == 0 || err != nil {
			break
		}
		numbers = append(numbers, numbers[len(numbers)-1]+1)
		for ; len(numbers) > maxFileCount && err == nil; numbers = numbers[1:] {
			err = os.Remove(s.getPath(numbers[0]))
		}
	}
	return err
}

// fillFile returns the events for which a file has no room.
func (s *series) fillFile(number int, events []Event) (remaining []Event, err error) {
	file, err := os.OpenFile(s.getPath(number), os.O_RDWR|os.O_APPEND|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, file.Close()) }()
	status, err := file.Stat()
	if err != nil {
		return nil, err
	}
	var lines bytes.Buffer
	var lastByte [1]byte
	if count, _ := file.ReadAt(lastByte[:], status.Size()-1); count == 1 && lastByte[0] != '\n' { // after a crash
		lines.WriteByte('\n')
	}
	for ; len(events) > 0; events = events[1:] {
		line, _ := json.Marshal(&events[0]) // cannot fail for these types
		if size := int(status.Size()) + lines.Len(); size > 0 && size+len(line) >= s.maxFileSize {
			break
		}
		lines.Write(append(line, '\n'))
	}
	_, err = file.Write(lines.Bytes())
	return events, errors.Join(err, file.Sync())
}

// parseEvents skips the lines that a crash has cut.
func parseEvents(content []byte) (events []Event) {
	for line := range bytes.Lines(content) {
		if event := (Event{}); json.Unmarshal(line, &event) == nil && event.Action != "" {
			events = append(events, event)
		}
	}
	return events
}
