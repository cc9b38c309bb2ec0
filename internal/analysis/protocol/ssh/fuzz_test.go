package ssh

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"slices"
	"testing"

	"reprise/internal/analysis/protocol"
)

func encodePacket(payload []byte) []byte {
	paddingSize := 2*aes.BlockSize - (lengthSize+1+len(payload))%aes.BlockSize
	return encodeString(slices.Concat([]byte{byte(paddingSize)}, payload, make([]byte, paddingSize)))
}

func encodeKexInit(method, compression string) []byte {
	payload := append([]byte{messageKexInit}, make([]byte, 16)...)
	for _, name := range []string{method, "ssh-ed25519", "aes128-ctr", "aes128-ctr", "hmac-md5", "hmac-md5", compression, compression} {
		payload = append(payload, encodeString([]byte(name))...)
	}
	return payload
}

// runSession encrypts each payload after a NEWKEYS of its side. The low bit of a payload's first byte is its sender, and the rest is the message.
func runSession(payloads [][]byte) (emitted []string, err error) {
	keys, key := &Keys{}, make([]byte, aes.BlockSize)
	keys.AddCipherKey(key, key)
	keys.AddRandomInput(bytes.Repeat([]byte{1}, x25519Size))
	block, _ := aes.NewCipher(key)
	session := NewSession()
	session.Keys, session.Emit = keys, func(message *Message) { emitted = append(emitted, string(message.Content)) }
	var streams [2]cipher.Stream
	for _, isSent := range []bool{true, false} {
		err = session.AddChunk([]byte("SSH-2.0-test\r\n"), protocol.Tag{}, isSent)
	}
	for _, payload := range payloads {
		if len(payload) < 2 || err != nil {
			continue
		}
		sender, packet := side(payload[0]&1), encodePacket(payload[1:])
		if streams[sender] != nil {
			streams[sender].XORKeyStream(packet, packet)
			packet = append(packet, make([]byte, macSizes["hmac-md5"])...)
		}
		if err = session.AddChunk(packet, protocol.Tag{}, sender == client); payload[1] == messageNewKeys {
			streams[sender] = cipher.NewCTR(block, key)
		}
	}
	return emitted, err
}

func listSessionPayloads(method, compression, channelKind string) [][]byte {
	newPayload := func(sender side, number byte, fields ...[]byte) []byte {
		return append([]byte{byte(sender), number}, slices.Concat(fields...)...)
	}
	zero, public := make([]byte, 4), encodeString(bytes.Repeat([]byte{9}, x25519Size))
	return [][]byte{
		append([]byte{byte(client)}, encodeKexInit(method, compression)...), append([]byte{byte(server)}, encodeKexInit(method, compression)...),
		newPayload(client, messageFirstKexMethod, public), newPayload(server, messageFirstKexMethod+1, zero, public),
		newPayload(server, messageNewKeys), newPayload(client, messageNewKeys),
		newPayload(client, messageServiceRequest, encodeString([]byte("ssh-userauth"))), newPayload(server, messageServiceAccept, encodeString([]byte("ssh-userauth"))),
		newPayload(client, 50, encodeString([]byte("password"))), newPayload(server, messageAuthenticationSuccess),
		newPayload(client, messageChannelOpen, encodeString([]byte(channelKind)), zero, zero, zero), newPayload(server, messageChannelConfirmation, zero, zero, zero, zero),
		newPayload(client, messageChannelData, zero, encodeString([]byte("data"))),
	}
}

func TestOnlyChannelDataWithoutCredentialsIsEmitted(t *testing.T) {
	for kind, expected := range map[string][]string{"session": {"data"}, "direct-tcpip": {"data"}, "auth-agent@openssh.com": nil, "x11": nil} {
		if emitted, err := runSession(listSessionPayloads("curve25519-sha256", "none", kind)); err != nil || !slices.Equal(emitted, expected) {
			t.Errorf("a channel of the kind %s emitted %q with the error %v, expected %q", kind, emitted, err, expected)
		}
	}
}

func FuzzSession(f *testing.F) {
	for _, method := range []string{"curve25519-sha256", "sntrup761x25519-sha512", "mlkem768x25519-sha256", "ecdh-sha2-nistp521", "diffie-hellman-group-exchange-sha1"} {
		for _, compression := range []string{"none", "zlib", "zlib@openssh.com"} {
			var seed []byte
			for _, payload := range listSessionPayloads(method, compression, "session") {
				seed = append(binary.BigEndian.AppendUint32(seed, uint32(len(payload))), payload...)
			}
			f.Add(seed)
		}
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var payloads [][]byte
		for reader := (fieldReader{rest: encoded}); !reader.isTruncated; {
			payloads = append(payloads, reader.readString())
		}
		first, _ := runSession(payloads)
		if second, _ := runSession(payloads); !slices.Equal(first, second) {
			t.Fatalf("one input emitted %q and then %q", first, second)
		}
	})
}
