package causal

// Version identifies the format of the index and the decoders and rules that fill it. Programs with
// the same Version share their indexes, so it must increase with any change to the index of some
// recording. The tests in version_test.go fail until it does.
const Version = 83
