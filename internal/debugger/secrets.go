package debugger

import (
	"context"
	"slices"

	"golang.org/x/sys/unix"

	"reprise/internal/descriptor"
	"reprise/internal/display"
	"reprise/internal/event"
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
	processes := log.ListProcesses()
	secretsByProcess, err := mapProcesses(ctx, processIndexes, func(ctx context.Context, processIndex int) ([]string, error) {
		reader, err := log.OpenEvents(ctx, processIndex)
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

// exchange is the last payload in each direction of one description.
type exchange struct{ sent, received []byte }

// exchangeKey separates the TLS plaintext of a description from its ciphertext.
type exchangeKey struct {
	id    descriptor.ID
	isTLS bool
}

// exchangeTable links each payload of a process to the one that it answers.
type exchangeTable map[exchangeKey]*exchange

// addRecord sets record.answered.
func (t exchangeTable) addRecord(record *Record) {
	if record.Description == nil || record.Description.Kind == descriptor.KindFile {
		return
	}
	key, payload := exchangeKey{record.Description.ID, record.Access == nil}, record.GetPlaintext()
	switch recorded := record.Access; {
	case recorded == nil:
	case recorded.Entry.Call == unix.SYS_CLOSE:
		delete(t, key)
		delete(t, exchangeKey{key.id, true})
	case recorded.IsSend():
		payload = recorded.Entry.Buffers.Find(event.RolePayload)
	case recorded.IsReceive() && recorded.Exit != nil:
		payload = recorded.Exit.Buffers.Find(event.RolePayload)
	}
	if len(payload) == 0 {
		return
	}
	last := t[key]
	if last == nil {
		last = &exchange{}
		t[key] = last
	}
	if record.isSend() {
		record.answered, last.sent = last.received, payload
	} else {
		record.answered, last.received = last.sent, payload
	}
}

func (r *Record) isSend() bool {
	return r.getCall() == event.CallTLSWrite || r.Access != nil && r.Access.IsSend()
}

// isSecret reports whether the payload answers a password prompt, or a query for a secret.
func (r *Record) isSecret() bool {
	if r.isSend() {
		return display.IsSecretPrompt(r.answered)
	}
	return display.IsSecretQuery(r.answered)
}
