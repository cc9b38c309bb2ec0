package faultcheck

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"
)

// Sizes from source/script.c.
const (
	batchSize         = 16
	greetingSize      = 88
	messageHeaderSize = 88
	forkPeriod        = 8 * batchSize
	extraThreadCount  = 2
)

// scriptKind is the KIND argument of source/script.c.
type scriptKind uint8

const (
	kindSingle scriptKind = iota
	kindForking
	kindThreaded
	// kindOutput is no script: the rest of the connection is the standard output of the named script.
	kindOutput
	// kindSteal is no script either: the rest of the connection is the stealSamples of the named host.
	kindSteal
)

// anyProcessID is the Result of a call that returns a process ID, which the script does not report.
const anyProcessID = math.MaxInt64

// greeting is a script's first message.
type greeting struct {
	Name                  [47]byte
	Kind                  scriptKind
	LaunchTime, StartTime int64
	Pause                 time.Duration
	FillerSize            int64
	IterationCount        int64
}

// writeHeader starts a connection that carries no access log.
func writeHeader(connection io.Writer, kind scriptKind, name string) error {
	header := greeting{Kind: kind}
	copy(header.Name[:], name)
	return binary.Write(connection, binary.LittleEndian, header)
}

func (g greeting) getName() string { return trimPadding(g.Name[:]) }

func (g greeting) getMessageSize() int { return messageHeaderSize + int(g.FillerSize) }

// message is what a script sends in each iteration, without its filler.
type message struct {
	Time          int64
	CPUTime       time.Duration
	ReceiveResult int32
	IsLast        int32
	Reply         [8]byte
	BlockCount    int32 // voluntary context switches
	Schedstat     [52]byte
}

// getRunQueueTime returns how long the script has been runnable without a processor.
func (m message) getRunQueueTime() time.Duration {
	fields := strings.Fields(trimPadding(m.Schedstat[:]))
	nanoseconds, _ := strconv.ParseInt(fields[1], 10, 64) // the kernel prints three numbers
	return time.Duration(nanoseconds)
}

func trimPadding(field []byte) string { return string(bytes.TrimRight(field, "\x00")) }

// Access is one call that a script made, according to its own access log.
type Access struct {
	Call    string
	Result  int64 // minus errno for a failed call
	Payload []byte
	Time    int64 // of the iteration, on the script's clock
}

// AccessLog is what one script told the reference server.
type AccessLog struct {
	Name string
	// Accesses starts with the greeting. The accesses of the program's start-up precede it.
	Accesses []Access
	// IsComplete reports that the script ended by itself, so that Accesses ends with its exit.
	IsComplete bool

	greeting greeting
	messages []message
}

// GetHost returns the name of the Load that launched the script.
func (a *AccessLog) GetHost() string {
	host, _, _ := strings.Cut(a.Name, ".")
	return host
}

func getAccessLogPath(directory, name string) string {
	return filepath.Join(directory, name+".access-log")
}

func getOutputPath(directory, name string) string { return filepath.Join(directory, name+".stdout") }

// getScriptName returns the script of an access log. Those of children and threads are named SCRIPT+NUMBER.
func getScriptName(accessLogName string) string {
	name, _, _ := strings.Cut(accessLogName, "+")
	return name
}

// ReadAccessLog derives every access of script name from the bytes that the reference server received.
func ReadAccessLog(directory, name string) (*AccessLog, error) {
	contents, err := os.ReadFile(getAccessLogPath(directory, name))
	if err != nil {
		return nil, err
	}
	accessLog := &AccessLog{Name: name}
	if _, err := binary.Decode(contents, binary.LittleEndian, &accessLog.greeting); err != nil {
		return nil, fmt.Errorf("greeting of %s: %w", name, err)
	}
	accessLog.Accesses = []Access{{"sendto", greetingSize, contents[:greetingSize], accessLog.greeting.StartTime}}
	size := accessLog.greeting.getMessageSize()
	for contents = contents[greetingSize:]; len(contents) >= size; contents = contents[size:] {
		var decoded message
		if _, err := binary.Decode(contents, binary.LittleEndian, &decoded); err != nil {
			return nil, fmt.Errorf("message %d of %s: %w", len(accessLog.messages)+1, name, err)
		}
		accessLog.addIteration(decoded, contents[:size])
	}
	return accessLog, nil
}

func (a *AccessLog) addIteration(decoded message, encoded []byte) {
	addAccess := func(call string, payload []byte) {
		a.Accesses = append(a.Accesses, Access{call, int64(len(payload)), payload, decoded.Time})
	}
	a.messages = append(a.messages, decoded)
	addAccess("pread64", []byte(trimPadding(decoded.Schedstat[:])))
	a.Accesses = append(a.Accesses, Access{"recvfrom", int64(decoded.ReceiveResult), decoded.Reply[:max(decoded.ReceiveResult, 0)], decoded.Time})
	addAccess("sendto", encoded)
	if len(a.messages)%batchSize == 0 {
		addAccess("write", fmt.Appendf(nil, "%d\n", decoded.Time))
		addAccess("clock_nanosleep", nil)
	}
	if a.greeting.Kind == kindForking && len(a.messages)%forkPeriod == batchSize {
		for _, call := range []string{"clone", "clone", "wait4", "wait4"} {
			a.Accesses = append(a.Accesses, Access{call, anyProcessID, nil, decoded.Time})
		}
	}
	isExtraThread := a.greeting.Kind == kindThreaded && a.Name != getScriptName(a.Name)
	if a.IsComplete = decoded.IsLast != 0; a.IsComplete && !isExtraThread {
		addAccess("exit_group", nil)
	}
}

// getOutput returns what the script wrote to standard output in its first accessCount accesses.
func (a *AccessLog) getOutput(accessCount int) string {
	var output strings.Builder
	for _, access := range a.Accesses[:max(min(accessCount, len(a.Accesses)), 0)] {
		if access.Call == "write" {
			output.Write(access.Payload)
		}
	}
	return output.String()
}

// measureTail returns the time from Accesses[firstLost] to the last access, or 0 if none is lost.
func (a *AccessLog) measureTail(firstLost int) time.Duration {
	last := len(a.Accesses) - 1
	return time.Duration(a.Accesses[last].Time - a.Accesses[min(firstLost, last)].Time)
}

// listNames returns the base names, without their extension, of the files that match pattern.
func listNames(pattern string) ([]string, error) {
	paths, err := filepath.Glob(pattern)
	for index, path := range paths {
		paths[index] = strings.TrimSuffix(filepath.Base(path), filepath.Ext(path))
	}
	return paths, err
}
