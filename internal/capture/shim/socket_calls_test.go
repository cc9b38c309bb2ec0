package shim_test

import (
	"strings"
	"testing"

	"reprise/internal/fleet/testcluster"
)

func TestDiscardingReceiveHasNoPayload(t *testing.T) {
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "job", python, "-c", `
import socket, sys
connection = socket.create_connection(("127.0.0.1", sys.argv[1]))
connection.send(b"x")
connection.recv_into(bytearray(b"Z" * 5), 5, socket.MSG_TRUNC)`, startAcknowledgingServer(t))
	if _, receive, _ := strings.Cut(cluster.RequireSuccess("dump", "job"), "recvfrom("); !strings.Contains(receive, " = 5") || strings.Contains(receive, "ZZZZZ") {
		t.Errorf("the receive is %q, expected 5 bytes and not the old content of the buffer", receive)
	}
}

func TestUnrecordedOutputOfSocketOptionIsGap(t *testing.T) {
	cluster := testcluster.Start(t)
	cluster.RequireSuccess("record", "--required", "--run", "job", compileProgram(t, cluster, t.TempDir(), "program", `
#include <linux/filter.h>
#include <stdio.h>
#include <sys/socket.h>
int main(void) {
  struct sock_filter attached = BPF_STMT(BPF_RET, 77), returned = {0};
  int descriptor = socket(AF_INET, SOCK_DGRAM, 0);
  setsockopt(descriptor, SOL_SOCKET, SO_ATTACH_FILTER, &(struct sock_fprog){1, &attached}, sizeof(struct sock_fprog));
  getsockopt(descriptor, SOL_SOCKET, SO_GET_FILTER, &returned, &(socklen_t){1});
  printf("%d\n", returned.k);
}`))
	if replayed := cluster.RunCommand("replay", "job"); replayed.ExitStatus != 3 || !strings.Contains(replayed.Stderr, "getsockopt") {
		t.Errorf("replayed %+v, expected a gap of getsockopt", replayed)
	}
}
