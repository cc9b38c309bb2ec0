package inspect

import (
	"bytes"
	"encoding/json"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/http1"
	"reprise/internal/model/masking"
)

// httpSecretScanner finds the secrets of one connection that no payload spells in their context, because HTTP has
// compressed, escaped or split them, or a database sends a value apart from its name.
// Decoded requests show such a value, and so does a script that prints it.
type httpSecretScanner struct {
	sent, received http1.BodyScanner
	// multiplexed decodes an HTTP/2 connection, and is nil for any other.
	multiplexed *decode.Connection
	// database decodes a connection to Redis or an SQL server, and is nil for any other.
	database *decode.Connection
	// gateway decodes the keys and values of etcd's JSON gateway, which are in base64. It is nil before the first such request.
	gateway *decode.Connection
	// sentValues, receivedValues and storedValues are the secrets that the collector has not taken yet.
	sentValues, receivedValues, storedValues []string
	target                                   string
	// hasSecretPath means that the path of the last HTTP request ends in the name of a secret.
	hasSecretPath bool
	path          string
}

func (s *httpSecretScanner) addPayload(payload []byte, isSent bool) {
	if isSent && bytes.HasPrefix(payload, []byte("PRI * HTTP/2.0\r\n")) {
		s.closeConnection()
		s.multiplexed = decode.NewConnection(decode.Options{}, s.addMultiplexedRequest)
	}
	switch {
	case s.database != nil && isSent:
		s.database.AddSent(payload, protocol.Tag{Access: 1})
	case s.database != nil:
		s.database.AddReceived(payload, protocol.Tag{Access: 1})
	case s.multiplexed != nil && isSent:
		s.multiplexed.AddSent(payload, protocol.Tag{Access: 1})
	case s.multiplexed != nil:
		s.multiplexed.AddReceived(payload, protocol.Tag{Access: 1})
	case isSent:
		s.noteRequestPath(payload)
		s.sentValues = s.appendBodySecrets(s.sentValues, s.sent.ScanBytes(payload, s.hasSecretPath))
	default:
		s.receivedValues = s.appendBodySecrets(s.receivedValues, s.received.ScanBytes(payload, s.hasSecretPath))
	}
	s.addGatewayPayload(payload, isSent)
}

func (s *httpSecretScanner) addGatewayPayload(payload []byte, isSent bool) {
	if s.gateway == nil && s.multiplexed == nil && strings.HasPrefix(s.path, "/v3") && (strings.Contains(s.path, "/kv/") || strings.HasSuffix(s.path, "/watch")) {
		s.gateway = decode.NewConnection(decode.Options{}, s.addKeyValues)
	}
	if s.gateway != nil && isSent {
		s.gateway.AddSent(payload, protocol.Tag{Access: 1})
	} else if s.gateway != nil {
		s.gateway.AddReceived(payload, protocol.Tag{Access: 1})
	}
}

func (s *httpSecretScanner) noteRequestPath(sent []byte) {
	if http1.IsMessageStart(sent) {
		_, target, _ := bytes.Cut(sent, []byte(" "))
		s.path = strings.TrimSuffix(string(target[:max(bytes.IndexAny(target, "? "), 0)]), "/")
		s.hasSecretPath = masking.IsSecretName(s.path)
	}
}

func (s *httpSecretScanner) addMultiplexedRequest(request *protocol.Request) {
	if s.addKeyValues(request); request.FormatStandalone == nil {
		return
	}
	appendMessageSecrets := func(values []string, message []byte) []string {
		var scanner http1.BodyScanner
		return s.appendBodySecrets(append(values, masking.ListPayloadSecrets(message, false)...),
			scanner.ScanBytes(message, s.hasSecretPath))
	}
	sent, reply := request.FormatStandalone()
	s.noteRequestPath(sent)
	s.sentValues, s.receivedValues = appendMessageSecrets(s.sentValues, sent), appendMessageSecrets(s.receivedValues, reply)
}

// addKeyValues takes the values of the keys and fields with the name of a secret.
func (s *httpSecretScanner) addKeyValues(request *protocol.Request) {
	for index := range request.Operations {
		operation := &request.Operations[index]
		if len(operation.Value.Bytes)+len(operation.Previous.Bytes) > 0 && isSecretKey(operation.FormatTarget()) {
			s.addStoredValue(string(operation.Value.Bytes))
			s.addStoredValue(string(operation.Previous.Bytes))
		}
	}
}

