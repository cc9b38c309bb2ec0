package store

import (
	"testing"
	"time"
	"unsafe"
)

// readSteppedClock returns what time.Now would if the wall clock were off by offset. Package time cannot move one of its two readings alone.
func readSteppedClock(offset time.Duration) time.Time {
	moment := time.Now().Add(offset)
	const monotonicWord = 1
	(*[2]int64)(unsafe.Pointer(&moment))[monotonicWord] -= int64(offset)
	return moment
}

func TestArchivedAgesSurviveAClockThatWasWrongAtTheStart(t *testing.T) {
	const week = 7 * 24 * time.Hour
	for _, offset := range []time.Duration{-week, week} {
		stepped, correct := &environment{startTime: readSteppedClock(offset)}, &environment{startTime: time.Now()}
		if stepped.startTime.Sub(correct.startTime).Abs() > week/2 {
			t.Fatal("readSteppedClock has moved the monotonic reading")
		}
		for description, testCase := range map[string]struct {
			writer, reader *environment
			writeTime      time.Time
		}{
			"written after the correction, and read after a restart":  {stepped, correct, time.Now()},
			"written before the correction, and read after a restart": {stepped, correct, stepped.startTime},
			"written before the correction, and read after it":        {stepped, stepped, stepped.startTime},
			"written by an earlier process":                           {correct, stepped, time.Now()},
			"archived from the file of an earlier process":            {stepped, stepped, time.Now().Round(0)},
		} {
			archived := decodeArchived((&archivedObject{writeTime: testCase.writer.encodeTime(testCase.writeTime)}).encode())
			if age := time.Since(testCase.reader.decodeTime(archived.writeTime)); age.Abs() > week/2 {
				t.Errorf("offset %v: an object that was %s has the age %v, expected about 0", offset, description, age)
			}
		}
		// A later step of the clock changes no age of what this process has written.
		written := correct.decodeTime(correct.encodeTime(time.Now()))
		if age := readSteppedClock(offset).Sub(written); age.Abs() > week/2 {
			t.Errorf("after a step of %v the age is %v, expected about 0", offset, age)
		}
	}
}
