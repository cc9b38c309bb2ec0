package tlsrecord

import (
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/sha256"
	"crypto/sha512"
	"crypto/tls"
	"encoding/binary"
	"hash"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
)

const (
	messageHeaderSize = 4
	// maxHandshakeSize bounds the transcript, and an incomplete message.
	maxHandshakeSize = 1 << 20

	newSessionTicket, serverKeyExchange, clientKeyExchange, finished, keyUpdate, messageHash = 4, 12, 16, 20, 24, 254
)

// handshake derives the keys of a Java client, whose AES runs in generated code and so has no site, and adds
// them to Keys. A wrong key does no harm, since it authenticates no record.
type handshake struct {
	keys           *Keys
	client, server handshakeSide
	helloDraw      *position // of client.random, or nil
	transcript     []byte
	newHash        func() hash.Hash // nil before the ServerHello
	keySize        int
	masterSecret   []byte
	// serverExchange is the body of the ServerKeyExchange of TLS 1.2.
	serverExchange cryptobyte.String
	// tickets are the bodies of the NewSessionTickets of TLS 1.3 that await resumptionSecret.
	tickets          []cryptobyte.String
	resumptionSecret []byte
}

type handshakeSide struct {
	hello
	partial       []byte
	trafficSecret []byte
}

// addFragment takes the plaintext of one handshake record.
func (h *handshake) addFragment(fragment []byte, isSent bool) {
	side := &h.server
	if isSent {
		side = &h.client
	}
	if len(side.partial)+len(h.transcript) > maxHandshakeSize {
		return
	}
	side.partial = append(side.partial, fragment...)
	for len(side.partial) >= messageHeaderSize {
		size := messageHeaderSize + int(binary.BigEndian.Uint32(side.partial)&(1<<24-1))
		if size > len(side.partial) {
			return
		}
		h.addMessage(side, side.partial[:size])
		side.partial = side.partial[size:]
	}
}

func (h *handshake) addMessage(side *handshakeSide, message []byte) {
	if message[0] != newSessionTicket && message[0] != keyUpdate { // no key depends on them
		h.transcript = append(h.transcript, message...)
	}
	switch {
	case message[0] == clientHello && side == &h.client:
		side.hello = parseHello(message)
		h.helloDraw = h.keys.java.findDraw(side.random)
	case message[0] == serverHello && side == &h.server:
		side.hello = parseHello(message)
		h.newHash, h.keySize = sha256.New, aes128Size
		if strings.HasSuffix(tls.CipherSuiteName(side.suite), "AES_256_GCM_SHA384") {
			h.newHash, h.keySize = sha512.New384, aes256Size
		}
	}
	switch {
	case h.client.random == nil || h.server.suite == 0:
	case isTLS12Suite(h.server.suite):
		h.deriveTLS12Keys(message)
	default:
		h.deriveTLS13Keys(side, message)
	}
}

func (h *handshake) hashBytes(content []byte) []byte {
	digest := h.newHash()
	digest.Write(content)
	return digest.Sum(nil)
}

// deriveTLS13Keys follows RFC 8446, section 7.
func (h *handshake) deriveTLS13Keys(side *handshakeSide, message []byte) {
	const maxTicketCount = 16
	switch {
	case message[0] == serverHello:
		h.deriveHandshakeSecrets(message)
	case h.masterSecret == nil:
	case message[0] == finished && side == &h.server:
		h.setTrafficSecret(&h.client, h.deriveSecret(h.masterSecret, "c ap traffic", h.transcript))
		h.setTrafficSecret(&h.server, h.deriveSecret(h.masterSecret, "s ap traffic", h.transcript))
	case message[0] == finished:
		h.resumptionSecret = h.deriveSecret(h.masterSecret, "res master", h.transcript)
	case message[0] == keyUpdate:
		h.setTrafficSecret(side, h.expandLabel(side.trafficSecret, "traffic upd", nil, len(side.trafficSecret)))
	case message[0] == newSessionTicket && len(h.tickets) < maxTicketCount:
		h.tickets = append(h.tickets, message[messageHeaderSize:])
	}
	if h.resumptionSecret != nil {
		h.saveTickets()
	}
}

func (h *handshake) saveTickets() {
	const nonceOffset = 8
	for _, ticket := range h.tickets {
		var nonce cryptobyte.String
		if ticket.Skip(nonceOffset) && ticket.ReadUint8LengthPrefixed(&nonce) {
			h.keys.saveSecret(readVector(ticket, 0), h.expandLabel(h.resumptionSecret, "resumption", nonce, len(h.resumptionSecret)))
		}
	}
	h.tickets = nil
}