func (s *httpSecretScanner) addColumnValue(column, value string) (isSecret bool) {
	if isSecret = masking.IsSecretName(column); isSecret {
		var content string
		if s.addStoredValue(value); strings.HasPrefix(value, `"`) && json.Unmarshal([]byte(value), &content) == nil {
			s.addStoredValue(content)
		}
	}
	return isSecret
}

func (s *httpSecretScanner) addStoredValue(value string) {
	if masking.IsPlausibleSecret(value) {
		s.storedValues = append(s.storedValues, value)
	}
}

// startsDatabaseSession reports whether record is the first payload of a client of Redis, PostgreSQL or MySQL, whose server speaks first.
func startsDatabaseSession(record *Record, payload []byte) bool {
	const headerSize, mysqlVersion = 4, 10
	switch {
	case len(record.preceding)+len(record.answered) > 0 || record.Description != nil && !record.Description.IsSocket():
		return false
	case record.isSend():
		return decode.DetectProtocol(payload).Traits.HasAny(protocol.TraitDataStore)
	default:
		return len(payload) > headerSize && payload[headerSize-1] == 0 && payload[headerSize] == mysqlVersion
	}
}

// closeConnection searches the incomplete messages.
func (s *httpSecretScanner) closeConnection() {
	for _, connection := range []*decode.Connection{s.database, s.multiplexed, s.gateway} {
		if connection != nil {
			connection.Close()
		}
	}
	s.database, s.multiplexed, s.gateway = nil, nil, nil
	s.sentValues = s.appendBodySecrets(s.sentValues, s.sent.FlushBody())
	s.receivedValues = s.appendBodySecrets(s.receivedValues, s.received.FlushBody())
}

func (s *httpSecretScanner) appendBodySecrets(values []string, bodies []http1.Body) []string {
	for _, body := range bodies {
		if s.hasSecretPath && body.IsValue && !bytes.ContainsAny(body.Content[:min(len(body.Content), 1)], "{[<") {
			if answers := listAnswerValues(bytes.Trim(body.Content, "\"\r\n"), false); len(answers) > 0 &&
				!masking.IsFlag(s.path, answers[0]) {
				values = append(values, answers[0])
			}
		}
		values = append(values, masking.ListChunkedSecrets(body.Content, body.ChunkEnds)...)
		values = append(values, masking.ListFormSecrets(body.Query)...)
		if strings.Contains(body.Header.Get("Content-Type"), "urlencoded") {
			values = append(values, masking.ListFormSecrets(string(body.Content))...)
		}
	}
	return values
}

// addEncodedPayload passes the payload of record to the scanner of its connection.
func (c *secretCollector) addEncodedPayload(record *Record, payload []byte) {
	key, hasKey := record.getExchangeKey()
	if !hasKey {
		return
	}
	scanner := c.scanners[key]
	if scanner == nil {
		isHTTP := http1.IsMessageStart(payload)
		if !isHTTP && !startsDatabaseSession(record, payload) {
			return
		}
		if scanner = (&httpSecretScanner{target: record.GetTarget()}); !isHTTP {
			scanner.database = decode.NewConnection(decode.Options{OnColumnValue: scanner.addColumnValue}, scanner.addKeyValues)
		}
		c.scanners[key] = scanner
	}
	scanner.addPayload(payload, record.isSend())
	c.takeValues(record, scanner)
}

// closeScanner takes the record that ends the connection of key.
func (c *secretCollector) closeScanner(record *Record, key exchangeKey) {
	if scanner := c.scanners[key]; scanner != nil {
		delete(c.scanners, key)
		scanner.closeConnection()
		c.takeValues(record, scanner)
	}
}

func (c *secretCollector) takeValues(record *Record, scanner *httpSecretScanner) {
	if len(scanner.sentValues)+len(scanner.receivedValues)+len(scanner.storedValues) > 0 {
		c.addValues(record.AccessNumber, "sent to "+scanner.target, scanner.sentValues)
		c.addValues(record.AccessNumber, "read from "+scanner.target, scanner.receivedValues)
		c.addValues(record.AccessNumber, "exchanged with "+scanner.target, scanner.storedValues)
		scanner.sentValues, scanner.receivedValues, scanner.storedValues = nil, nil, nil
	}
}
