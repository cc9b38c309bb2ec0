// The fault check's script. It reports everything that it does and sees to a reference server,
// so the bytes that the reference server receives are an access log of each of its accesses.
//
// Usage: script NAME IPV4_ADDRESS PORT ITERATION_COUNT PAUSE_NS FILLER_SIZE LAUNCH_TIME_NS KIND
//
// KIND selects one thread, a script that starts children, or one that starts threads. Each child
// and each thread reports under its own name, over its own connection.
//
// access log.go describes the same messages and the same sequence of calls.
#include "common.h"

#include <fcntl.h>
#include <inttypes.h>
#include <pthread.h>
#include <sys/resource.h>
#include <sys/wait.h>

enum { BATCH_SIZE = 16, MAX_FILLER_SIZE = 16384, FORK_PERIOD = 8 * BATCH_SIZE, EXTRA_THREAD_COUNT = 2 };
enum { KIND_SINGLE, KIND_FORKING, KIND_THREADED };

struct greeting {
	char name[47];
	uint8_t kind;
	int64_t launch_time, start_time, pause, filler_size;
	int64_t iteration_count; // after which the reference server ends the script; 0: at the end of the run
};

struct message {
	int64_t time, cpu_time;
	int32_t receive_result; // the byte count, or minus errno
	int32_t is_last;
	char reply[8];
	int32_t block_count; // voluntary context switches
	char schedstat[52];
	uint64_t filler[MAX_FILLER_SIZE / 8];
};

static int64_t read_clock(clockid_t clock) {
	struct timespec now;
	require(clock_gettime(clock, &now) == 0, "clock_gettime");
	return now.tv_sec * INT64_C(1000000000) + now.tv_nsec;
}

static char **arguments;

static void report_accesses(struct greeting greeting);

// run_children runs two children at once. The second executes this program again.
static void run_children(struct greeting greeting, int64_t iteration) {
	pid_t pids[2];
	for (int index = 0; index < 2; index++) {
		greeting.launch_time = read_clock(CLOCK_MONOTONIC);
		require((pids[index] = fork()) >= 0, "fork");
		if (pids[index] != 0)
			continue;
		char launch_time[32];
		snprintf(launch_time, sizeof launch_time, "%" PRId64, greeting.launch_time);
		require(snprintf(greeting.name, sizeof greeting.name, "%s+%" PRId64, arguments[1], iteration + index) < (int)sizeof greeting.name, "NAME");
		if (index == 1) {
			execl(arguments[0], arguments[0], greeting.name, arguments[2], arguments[3], "16", arguments[5], arguments[6], launch_time, "0", NULL);
			require(0, "execl");
		}
		greeting.kind = KIND_SINGLE;
		greeting.iteration_count = BATCH_SIZE;
		greeting.start_time = read_clock(CLOCK_MONOTONIC);
		report_accesses(greeting);
		_exit(0);
	}
	for (int index = 0, status; index < 2; index++)
		require(waitpid(pids[index], &status, 0) == pids[index] && status == 0, "waitpid");
}

static void report_accesses(struct greeting greeting) {
	int schedstat = open("/proc/thread-self/schedstat", O_RDONLY);
	require(schedstat >= 0, "open /proc/thread-self/schedstat");
	int connection = connect_to_peer(arguments[2], arguments[3]);
	require(send(connection, &greeting, sizeof greeting, 0) == sizeof greeting, "send");

	struct message message = {0};
	ssize_t message_size = sizeof message - MAX_FILLER_SIZE + greeting.filler_size;
	uint64_t random_state = greeting.start_time;
	for (int64_t iteration = 1; !message.is_last; iteration++) {
		memset(&message, 0, sizeof message - MAX_FILLER_SIZE);
		require(pread(schedstat, message.schedstat, sizeof message.schedstat, 0) > 0, "pread");
		struct rusage usage;
		require(getrusage(RUSAGE_THREAD, &usage) == 0, "getrusage");
		message.block_count = usage.ru_nvcsw;
		message.time = read_clock(CLOCK_MONOTONIC);
		message.cpu_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
		ssize_t result = recv(connection, message.reply, sizeof message.reply, MSG_DONTWAIT);
		message.receive_result = result < 0 ? -errno : result;
		message.is_last = result == 0;
		for (int index = 0; index < (greeting.filler_size + 7) / 8; index++)
			message.filler[index] = random_state = random_state * UINT64_C(6364136223846793005) + 1;
		require(send(connection, &message, message_size, 0) == message_size, "send");
		if (iteration % BATCH_SIZE == 0) {
			char line[32];
			int size = snprintf(line, sizeof line, "%" PRId64 "\n", message.time);
			require(write(STDOUT_FILENO, line, size) == size, "write");
			require(nanosleep(&(struct timespec){.tv_nsec = greeting.pause}, NULL) == 0, "nanosleep");
		}
		if (greeting.kind == KIND_FORKING && iteration % FORK_PERIOD == BATCH_SIZE)
			run_children(greeting, iteration);
	}
}

static void *run_thread(void *greeting) {
	report_accesses(*(struct greeting *)greeting);
	return NULL;
}

int main(int argument_count, char **argument_values) {
	require(argument_count == 9, "argument count");
	arguments = argument_values;
	struct greeting greeting = {
		.kind = atoi(arguments[8]),
		.launch_time = atoll(arguments[7]),
		.start_time = read_clock(CLOCK_MONOTONIC),
		.iteration_count = atoll(arguments[4]),
		.pause = atoll(arguments[5]),
		.filler_size = atoll(arguments[6]),
	};
	require(greeting.filler_size <= MAX_FILLER_SIZE, "FILLER_SIZE");
	strncpy(greeting.name, arguments[1], sizeof greeting.name - 1);
	int thread_count = greeting.kind == KIND_THREADED ? EXTRA_THREAD_COUNT : 0;
	pthread_t threads[EXTRA_THREAD_COUNT];
	struct greeting greetings[EXTRA_THREAD_COUNT];
	for (int index = 0; index < thread_count; index++) {
		greetings[index] = greeting;
		require(snprintf(greetings[index].name, sizeof greeting.name, "%s+%d", arguments[1], index) < (int)sizeof greeting.name, "NAME");
		require(pthread_create(&threads[index], NULL, run_thread, &greetings[index]) == 0, "pthread_create");
	}
	report_accesses(greeting);
	for (int index = 0; index < thread_count; index++)
		require(pthread_join(threads[index], NULL) == 0, "pthread_join");
	_exit(0);
}
