package report

import (
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyASlowCommandLogsItsPhases(t *testing.T) {
	const opening = "reprise: progress: opening: 1.1 s\n"
	for name, test := range map[string]struct {
		isLarge, showsOutput bool
		duration             time.Duration
		expected             string
	}{
		"quick":                  {isLarge: true, duration: 3 * time.Second},
		"slow on a small run":    {duration: 50 * time.Second},
		"with output of scripts": {isLarge: true, showsOutput: true, duration: 50 * time.Second},
		"slow on a large run": {isLarge: true, duration: 15 * time.Second, expected: opening + "reprise: progress: replaying: 4.0 s so far\n" +
			"reprise: progress: replaying: 14.0 s so far\nreprise: progress: replaying: 15.0 s\n"},
	} {
		synctest.Test(t, func(t *testing.T) {
			output, err := os.Create(filepath.Join(t.TempDir(), "stderr"))
			if err != nil {
				t.Fatal(err)
			}
			defer output.Close()
			progress := &Progress{Output: output}
			progress.Show(func() string { return "opening" })
			if test.isLarge {
				progress.ExpectDelay()
			}
			time.Sleep(1100 * time.Millisecond)
			progress.Clear()
			progress.Show(func() string { return "too short to be listed" })
			if test.showsOutput {
				progress.StopLog()
			}
			progress.Show(func() string { return "replaying 1(first part)" })
			time.Sleep(time.Second)
			progress.Show(func() string { return "replaying" })
			time.Sleep(test.duration - time.Second + time.Millisecond)
			progress.Clear()
			if actual, err := os.ReadFile(output.Name()); err != nil || string(actual) != test.expected {
				t.Errorf("%s: the log is %q with error %v, expected %q", name, actual, err, test.expected)
			}
		})
	}
}
