package inspect

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"reprise/internal/base/parallel"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// A pattern recognizes a secret only in its context, such as "AUTH" or "password=". To mask it
// also where a server echoes it or a script prints it, the engine first learns the values from the
// recording. A recording of up to earlyRecordBudget events is read whole. Of a larger one the engine
// reads the start of every process, where scripts log in, and a whole script before it shows any of it.
const (
	earlyRecordBudget   = 2_000_000
	minEarlyRecordCount = 1000
	allRecords          = math.MaxInt
)

// Secret is a confidential value and its first occurrence in a process.
type Secret struct {
	Value        string `json:"-"`
	ProcessIndex int    `json:"-"`
	Access       uint64 `json:"access"`
	// Source is a raw text such as "environment variable DB_PASSWORD" or "sent to 10.0.0.1:6379".
	Source string `json:"source"`
}

// scriptSecrets is shared by the processes of a script.
type scriptSecrets struct {
	processIndexes []int
	mutex          sync.Mutex
	isLearned      bool
}

// AddRecordedSecrets makes formatter mask the secrets that the processes handled.
func AddRecordedSecrets(ctx context.Context, formatter *display.Formatter, log event.Log, processIndexes []int) error {
	if formatter.Reveal {
		return nil
	}
	secrets, err := ListSecrets(ctx, log, processIndexes)
	formatter.AddSecrets(listSecretValues(secrets))
	return err
}

// ListSecrets returns the secrets that the processes handled, in the order of the processes.
func ListSecrets(ctx context.Context, log event.Log, processIndexes []int) ([]Secret, error) {
	engine, err := NewEngine(ctx, log, display.Formatter{Reveal: true})
	if err != nil {
		return nil, err
	}
	return engine.listAllSecrets(ctx, processIndexes)
}

func listSecretValues(secrets []Secret) []string {
	values := map[string]bool{}
	for _, secret := range secrets {
		values[secret.Value] = true
	}
	return slices.Collect(maps.Keys(values))
}

func (e *Engine) learnEarlySecrets(ctx context.Context) error {
	if e.Formatter.Reveal {
		return nil
	}
	var eventCount uint64
	for _, process := range e.Processes {
		eventCount += process.EventCount
	}
	maxRecordCount := allRecords
	if eventCount > earlyRecordBudget {
		maxRecordCount = max(earlyRecordBudget/len(e.Processes), minEarlyRecordCount)
		e.groupByScript()
	}
	values, err := loadCached(e, "secrets", func() ([]string, error) {
		secretsByProcess, err := parallel.MapSlice(ctx, e.ListProcessIndexes(), func(ctx context.Context, processIndex int) ([]Secret, error) {
			return e.findSecrets(ctx, processIndex, maxRecordCount)
		})
		return listSecretValues(slices.Concat(secretsByProcess...)), err
	})
	e.Formatter.AddSecrets(values)
	return err
}

func (e *Engine) groupByScript() {
	e.scriptSecrets = make([]*scriptSecrets, len(e.Processes))
	for index, process := range e.Processes {
		script := &scriptSecrets{}
		if process.Parent != event.NoParent {
			script = e.scriptSecrets[process.Parent]
		}
		script.processIndexes, e.scriptSecrets[index] = append(script.processIndexes, index), script
	}
}

// LearnSecrets makes Formatter mask every secret of the script that a process belongs to.
// VisitRecords, VisitRequests and LoadCachedForProcess call it.
func (e *Engine) LearnSecrets(ctx context.Context, processIndex int) error {
	if e.scriptSecrets == nil {
		return nil
	}
	script := e.scriptSecrets[processIndex]
	script.mutex.Lock()
	defer script.mutex.Unlock()
	if script.isLearned {
		return nil
	}
	secrets, err := e.listAllSecrets(ctx, script.processIndexes)
	e.Formatter.AddSecrets(listSecretValues(secrets))
	script.isLearned = err == nil
	return err
}

