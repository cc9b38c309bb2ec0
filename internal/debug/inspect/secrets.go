package inspect

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"reprise/internal/analysis/protocol/proxy"
	"reprise/internal/base/cmdline"
	"reprise/internal/base/parallel"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
	"reprise/internal/model/masking"
)

// A pattern recognizes a secret only in its context, such as "AUTH" or "password=". To mask it also
// where a server echoes it or another script prints it, the engine must know every secret of the
// recording before it shows any text. Finding them reads all events, so that is done once: the
// stores publish the list beside the pack of a large recording, and otherwise it is cached.

// secretRulesVersion must increase when the code finds other secrets in the same recording, unless a pattern has changed too.
const secretRulesVersion = 31

// Secret is a confidential value and its first occurrence in a process.
type Secret struct {
	Value        string
	ProcessIndex int
	Access       uint64
	// Source is a raw text such as "environment variable DB_PASSWORD" or "sent to 10.0.0.1:6379".
	Source string
}

// publishedFileOwner is a log, such as a recording.Recording, for which the stores may have derived files.
type publishedFileOwner interface {
	OpenPublishedFile(ctx context.Context, name string) (*io.SectionReader, error)
}

// partialSourceOwner is a log that may have only some scripts of other logs, all of whose secrets it must mask.
type partialSourceOwner interface{ ListPartialSources() []event.Log }

// GetSecretsFileName returns the name under which the stores publish what WriteSecrets writes.
func GetSecretsFileName() string {
	return fmt.Sprintf("secrets-%d-%08x", secretRulesVersion, masking.HashSecretPatterns())
}

// WriteSecrets reads all of log, and writes its secrets to output.
func WriteSecrets(ctx context.Context, log event.Log, output io.Writer) error {
	secrets, err := newEngine(log).findAllSecrets(ctx)
	if err != nil {
		return err
	}
	return gob.NewEncoder(output).Encode(secrets)
}

// AddRecordedSecrets makes formatter mask the secrets of log.
func AddRecordedSecrets(ctx context.Context, formatter *display.Formatter, log event.Log) error {
	engine, err := NewEngine(ctx, log, *formatter)
	*formatter = engine.Formatter
	return err
}

func (e *Engine) learnSecrets(ctx context.Context) (err error) {
	e.Secrets, err = loadCached(e, "secrets", func() ([]Secret, error) {
		if secrets, isPublished := e.fetchPublishedSecrets(ctx); isPublished {
			return secrets, nil
		}
		return e.findAllSecrets(ctx)
	})
	if err != nil {
		return fmt.Errorf("find the secrets to mask, which --reveal skips: %w", err)
	}
	if combined, isCombined := e.Log.(partialSourceOwner); isCombined {
		bySource, err := parallel.MapSlice(ctx, combined.ListPartialSources(), listAllSecrets)
		if e.sourceSecrets = slices.Concat(bySource...); err != nil {
			return err
		}
	}
	var values []string
	for _, secret := range slices.Concat(e.Secrets, e.sourceSecrets) {
		values = append(values, secret.Value)
	}
	e.Formatter.AddSecrets(values)
	return nil
}

func listAllSecrets(ctx context.Context, log event.Log) ([]Secret, error) {
	engine := newEngine(log)
	err := engine.learnSecrets(ctx)
	return slices.Concat(engine.Secrets, engine.sourceSecrets), err
}

func (e *Engine) fetchPublishedSecrets(ctx context.Context) (secrets []Secret, isPublished bool) {
	owner, isOwner := e.Log.(publishedFileOwner)
	if !isOwner {
		return nil, false
	}
	file, err := owner.OpenPublishedFile(ctx, GetSecretsFileName())
	if err != nil || gob.NewDecoder(file).Decode(&secrets) != nil {
		return nil, false
	}
	return secrets, !slices.ContainsFunc(secrets, func(secret Secret) bool { return uint(secret.ProcessIndex) >= uint(len(e.Processes)) })
}

