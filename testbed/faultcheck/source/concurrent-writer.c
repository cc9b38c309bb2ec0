// The fault check's concurrent writer. Concurrent writers lose each other's updates on a hidden Redis service, and form a chain in
// which neighbors exchange messages and signals. A concurrent writer reports each one that it receives to that service.
//
// Usage: concurrent-writer NAME IPV4_ADDRESS PORT PAUSE_NS
//
// service.go describes the same requests.
#include "common.h"

#include <signal.h>
#include <stdarg.h>
#include <sys/syscall.h>

enum { TOKEN_SIZE = 48, KEY_COUNT = 2, EXIT_LOST_UPDATE = 3 };

static const char *name;
static int service;
static volatile sig_atomic_t signal_count;

static void print_line(const char *prefix, const char *text) {
	char line[2 * TOKEN_SIZE], *end = stpcpy(stpcpy(stpcpy(line, prefix), text), "\n");
	require(write(STDOUT_FILENO, line, end - line) == end - line, "write");
}

// The output shows where each handler ran among the other calls.
static void handle_signal(int number) {
	int saved_errno = errno;
	signal_count += number == SIGRTMIN;
	print_line("handler ", number == SIGRTMIN ? "neighbor" : "timer");
	errno = saved_errno;
}

// call_service sends the words before NULL as one request, and returns the last line of its reply.
static char *call_service(const char *word, ...) {
	static char reply[256];
	char words[256], request[300];
	int word_count = 0, size = 0;
	va_list arguments;
	for (va_start(arguments, word); word; word = va_arg(arguments, const char *), word_count++)
		size += snprintf(words + size, sizeof words - size, "$%zu\r\n%s\r\n", strlen(word), word);
	va_end(arguments);
	size = snprintf(request, sizeof request, "*%d\r\n%s", word_count, words);
	require(send(service, request, size, 0) == size, "send");
	size = recv(service, reply, sizeof reply, 0); // a reply is one small packet
	if (size == 0)
		_exit(EXIT_LOST_UPDATE);
	require(size > 2 && reply[size - 1] == '\n', "recv");
	reply[size - 2] = 0;
	char *value = strchr(reply, '\n');
	return value ? value + 1 : reply;
}

// exchange_tokens ignores errors, because a neighbor may have ended or lost its host.
static void exchange_tokens(int neighbor, int iteration, const char *report_key) {
	char token[TOKEN_SIZE] = {0};
	if (neighbor < 0)
		return;
	snprintf(token, sizeof token, "%s:%d:%d", name, iteration, neighbor);
	send(neighbor, token, sizeof token, MSG_DONTWAIT | MSG_NOSIGNAL);
	while (recv(neighbor, token, sizeof token, MSG_DONTWAIT) == sizeof token)
		call_service("SET", report_key, token, NULL);
}

int main(int argument_count, char **arguments) {
	require(argument_count == 5, "argument count");
	name = arguments[1];
	struct sigaction action = {.sa_handler = handle_signal, .sa_flags = SA_RESTART};
	sigfillset(&action.sa_mask);
	require(sigaction(SIGRTMIN, &action, NULL) == 0 && sigaction(SIGALRM, &action, NULL) == 0, "sigaction");

	struct sockaddr_in local = {.sin_family = AF_INET};
	socklen_t local_size = sizeof local;
	service = connect_to_peer(arguments[2], arguments[3]);
	require(getsockname(service, (struct sockaddr *)&local, &local_size) == 0, "getsockname");
	local.sin_port = 0;
	int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
	require(bind(listener, (struct sockaddr *)&local, local_size) == 0 && listen(listener, 1) == 0, "listen");
	require(getsockname(listener, (struct sockaddr *)&local, &local_size) == 0, "getsockname");

	// The last concurrent writer to join is this one's predecessor. Only one on the same host gets signals.
	char registration[128], address[16], port[8], message_key[64], signal_key[64];
	snprintf(registration, sizeof registration, "%s %s %d %d", name, inet_ntoa(local.sin_addr), ntohs(local.sin_port), getpid());
	int predecessor = -1, successor = -1, predecessor_process = -1, pid;
	char *previous = call_service("GETSET", "last", registration, NULL);
	if (sscanf(previous, "%*s %15s %7s %d", address, port, &pid) == 3) {
		if (strncmp(previous, name, strcspn(name, ".") + 1) == 0)
			require((predecessor_process = syscall(SYS_pidfd_open, pid, 0)) >= 0, "pidfd_open");
		predecessor = connect_to_peer(address, port);
	}
	snprintf(message_key, sizeof message_key, "message:%s", name);
	snprintf(signal_key, sizeof signal_key, "signal:%s", name);
	ualarm(37000, 37000);

	for (int iteration = 1, reported_signal_count = 0;; iteration++) {
		char token[TOKEN_SIZE], key[16], count[16];
		snprintf(token, sizeof token, "%s:%d", name, iteration);
		snprintf(key, sizeof key, "key%d", iteration % KEY_COUNT);
		print_line("read ", call_service("GET", key, NULL));
		call_service("SET", key, token, NULL);
		if (iteration % 8 == 0)
			print_line("counter ", call_service("INCR", "counter", NULL));
		if (successor < 0)
			successor = accept(listener, NULL, NULL);
		if (iteration % 4 == 0) {
			exchange_tokens(predecessor, iteration, message_key);
			exchange_tokens(successor, iteration, message_key);
		}
		if (iteration % 4 == 2 && predecessor_process >= 0)
			syscall(SYS_pidfd_send_signal, predecessor_process, SIGRTMIN, NULL, 0); // it may have ended
		while (reported_signal_count < signal_count) {
			snprintf(count, sizeof count, "%d", ++reported_signal_count);
			call_service("SET", signal_key, count, NULL);
		}
		if (nanosleep(&(struct timespec){.tv_nsec = atol(arguments[4])}, NULL) != 0)
			print_line("interrupted ", token);
	}
}
