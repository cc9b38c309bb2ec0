// Package postgres decodes version 3 of the PostgreSQL protocol: simple and extended queries,
// pipelines, COPY, transactions and notifications.
//
// A request is the client's messages up to a Query or Sync, and its reply ends with
// ReadyForQuery. It ends at a Flush if the client received the result of an Execute before it sent
// more. The namespace of an operation is "database.table", its key is a row such as
// "id=7", and its field is a column. The schema is not in the traffic, so a row is named by the
// equalities in WHERE, and an inserted row by its ON CONFLICT target or else its first column.
// Every other statement reads or writes whole tables.
package postgres

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"

	"reprise/internal/analysis/protocol"
)

// Protocol is PostgreSQL.
var Protocol = protocol.Protocol{Name: "postgres", Detect: detectProtocol, NewDecoder: newDecoder, CompareReplies: compareReplies}

func detectProtocol(conversation *protocol.Conversation) protocol.Match {
	sent := conversation.Sent.GetBytes()
	if conversation.IsDatagram || len(sent) == 0 || sent[0] != 0 {
		return protocol.MatchNo
	}
	if len(sent) < startupMinSize {
		return protocol.MatchUndecided
	}
	if size, _ := parseStartup(sent); size == 0 {
		return protocol.MatchNo
	}
	return protocol.MatchYes
}

type decoder struct {
	conversation                 *protocol.Conversation
	isStarted                    bool // the startup message has been consumed
	requestScanner, replyScanner messageScanner
	copyCount                    int  // CopyInResponses in the reply, less the ends of COPY data in the request
	isSimpleQuery                bool // the last statement that was scanned came in a Query, which may follow a Parse and a Flush
	flushState
	statements, portals map[string]*prepared
	session
}

func newDecoder(conversation *protocol.Conversation) protocol.Decoder {
	return &decoder{conversation: conversation, statements: map[string]*prepared{}, portals: map[string]*prepared{}}
}

// isEndOfReply accepts ReadyForQuery, and an authentication message that the client must answer.
func (d *decoder) isEndOfReply(messageType byte, body []byte) bool {
	if d.addReceived(messageType); messageType == 'G' {
		d.copyCount++
	}
	if messageType == 'R' && len(body) >= 4 {
		method := binary.BigEndian.Uint32(body)
		return method != pgproto3.AuthTypeOk && method != pgproto3.AuthTypeSASLFinal
	}
	return messageType == 'Z'
}

// scanRequest extends the request over the COPY data that its reply asked for.
func (d *decoder) scanRequest() error {
	sent, scanner := d.conversation.Sent.GetBytes(), &d.requestScanner
	if !d.isStarted {
		if len(sent) < startupMinSize {
			return nil
		}
		size, _ := parseStartup(sent)
		if size == 0 {
			return fmt.Errorf("invalid PostgreSQL startup message %q", sent[:startupMinSize])
		}
		scanner.size, scanner.isComplete = size, size <= len(sent)
		return nil
	}
	scanner.isComplete = scanner.isComplete && d.copyCount <= 0
	return scanner.scanMessages(sent, func(messageType byte, _ []byte) bool {
		if d.addSent(messageType); messageType == 'c' || messageType == 'f' {
			d.copyCount--
			return d.copyCount == 0 && d.isSimpleQuery // an extended query goes on to its Sync
		}
		if messageType == 'Q' || messageType == 'E' {
			d.isSimpleQuery = messageType == 'Q'
		}
		return d.copyCount <= 0 && strings.IndexByte("QSFpX", messageType) >= 0
	})
}

func (d *decoder) Decode() error {
	sent, received := &d.conversation.Sent, &d.conversation.Received
	for received.GetSize() > 0 {
		if !d.isStarted {
			if err := d.scanRequest(); !d.requestScanner.isComplete {
				return err
			}
			if _, code := parseStartup(sent.GetBytes()); code == codeSSL || code == codeGSS {
				if received.GetBytes()[0] != 'N' {
					return protocol.ErrEncrypted
				}
				d.emitStartup(1)
				continue
			}
		}
		isNotification := received.GetBytes()[0] == 'A'
		err := d.replyScanner.scanMessages(received.GetBytes(), func(messageType byte, body []byte) bool {
			return isNotification || d.isEndOfReply(messageType, body)
		})
		switch {
		case !d.replyScanner.isComplete:
			if err != nil || !d.isAnsweredUpToFlush() {
				return err
			}
			d.replyScanner.isComplete, d.spansRequests = true, true
			if err := d.emitRequest(); err != nil {
				return err
			}
		case isNotification:
			d.emitNotification()
		default:
			if err := d.scanRequest(); !d.requestScanner.isComplete {
				return err
			}
			if err := d.emitRequest(); err != nil {
				return err
			}
		}
	}
	return nil
}

// isAnsweredUpToFlush reports whether the client has stopped at a Flush and has every response.
func (d *decoder) isAnsweredUpToFlush() bool {
	return d.isStarted && d.scanRequest() == nil && !d.requestScanner.isComplete && d.hasExecute && d.endsWithFlush && d.unansweredCount == 0 &&
		d.replyScanner.size > 0
}

func (d *decoder) Finish() {
	for d.scanRequest() == nil && d.requestScanner.isComplete && d.emitRequest() == nil {
		d.replyScanner = messageScanner{}
	}
}