func (e *Engine) listAllSecrets(ctx context.Context, processIndexes []int) ([]Secret, error) {
	secretsByProcess, err := parallel.MapSlice(ctx, processIndexes, func(ctx context.Context, processIndex int) ([]Secret, error) {
		return loadCachedIfLong(ctx, e, "secrets", processIndex, func(ctx context.Context, processIndex int) ([]Secret, error) {
			return e.findSecrets(ctx, processIndex, allRecords)
		})
	})
	return slices.Concat(secretsByProcess...), err
}

// findSecrets reads the first maxRecordCount records of a process.
func (e *Engine) findSecrets(ctx context.Context, processIndex, maxRecordCount int) ([]Secret, error) {
	collector := secretCollector{processIndex: processIndex, isSeen: map[string]bool{}}
	collector.addValues(0, "command line", display.ListArgvSecrets(e.Processes[processIndex].Argv))
	err := e.readRecords(ctx, processIndex, func(record *Record) (bool, error) {
		maxRecordCount--
		return maxRecordCount > 0, collector.addRecord(ctx, record)
	})
	return collector.secrets, err
}

// secretCollector lists the distinct secrets of one process.
type secretCollector struct {
	processIndex int
	secrets      []Secret
	isSeen       map[string]bool
}

func (c *secretCollector) addValues(accessNumber uint64, source string, values []string) {
	for _, value := range values {
		if value != "" && !c.isSeen[value] {
			c.isSeen[value] = true
			c.secrets = append(c.secrets, Secret{Value: value, ProcessIndex: c.processIndex, Access: accessNumber, Source: source})
		}
	}
}

func (c *secretCollector) addRecord(ctx context.Context, record *Record) (err error) {
	payload, isCode := record.GetPlaintext(), false
	switch {
	case record.Access == nil:
	case record.Access.Entry.Call == unix.SYS_EXECVE || record.Access.Entry.Call == unix.SYS_EXECVEAT:
		c.addExec(record)
	case record.Access.IsSend() || record.Access.IsReceive():
		if isCode = record.IsCodeLoading(); !isCode || !IsLibraryPath(record.GetTarget()) && isSourcePath(record.GetTarget()) {
			payload, err = record.Access.ReadPayload(ctx)
		}
	}
	if len(payload) == 0 {
		return err
	}
	values := display.ListPayloadSecrets(payload, isCode || record.GetStreamName() != "" || bytes.HasPrefix(payload, []byte("#!")))
	if record.isSecret() {
		values = append(values, listAnswerValues(payload)...)
	}
	if len(values) > 0 {
		c.addValues(record.AccessNumber, describeSource(record), values)
	}
	return err
}

func (c *secretCollector) addExec(record *Record) {
	var argv []string
	for role, content := range record.Access.Entry.Buffers.All() {
		switch role {
		case event.RoleArgument:
			argv = append(argv, string(content))
			c.addValues(record.AccessNumber, "command line", display.ListPayloadSecrets(content, true))
		case event.RoleEnvironment:
			name, _, _ := bytes.Cut(content, []byte("="))
			if values := display.ListVariableSecrets(string(content)); len(values) > 0 {
				c.addValues(record.AccessNumber, "environment variable "+string(name), values)
			}
		}
	}
	c.addValues(record.AccessNumber, "command line", display.ListArgvSecrets(argv))
}

// listAnswerValues returns the secret in the answer to a password prompt or to a query for a secret.
// It is the last line, which in Redis's protocol follows the line with its length. A line of
// several words is more likely a message, such as the banner that follows a login.
func listAnswerValues(answer []byte) []string {
	answer = bytes.TrimRight(answer, "\r\n\x00")
	value := string(answer[bytes.LastIndexByte(answer, '\n')+1:])
	if !display.IsPlausibleSecret(value) || strings.ContainsAny(value, " \t") || strings.HasSuffix(value, ":") {
		return nil
	}
	return []string{value}
}

func describeSource(record *Record) string {
	if record.isSend() {
		return fmt.Sprint("sent to ", record.GetTarget())
	}
	return fmt.Sprint("read from ", record.GetTarget())
}
