package ssh

import (
	"crypto"
	_ "crypto/sha1" //nolint:gosec // registers the hash of diffie-hellman-group14-sha1
	"fmt"
	"slices"
	"strings"
)

// The name lists of KEXINIT. The last three each have a second list, for the server's direction.
const (
	listKex         = 0
	listCipher      = 2
	listMAC         = 4
	listCompression = 6
)

// keyExchange holds the messages of one key exchange.
type keyExchange struct {
	// inits are the KEXINIT payloads of both sides.
	inits [2][]byte
	// messages are the contents of the method's own messages, by side and number.
	messages [2]map[byte][]byte

	// secret and hash are K in its wire encoding and H. They are nil if the private key was not found.
	secret, hash []byte
	isSearched   bool
}

func (e *keyExchange) listNames(sender side, listIndex int) []string {
	const headerSize = 1 + 16 // the message number and the cookie
	reader := fieldReader{rest: e.inits[sender]}
	reader.readBytes(headerSize)
	for range listIndex {
		reader.readString()
	}
	return strings.Split(string(reader.readString()), ",")
}

// negotiateName returns the first of the client's algorithms that the server has.
func (e *keyExchange) negotiateName(listIndex int) string {
	serverNames := e.listNames(server, listIndex)
	for _, name := range e.listNames(client, listIndex) {
		if slices.Contains(serverNames, name) {
			return name
		}
	}
	return ""
}

// isStrict reports whether both sides reset their sequence numbers at NEWKEYS.
func (e *keyExchange) isStrict() bool {
	hasName := func(sender side, name string) bool {
		return slices.ContainsFunc(e.listNames(sender, listKex), func(listed string) bool { return strings.HasPrefix(listed, name) })
	}
	return hasName(client, "kex-strict-c") && hasName(server, "kex-strict-s")
}

func (e *keyExchange) negotiateSuite(sender side) (suite, error) {
	cipherName, macName := e.negotiateName(listCipher+int(sender)), e.negotiateName(listMAC+int(sender))
	found, isSupported := findSuite(cipherName, macName)
	if !isSupported {
		return found, fmt.Errorf("the SSH cipher %.64q with the MAC %.64q is not supported", cipherName, macName)
	}
	return found, nil
}

func (e *keyExchange) hashParts(parts ...[]byte) []byte {
	algorithm := crypto.SHA256
	switch method := e.negotiateName(listKex); {
	case strings.Contains(method, "sha512"), strings.Contains(method, "nistp521"):
		algorithm = crypto.SHA512
	case strings.Contains(method, "nistp384"):
		algorithm = crypto.SHA384
	case strings.Contains(method, "sha1"):
		algorithm = crypto.SHA1
	}
	digest := algorithm.New()
	digest.Write(slices.Concat(parts...))
	return digest.Sum(nil)
}

// exchangedValues are what the method's messages hold (RFC 4253, section 8; RFC 4419).
type exchangedValues struct{ groupRequest, group, clientPublic, hostKey, serverPublic []byte }

func (e *keyExchange) parseValues() (values exchangedValues) {
	const messageInit, messageReply, groupExchangeOffset = 30, 31, 2
	offset := byte(0)
	if strings.Contains(e.negotiateName(listKex), "group-exchange") {
		const messageGroupRequest = 34
		values.groupRequest, values.group, offset = e.messages[client][messageGroupRequest], e.messages[server][messageReply], groupExchangeOffset
	}
	request, reply := fieldReader{rest: e.messages[client][messageInit+offset]}, fieldReader{rest: e.messages[server][messageReply+offset]}
	values.clientPublic, values.hostKey, values.serverPublic = request.readString(), reply.readString(), reply.readString()
	return values
}

// setSecret also sets the hash that follows from secret, which may be nil.
func (e *keyExchange) setSecret(versions [2][]byte, secret []byte) {
	if e.secret, e.hash = secret, nil; secret != nil {
		values := e.parseValues()
		e.hash = e.hashParts(encodeString(versions[client]), encodeString(versions[server]), encodeString(e.inits[client]), encodeString(e.inits[server]),
			encodeString(values.hostKey), values.groupRequest, values.group, encodeString(values.clientPublic), encodeString(values.serverPublic), secret)
	}
}

// searchSecret sets secret and hash if one of randomInputs is the client's private key.
func (e *keyExchange) searchSecret(versions [2][]byte, randomInputs [][]byte) {
	if !e.isSearched && e.secret == nil {
		values := e.parseValues()
		e.setSecret(versions, computeSecret(e.negotiateName(listKex), values.group, values.clientPublic, values.serverPublic, randomInputs))
	}
	e.isSearched = true
}

// deriveCipher follows RFC 4253, section 7.2.
func (e *keyExchange) deriveCipher(selected suite, sender side, sessionID []byte) *packetCipher {
	deriveKey := func(label byte, size int) []byte {
		key := e.hashParts(e.secret, e.hash, []byte{label + byte(sender)}, sessionID)
		for len(key) < size {
			key = append(key, e.hashParts(e.secret, e.hash, key)...)
		}
		return key[:size]
	}
	return newPacketCipher(selected, deriveKey('C', selected.keySize), deriveKey('A', selected.ivSize))
}