// startRequest consumes the scanned request and replySize bytes of its reply.
func (d *decoder) startRequest(replySize int) *exchange {
	d.request, d.hasUnknown = &protocol.Request{}, false
	if d.replyScanner.isComplete {
		d.request.Outcome = protocol.OutcomeAcknowledged
	}
	d.conversation.Sent.Consume(d.requestScanner.size, &d.request.Send)
	d.conversation.Received.Consume(replySize, &d.request.Reply)
	current := &exchange{decoder: d, reply: d.request.Reply.Bytes, isAnswered: d.replyScanner.isComplete, isFlushed: !d.requestScanner.isComplete}
	d.requestScanner, d.replyScanner, d.copyCount, d.flushState = messageScanner{}, messageScanner{}, 0, flushState{}
	d.request.Summarize = current.summarizeRequest
	return current
}

func (d *decoder) emitStartup(replySize int) {
	current := d.startRequest(replySize)
	current.sentTexts = []string{"(negotiation)"}
	var startup pgproto3.StartupMessage
	if _, code := parseStartup(d.request.Send.Bytes); code&^0xff == codeVersion3 {
		_ = startup.Decode(d.request.Send.Bytes[4:]) // without parameters the database has no name
		d.isStarted, d.database = true, cmp.Or(startup.Parameters["database"], startup.Parameters["user"])
		d.applyStartupParameters(startup.Parameters)
		current.sentTexts = []string{"(connect to " + d.database + ")"}
		if current.readReply(""); !isReady(d.request.Reply.Bytes) {
			current.notes = []string{"password required"}
		}
	} else if replySize > 0 {
		d.request.Outcome = protocol.OutcomeAcknowledged
	}
	if current.errorText != "" || current.fatalText != "" {
		d.request.Outcome = protocol.OutcomeFailed
	}
	d.conversation.Emit(d.request)
}

func (d *decoder) emitRequest() error {
	if !d.isStarted {
		d.emitStartup(d.replyScanner.size)
		return nil
	}
	if d.uncommittedSize > protocol.MaxBufferedSize {
		return fmt.Errorf("the writes of a transaction exceed %d bytes", protocol.MaxBufferedSize)
	}
	current := d.startRequest(d.replyScanner.size)
	request := d.request
	request.AnswersChallenge = request.Send.Bytes[0] == 'p'
	for messages, hasExecuted := request.Send.Bytes, false; len(messages) > 0; {
		var messageType byte
		var body []byte
		if messageType, body, messages = cutMessage(messages); messageType == 'E' && !hasExecuted {
			// The server executes a portal at once, and Sync may be sent much later.
			request.Send.Last, hasExecuted = request.Send.FindTag(len(request.Send.Bytes)-len(messages)-1), true
		}
		if err := current.applyMessage(messageType, body); err != nil {
			d.conversation.EmitOpaque(request)
			return fmt.Errorf("invalid PostgreSQL message %q: %.100q", messageType, err.Error())
		}
	}
	if len(current.sentTexts) == 0 {
		current.sentTexts = []string{cmp.Or(map[byte]string{'p': "(authenticate)", 'S': "(sync)", 'X': "(terminate)"}[request.Send.Bytes[0]], "(prepare)")}
	}
	current.readReply("")
	d.finishTransaction(current)
	d.removeTransientLocks()
	for _, body := range current.notifications { // the server sends them after the commit
		d.addDelivery(body)
	}
	d.conversation.EmitPartlyDecoded(request, d.hasUnknown)
	return nil
}

// finishTransaction ends an implicit transaction, or one that an error or Terminate ended, and sets the outcome.
func (d *decoder) finishTransaction(current *exchange) {
	request, hasError := d.request, current.errorText != ""
	isAnswered := current.isAnswered
	switch {
	case current.isFlushed:
	case request.Send.Bytes[0] == 'X':
		d.endTransaction(false)
		d.releaseAdvisoryLocks()
	case isAnswered && isReady(request.Reply.Bytes):
		d.endTransaction(!hasError)
	case isAnswered && hasError:
		d.abortSubtransaction()
	case isAnswered:
		d.isExplicit = request.Reply.Bytes[0] != 'R'
	case !d.isExplicit: // a fatal error can follow the commit
		d.endTransaction(true)
	}
	if isAnswered && hasError && !slices.ContainsFunc(request.Operations, func(operation protocol.Operation) bool {
		return operation.Kind.IsMutation() && operation.Kind != protocol.KindUnlock
	}) {
		request.Outcome = protocol.OutcomeFailed
	}
}

func (d *decoder) emitNotification() {
	d.request = &protocol.Request{Outcome: protocol.OutcomeAcknowledged, IsNotification: true, Summarize: summarizeNotification}
	d.conversation.Received.Consume(d.replyScanner.size, &d.request.Reply)
	d.replyScanner = messageScanner{}
	d.addDelivery(d.request.Reply.Bytes[headerSize:])
	d.conversation.Emit(d.request)
}

func summarizeNotification(request *protocol.Request) string {
	text := "NOTIFY"
	for _, delivery := range request.Operations {
		text += fmt.Sprintf(" %s %s", delivery.Key, delivery.Value)
	}
	return protocol.FormatSummary(request, "", text)
}

// isReady reports whether a reply ends with ReadyForQuery outside a transaction.
func isReady(reply []byte) bool { return bytes.HasSuffix(reply, []byte("Z\x00\x00\x00\x05I")) }
