package recording

import "testing"

func TestPeerFilterMatchesRelativeSocketPaths(t *testing.T) {
	for _, testCase := range []struct {
		pattern, peer string
		expected      bool
	}{
		{"/run/redis/redis.sock", "redis.sock", true},
		{"/run/redis/redis.sock", "./redis.sock", true},
		{"/run/redis/redis.sock", "../redis/redis.sock", true},
		{"/run/redis/redis.sock", "/run//redis/redis.sock", true},
		{"./redis.sock", "redis.sock", true},
		{"./redis.sock", "/run/redis/redis.sock", true},
		{"/run/redis/redis.sock", "other/redis.sock", false},
		{"/run/redis/redis.sock", "/redis/redis.sock", false},
		{"/run/redis/redis.sock", "is.sock", false},
		{"./redis.sock", "@/run/redis.sock", false},
		{"10.0.0.0/8", "8", false},
	} {
		if actual := MatchPeer(testCase.pattern, testCase.peer); actual != testCase.expected {
			t.Errorf("MatchPeer(%q, %q) is %t, expected %t", testCase.pattern, testCase.peer, actual, testCase.expected)
		}
	}
}