func (e *Engine) findAllSecrets(ctx context.Context) ([]Secret, error) {
	secretsByProcess, err := parallel.MapSlice(ctx, e.ListProcessIndexes(), func(ctx context.Context, processIndex int) ([]Secret, error) {
		collector := newSecretCollector(processIndex, &e.Processes[processIndex])
		err := e.VisitRecords(ctx, processIndex, func(record *Record) (bool, error) { return true, collector.addRecord(ctx, record) })
		return collector.secrets, err
	})
	return slices.Concat(secretsByProcess...), err
}

// LocateSecrets returns where the processes handled those of candidates that they do not identify as secrets themselves.
// Those of the runs that the log has only in part are always candidates. The results have no Value.
func (e *Engine) LocateSecrets(ctx context.Context, candidates []Secret) ([]Secret, error) {
	values := map[string]bool{}
	for _, secret := range slices.Concat(candidates, e.sourceSecrets) {
		values[secret.Value] = true
	}
	for _, secret := range e.Secrets {
		delete(values, secret.Value)
	}
	if len(values) == 0 {
		return nil, nil
	}
	var foreign display.Formatter
	foreign.AddSecrets(slices.Collect(maps.Keys(values)))
	mapped := mappedFileSearch[bool]{log: e.Log, search: foreign.HasKnownSecret}
	secretsByProcess, err := parallel.MapSlice(ctx, e.ListProcessIndexes(), func(ctx context.Context, processIndex int) (secrets []Secret, err error) {
		isListed := map[string]bool{}
		err = e.VisitRecords(ctx, processIndex, func(record *Record) (_ bool, err error) {
			addSource := func(source string) {
				if !isListed[source] {
					isListed[source], secrets = true, append(secrets, Secret{ProcessIndex: processIndex, Access: record.AccessNumber, Source: source})
				}
			}
			if isMapped, err := mapped.searchRecord(ctx, record); err != nil {
				return false, err
			} else if isMapped {
				addSource(describeSource(record))
			}
			payload := record.GetPlaintext()
			if record.Access != nil {
				for role, content := range record.Access.Entry.Buffers.All() {
					if name, _, _ := bytes.Cut(content, []byte("=")); role == event.RoleEnvironment && foreign.HasKnownSecret(content) {
						addSource("environment variable " + string(name))
					} else if role == event.RoleArgument && foreign.HasKnownSecret(content) {
						addSource("command line")
					} else if role == event.RolePath && foreign.HasKnownSecret(content) {
						addSource("file name")
					}
				}
				payload, err = record.Access.ReadPayload(ctx)
			}
			if len(payload) > 0 && foreign.HasKnownSecret(slices.Concat(record.preceding, payload)) && !isRuntimePath(record.GetTarget()) {
				addSource(describeSource(record))
			}
			return true, err
		})
		return secrets, err
	})
	return slices.Concat(secretsByProcess...), err
}

// secretCollector lists the distinct secrets of one process.
type secretCollector struct {
	processIndex int
	secrets      []Secret
	isSeen       map[string]bool
	scanners     map[exchangeKey]*httpSecretScanner
	isShell      bool
}

