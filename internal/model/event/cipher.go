package event

// SplitCipherKey returns the key and the IV of a CallCipherKey. Either may be nil.
func SplitCipherKey(input *Event) (key, iv []byte) {
	const keySizeArgument = 1
	hasKey := input.Arguments[keySizeArgument] > 0
	for _, content := range input.Buffers.All() {
		if hasKey && key == nil {
			key = content
		} else {
			iv = content
		}
	}
	return key, iv
}
