package inspect

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/model/descriptor"
	"reprise/internal/model/display"
	"reprise/internal/model/event"
)

// AddRecordedSecrets makes formatter mask the secrets with which the processes were started.
func AddRecordedSecrets(ctx context.Context, formatter *display.Formatter, log event.Log, processIndexes []int) error {
	if formatter.Reveal {
		return nil
	}
	secrets, err := listStartSecrets(ctx, log, processIndexes)
	formatter.AddSecrets(secrets)
	return err
}

// listStartSecrets returns the secrets in the command and environment of each process, so
// that they are also masked in protocols that no pattern recognizes. It reads only the
// first batch of events, which has the execve of a script and of almost every child.
func listStartSecrets(ctx context.Context, log event.Log, processIndexes []int) ([]string, error) {
	processes, openEvents := log.ListProcesses(), log.OpenEvents
	if transient, isTransient := log.(event.TransientLog); isTransient {
		openEvents = transient.OpenTransientEvents
	}
	secretsByProcess, err := MapInParallel(ctx, processIndexes, func(ctx context.Context, processIndex int) ([]string, error) {
		reader, err := openEvents(ctx, processIndex)
		if err != nil {
			return nil, err
		}
		defer reader.Close()
		events, err := reader.ReadBatch()
		secrets := display.ListArgvSecrets(processes[processIndex].Argv)
		for index := range events {
			for role, content := range events[index].Buffers.All() {
				if role == event.RoleEnvironment {
					secrets = append(secrets, display.ListVariableSecrets(string(content))...)
				}
			}
		}
		return secrets, ignoreEOF(err)
	})
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(secretsByProcess...)))), err
}

// exchange is the end of the last payload in each direction of one description.
type exchange struct{ sent, received []byte }

// exchangeKey separates the TLS plaintext of a description from its ciphertext.
type exchangeKey struct {
	id    descriptor.ID
	isTLS bool
}

// exchangeTable links each payload of a process to the one that it answers.
type exchangeTable struct {
	byKey map[exchangeKey]*exchange
	// last is the element of lastKey, or nil.
	lastKey exchangeKey
	last    *exchange
}

func (t *exchangeTable) getExchange(key exchangeKey) *exchange {
	if t.last != nil && t.lastKey == key {
		return t.last
	}
	if t.lastKey, t.last = key, t.byKey[key]; t.last == nil {
		if t.last = (&exchange{}); t.byKey == nil {
			t.byKey = map[exchangeKey]*exchange{}
		}
		t.byKey[key] = t.last
	}
	return t.last
}

// addRecord sets record.answered.
func (t *exchangeTable) addRecord(record *Record) {
	if record.Description == nil || record.Description.Kind == descriptor.KindFile {
		return
	}
	key, payload := exchangeKey{record.Description.ID, record.Access == nil}, record.GetPlaintext()
	switch recorded := record.Access; {
	case recorded == nil:
	case recorded.Entry.Call == unix.SYS_CLOSE:
		delete(t.byKey, key)
		delete(t.byKey, exchangeKey{key.id, true})
		t.last = nil
	case recorded.IsSend():
		payload = recorded.Entry.Buffers.Find(event.RolePayload)
	case recorded.IsReceive() && recorded.Exit != nil:
		payload = recorded.Exit.Buffers.Find(event.RolePayload)
	}
	if len(payload) == 0 {
		return
	}
	if last, tail := t.getExchange(key), display.GetTail(payload); record.isSend() {
		record.answered, last.sent = last.received, append(last.sent[:0], tail...)
	} else {
		record.answered, last.received = last.sent, append(last.received[:0], tail...)
	}
}

func (r *Record) isSend() bool {
	return r.GetCall() == event.CallTLSWrite || r.Access != nil && r.Access.IsSend()
}

// isSecret reports whether the payload answers a password prompt, or a query for a secret.
func (r *Record) isSecret() bool {
	if r.isSend() {
		return display.IsSecretPrompt(r.answered)
	}
	return display.IsSecretQuery(r.answered)
}