func newSecretCollector(processIndex int, process *event.Process) *secretCollector {
	collector := &secretCollector{processIndex: processIndex, isSeen: map[string]bool{}, scanners: map[exchangeKey]*httpSecretScanner{}}
	collector.addValues(0, "command line", masking.ListArgvSecrets(process.Argv))
	return collector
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
	c.isShell = record.isInShell(c.isShell)
	switch {
	case record.Event != nil && record.Event.Kind == event.KindEnd:
		start := len(c.secrets)
		for key := range c.scanners {
			c.closeScanner(record, key)
		}
		slices.SortFunc(c.secrets[start:], func(first, second Secret) int { return strings.Compare(first.Value, second.Value) })
	case record.Access == nil:
		var values []string
		if values, err = record.reader.mappedSecrets.searchRecord(ctx, record); len(values) > 0 {
			c.addValues(record.AccessNumber, describeSource(record), values)
		}
	case record.Access.Entry.Call == unix.SYS_CLOSE && record.Description != nil:
		c.closeScanner(record, exchangeKey{id: record.Description.ID})
		c.closeScanner(record, exchangeKey{id: record.Description.ID, isPlaintext: true})
	case record.Access.Entry.Call.IsExec():
		c.addExec(record)
	case record.Access.IsSend() || record.Access.IsReceive() || record.Access.Entry.Call.IsKernelTransfer():
		if isCode = record.IsCodeLoading(); !isCode || !isRuntimePath(record.GetTarget()) {
			isCode = isCode && !isInstalledData(record.GetTarget())
			payload, err = record.Access.ReadPayload(ctx)
		}
		err = errors.Join(err, c.addModuleSource(ctx, record))
	}
	if len(payload) == 0 || isCode && bytes.IndexByte(payload, 0) >= 0 { // a compiled program
		return err
	}
	isCode = isCode || record.GetStreamName() != "" || bytes.HasPrefix(payload, []byte("#!"))
	values := masking.ListPayloadSecrets(payload, isCode)
	if isCode && c.isShell && record.GetStreamName() == "" {
		values = append(values, masking.ListShellSecrets(payload)...)
	}
	if password := proxy.FindPassword(record.answered, payload); password != "" {
		values = append(values, password)
	}
	if record.continuesMessage {
		values = append(values, masking.ListContinuedSecrets(record.preceding, payload, isCode)...)
	}
	if values = append(values, masking.ListReplySecrets(record.answered, payload)...); record.isSecret() {
		values = append(values, listAnswerValues(payload, record.isSend() && !record.continuesMessage)...)
	}
	if len(values) > 0 {
		c.addValues(record.AccessNumber, describeSource(record), values)
	}
	c.addEncodedPayload(record, payload)
	return err
}

func (c *secretCollector) addExec(record *Record) {
	var argv []string
	for role, content := range record.Access.Entry.Buffers.All() {
		switch role {
		case event.RoleArgument:
			argv = append(argv, string(content))
			c.addValues(record.AccessNumber, "command line", masking.ListPayloadSecrets(content, true))
			if cmdline.IsShell(argv[0]) {
				c.addValues(record.AccessNumber, "command line", masking.ListShellSecrets(content))
			}
		case event.RoleEnvironment:
			name, _, _ := bytes.Cut(content, []byte("="))
			if values := masking.ListVariableSecrets(string(content)); len(values) > 0 {
				c.addValues(record.AccessNumber, "environment variable "+string(name), values)
			}
		}
	}
	c.addValues(record.AccessNumber, "command line", masking.ListArgvSecrets(argv))
}

// listAnswerValues returns the secret in the answer to a password prompt or to a query for a secret.
// It is the last line, which in Redis's protocol follows the line with its length. Unless it directly follows
// the prompt, a line of several words is more likely a message, such as the banner that follows a login.
func listAnswerValues(answer []byte, followsPrompt bool) []string {
	answer = bytes.TrimRight(answer, "\r\n\x00")
	value := string(answer[bytes.LastIndexByte(answer, '\n')+1:])
	if !masking.IsPlausibleSecret(value) || !followsPrompt &&
		(strings.ContainsAny(value, " \t") || strings.HasSuffix(value, ":")) {
		return nil
	}
	return []string{value}
}

func describeSource(record *Record) string {
	switch {
	case record.getMappedPath() != "":
		return "mapped from " + record.getMappedPath()
	case record.isMappedChange():
		return "read from a mapped file or shared memory"
	case record.isSend():
		return fmt.Sprint("sent to ", record.GetTarget())
	default:
		return fmt.Sprint("read from ", record.GetTarget())
	}
}
