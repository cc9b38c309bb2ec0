// Shared by the fault check's programs.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <netinet/tcp.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

static void require(int is_successful, const char *call) {
	if (!is_successful) {
		perror(call);
		_exit(1);
	}
}

static int connect_to_peer(const char *address, const char *port) {
	struct sockaddr_in peer = {.sin_family = AF_INET, .sin_port = htons(atoi(port))};
	require(inet_pton(AF_INET, address, &peer.sin_addr) == 1, "inet_pton");
	int connection = socket(AF_INET, SOCK_STREAM, 0), is_enabled = 1;
	require(connection >= 0, "socket");
	require(setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled) == 0, "setsockopt");
	require(connect(connection, (struct sockaddr *)&peer, sizeof peer) == 0, "connect");
	return connection;
}