func (h *handshake) deriveHandshakeSecrets(message []byte) {
	const groupIDSize = 2
	share, earlier := h.server.extensions[keyShareExtension], h.transcript[:len(h.transcript)-len(message)]
	if len(share) <= groupIDSize { // a HelloRetryRequest
		digest := h.hashBytes(earlier)
		h.transcript = slices.Concat([]byte{messageHash, 0, 0, byte(len(digest))}, digest, message)
		return
	}
	shared := h.computeSharedSecret(earlier, binary.BigEndian.Uint16(share), readVector(share, groupIDSize))
	if shared == nil {
		return
	}
	zeros := make([]byte, h.newHash().Size())
	preSharedKey := zeros
	if _, isResumed := h.server.extensions[preSharedKeyExtension]; isResumed { // Java offers one identity
		preSharedKey = h.keys.findSecret(readVector(readVector(h.client.extensions[preSharedKeyExtension], 0), 0))
	}
	secret := h.computeMAC(h.deriveSecret(h.computeMAC(zeros, preSharedKey), "derived", nil), shared)
	h.masterSecret = h.computeMAC(h.deriveSecret(secret, "derived", nil), zeros)
	h.setTrafficSecret(&h.client, h.deriveSecret(secret, "c hs traffic", h.transcript))
	h.setTrafficSecret(&h.server, h.deriveSecret(secret, "s hs traffic", h.transcript))
}

// computeMAC is HMAC, and thus also HKDF-Extract.
func (h *handshake) computeMAC(key, content []byte) []byte {
	mac := hmac.New(h.newHash, key)
	mac.Write(content)
	return mac.Sum(nil)
}

func (h *handshake) expandLabel(secret []byte, label string, context []byte, size int) []byte {
	label = "tls13 " + label
	info := slices.Concat([]byte{0, byte(size), byte(len(label))}, []byte(label), []byte{byte(len(context))}, context)
	expanded, _ := hkdf.Expand(h.newHash, secret, string(info), size) // size is at most that of the hash
	return expanded
}

func (h *handshake) deriveSecret(secret []byte, label string, messages []byte) []byte {
	return h.expandLabel(secret, label, h.hashBytes(messages), len(secret))
}

func (h *handshake) setTrafficSecret(side *handshakeSide, secret []byte) {
	side.trafficSecret = secret
	h.keys.AddKey(h.expandLabel(secret, "key", nil, h.keySize))
}

// deriveTLS12Keys follows RFC 5246, sections 6.3 and 8.1, with the tickets of RFC 5077.
func (h *handshake) deriveTLS12Keys(message []byte) {
	const ticketOffset = 4
	body := message[messageHeaderSize:]
	switch message[0] {
	case serverHello: // a ClientKeyExchange replaces the secret unless the server resumes the session
		h.setMasterSecret(h.keys.findSecret(h.client.sessionID))
		h.setMasterSecret(h.keys.findSecret(h.client.extensions[ticketExtension]))
	case serverKeyExchange:
		h.serverExchange = body
	case clientKeyExchange:
		h.setMasterSecret(h.computeMasterSecret(body))
		h.keys.saveSecret(h.server.sessionID, h.masterSecret)
	case newSessionTicket:
		h.keys.saveSecret(readVector(body, ticketOffset), h.masterSecret)
	}
}

func (h *handshake) computeMasterSecret(clientExchange []byte) []byte {
	const masterSecretSize = 48
	var groupID uint16
	var share cryptobyte.String
	exchange := h.serverExchange
	if !exchange.Skip(1) || !exchange.ReadUint16(&groupID) || !exchange.ReadUint8LengthPrefixed(&share) {
		return nil
	}
	shared := h.computeSharedSecret(clientExchange, groupID, share)
	if shared == nil {
		return nil
	}
	if _, isExtended := h.server.extensions[extendedMasterSecretExtension]; isExtended { // RFC 7627
		return h.computePRF(shared, "extended master secret", h.hashBytes(h.transcript), masterSecretSize)
	}
	return h.computePRF(shared, "master secret", slices.Concat(h.client.random, h.server.random), masterSecretSize)
}

// setMasterSecret ignores nil.
func (h *handshake) setMasterSecret(secret []byte) {
	if secret == nil {
		return
	}
	h.masterSecret = secret
	block := h.computePRF(secret, "key expansion", slices.Concat(h.server.random, h.client.random), 2*h.keySize)
	h.keys.AddKey(block[:h.keySize])
	h.keys.AddKey(block[h.keySize:])
}

func (h *handshake) computePRF(secret []byte, label string, seed []byte, size int) (output []byte) {
	seed = append([]byte(label), seed...)
	for chain := seed; len(output) < size; {
		chain = h.computeMAC(secret, chain)
		output = append(output, h.computeMAC(secret, slices.Concat(chain, seed))...)
	}
	return output[:size]
}
