package postgres

import "testing"

func TestBinaryJSONBIsDecodedLikeItsText(t *testing.T) {
	if actual, expected := decodeResult([]byte("\x01\"a\""), true, typeJSONB), decodeResult([]byte(`"a"`), false, typeJSONB); actual != expected {
		t.Errorf("got %+v, expected %+v", actual, expected)
	}
}
