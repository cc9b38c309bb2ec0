package ssh

import (
	"bytes"
	"encoding/binary"
)

// Message numbers (RFC 4250, section 4.1.2).
const (
	messageDisconnect            = 1
	messageIgnore                = 2
	messageDebug                 = 4
	messageServiceRequest        = 5
	messageServiceAccept         = 6
	messageExtensionInfo         = 7
	messageKexInit               = 20
	messageNewKeys               = 21
	messageFirstKexMethod        = 30
	messageLastKexMethod         = 49
	messageAuthenticationRequest = 50
	messageAuthenticationFailure = 51
	messageAuthenticationSuccess = 52
	messageGlobalRequest         = 80
	messageGlobalSuccess         = 81
	messageGlobalFailure         = 82
	messageChannelOpen           = 90
	messageChannelConfirmation   = 91
	messageChannelOpenFailure    = 92
	messageChannelWindowAdjust   = 93
	messageChannelData           = 94
	messageChannelExtendedData   = 95
	messageChannelEOF            = 96
	messageChannelClose          = 97
	messageChannelRequest        = 98
	messageChannelSuccess        = 99
	messageChannelFailure        = 100
)

// fieldReader reads the types of RFC 4251, section 5. Past the end it returns zero values.
type fieldReader struct {
	rest        []byte
	isTruncated bool
}

func (r *fieldReader) readBytes(size uint32) []byte {
	if r.isTruncated = r.isTruncated || uint64(size) > uint64(len(r.rest)); r.isTruncated {
		return nil
	}
	value := r.rest[:size]
	r.rest = r.rest[size:]
	return value
}

func (r *fieldReader) readNumber() uint32 {
	if value := r.readBytes(4); value != nil {
		return binary.BigEndian.Uint32(value)
	}
	return 0
}

func (r *fieldReader) readString() []byte { return r.readBytes(r.readNumber()) }

func encodeString(value []byte) []byte {
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(value))), value...)
}

// encodeInteger returns the mpint encoding of a big-endian unsigned value.
func encodeInteger(value []byte) []byte {
	if value = bytes.TrimLeft(value, "\x00"); len(value) > 0 && value[0] >= 0x80 {
		value = append([]byte{0}, value...)
	}
	return encodeString(value)
}

// messageFormats has the messages that can follow NEWKEYS. The fields are b (a Boolean), n (a number),
// s (a string), c (an open channel) and * (anything).
var messageFormats = map[byte]string{
	messageDisconnect: "nss", messageIgnore: "s", messageDebug: "bss", messageServiceRequest: "s", messageServiceAccept: "s",
	messageExtensionInfo: "nss*", messageKexInit: "nnnnsss*", messageGlobalRequest: "sb*", messageGlobalSuccess: "", messageGlobalFailure: "",
	messageChannelOpen: "snnn*", messageChannelConfirmation: "cnnn*", messageChannelOpenFailure: "cnss", messageChannelWindowAdjust: "cn",
	messageChannelData: "cs", messageChannelExtendedData: "cns", messageChannelEOF: "c", messageChannelClose: "c",
	messageChannelRequest: "csb*", messageChannelSuccess: "c", messageChannelFailure: "c",
}

// isWellFormed tells a message from the output of a wrong key. channels are those of the recipient.
func isWellFormed(payload []byte, channels map[uint32]*Channel) bool {
	if len(payload) == 0 {
		return false
	}
	format, isValid := messageFormats[payload[0]]
	reader := fieldReader{rest: payload[1:]}
	for _, field := range format {
		switch field {
		case 'b':
			reader.readBytes(1)
		case 'n':
			reader.readNumber()
		case 's':
			reader.readString()
		case 'c':
			isValid = channels[reader.readNumber()] != nil
		default:
			reader.rest = nil
		}
	}
	return isValid && !reader.isTruncated && len(reader.rest) == 0
}
