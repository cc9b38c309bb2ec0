package inspect

import (
	"bytes"
	"strings"

	"reprise/internal/analysis/protocol"
	"reprise/internal/analysis/protocol/decode"
	"reprise/internal/analysis/protocol/http1"
	"reprise/internal/model/display"
)

// httpSecretScanner finds the secrets of one connection that no payload spells in their context, because HTTP has
// compressed, escaped or split them. Decoded requests show such a value, and so does a script that prints it.
type httpSecretScanner struct {
	sent, received http1.BodyScanner
	// multiplexed decodes an HTTP/2 connection, and is nil for any other.
	multiplexed *decode.Connection
	// sentValues and receivedValues are the secrets that the collector has not taken yet.
	sentValues, receivedValues []string
	target                     string
}

func (s *httpSecretScanner) addPayload(payload []byte, isSent bool) {
	if isSent && bytes.HasPrefix(payload, []byte("PRI * HTTP/2.0\r\n")) {
		s.closeConnection()
		s.multiplexed = decode.NewConnection(decode.Options{}, s.addMultiplexedRequest)
	}
	switch {
	case s.multiplexed != nil && isSent:
		s.multiplexed.AddSent(payload, protocol.Tag{Access: 1})
	case s.multiplexed != nil:
		s.multiplexed.AddReceived(payload, protocol.Tag{Access: 1})
	case isSent:
		s.sentValues = appendBodySecrets(s.sentValues, s.sent.AddBytes(payload))
	default:
		s.receivedValues = appendBodySecrets(s.receivedValues, s.received.AddBytes(payload))
	}
}

func (s *httpSecretScanner) addMultiplexedRequest(request *protocol.Request) {
	if request.FormatStandalone == nil {
		return
	}
	appendMessageSecrets := func(values []string, message []byte) []string {
		var scanner http1.BodyScanner
		return appendBodySecrets(append(values, display.ListPayloadSecrets(message, false)...), scanner.AddBytes(message))
	}
	sent, reply := request.FormatStandalone()
	s.sentValues, s.receivedValues = appendMessageSecrets(s.sentValues, sent), appendMessageSecrets(s.receivedValues, reply)
}

// closeConnection searches the incomplete messages.
func (s *httpSecretScanner) closeConnection() {
	if s.multiplexed != nil {
		s.multiplexed.Close()
		s.multiplexed = nil
	}
	s.sentValues = appendBodySecrets(s.sentValues, s.sent.FlushBody())
	s.receivedValues = appendBodySecrets(s.receivedValues, s.received.FlushBody())
}

func appendBodySecrets(values []string, bodies []http1.Body) []string {
	for _, body := range bodies {
		values = append(values, display.ListChunkedSecrets(body.Content, body.ChunkEnds)...)
		values = append(values, display.ListFormSecrets(body.Query)...)
		if strings.Contains(body.Header.Get("Content-Type"), "urlencoded") {
			values = append(values, display.ListFormSecrets(string(body.Content))...)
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
		if !http1.IsMessageStart(payload) {
			return
		}
		scanner = &httpSecretScanner{target: record.GetTarget()}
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
	if len(scanner.sentValues)+len(scanner.receivedValues) > 0 {
		c.addValues(record.AccessNumber, "sent to "+scanner.target, scanner.sentValues)
		c.addValues(record.AccessNumber, "read from "+scanner.target, scanner.receivedValues)
		scanner.sentValues, scanner.receivedValues = nil, nil
	}
}
