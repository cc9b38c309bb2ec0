package tlsrecord

import (
	"bytes"
	"iter"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxKeyCount bounds Keys. A random generator sets a key for each call, so most keys belong to no session.
const maxKeyCount = 1 << 16

const aes128Size, aes256Size = 16, 32

// Keys holds the recent AES keys of one process, which all its sessions search. The zero Keys is empty.
type Keys struct {
	recent [][]byte
	// count is the number of the next key. The last element of recent has the number count-1.
	count int

	java javaRandom
	// secrets and olderSecrets are two generations of saveSecret, by the hash of the identity.
	secrets, olderSecrets map[uint64][]byte
}

// AddKey takes the key of one key schedule, and reports whether it is a new one that TLS can use.
func (k *Keys) AddKey(key []byte) bool {
	if len(key) != aes128Size && len(key) != aes256Size || k.count > 0 && bytes.Equal(k.getKey(k.count-1), key) {
		return false
	}
	k.recent = append(k.recent[max(len(k.recent)+1-maxKeyCount, 0):], bytes.Clone(key))
	k.count++
	return true
}

// DropOldKeys keeps those that a new session would search. No session may be decrypting.
func (k *Keys) DropOldKeys() {
	k.recent = slices.Clone(k.recent[max(len(k.recent)-keyLookbackCount, 0):])
}

func (k *Keys) getKey(number int) []byte { return k.recent[len(k.recent)-k.count+number] }

// listKeys yields the keys from firstNumber on, with their numbers. It alternates between both ends,
// because a session's next key was set either just now or soon after its previous one.
func (k *Keys) listKeys(firstNumber int) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for oldest, newest := max(firstNumber, k.count-len(k.recent)), k.count-1; oldest <= newest; oldest, newest = oldest+1, newest-1 {
			if !yield(newest, k.getKey(newest)) || oldest < newest && !yield(oldest, k.getKey(oldest)) {
				return
			}
		}
	}
}

// AddDeviceRead takes the result of one read of /dev/urandom.
func (k *Keys) AddDeviceRead(content []byte) { k.java.addRead(content) }

// ResetGenerator says that the process has started another program.
func (k *Keys) ResetGenerator() { k.java = javaRandom{} }

// saveSecret keeps the secret with which a ticket or a session ID resumes a session.
func (k *Keys) saveSecret(identity, secret []byte) {
	const maxSecretCount = 1 << 14
	if len(identity) == 0 {
		return
	}
	if k.secrets == nil || len(k.secrets) == maxSecretCount {
		k.olderSecrets, k.secrets = k.secrets, map[uint64][]byte{}
	}
	k.secrets[xxhash.Sum64(identity)] = secret
}

func (k *Keys) findSecret(identity []byte) []byte {
	if secret, isFound := k.secrets[xxhash.Sum64(identity)]; isFound {
		return secret
	}
	return k.olderSecrets[xxhash.Sum64(identity)]
}
