/* One script of the benchmark load. Package loadgen documents the workload. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <errno.h>
#include <inttypes.h>
#include <netinet/tcp.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { TEXT_SIZE = 256, MAX_PIPELINE_DEPTH = 256, DISCOVERY_INTERVAL_US = 20000, MINIMUM_SLEEP_NS = 1000000 };

static struct {
    uint64_t index, process_count, request_count, key_count;
    uint64_t request_interval_ns; /* 0 disables pacing */
    uint64_t work_iteration_count; /* per access */
    uint64_t peer_interval; /* requests per message to the next script; 0 disables messages */
    uint64_t coordinator_port, store_port;
    uint64_t lease_request; /* the request after which script 1 takes the lease of script 0; 0 is never */
    uint64_t pipeline_depth; /* requests that are sent before the first of their replies is read */
} options;

static uint64_t random_state;
static uint64_t reply_checksum;
static uint64_t increment_count;

/* These are the only accesses whose number depends on the workload or on timing. */
static uint64_t call_count;
#define send(...) (call_count++, send(__VA_ARGS__))
#define recv(...) (call_count++, recv(__VA_ARGS__))
#define usleep(...) (call_count++, usleep(__VA_ARGS__))

static uint64_t mix_bits(uint64_t bits) { /* The SplitMix64 finalizer. */
    bits = (bits ^ bits >> 30) * 0xbf58476d1ce4e5b9;
    bits = (bits ^ bits >> 27) * 0x94d049bb133111eb;
    return bits ^ bits >> 31;
}

static uint64_t draw_random(void) { return mix_bits(random_state += 0x9e3779b97f4a7c15); }

static uint64_t read_clock_ns(clockid_t clock) {
    struct timespec now;
    clock_gettime(clock, &now);
    return now.tv_sec * UINT64_C(1000000000) + now.tv_nsec;
}

static uint64_t get_time_ns(void) { return read_clock_ns(CLOCK_MONOTONIC); }

/* Counts iterations and not time, because a replayed clock does not measure CPU time. */
static void consume_cpu(uint64_t iteration_count) {
    for (uint64_t iteration = 0; iteration < iteration_count; iteration++)
        reply_checksum = mix_bits(reply_checksum + iteration);
}

static void *allocate_array(size_t element_count, size_t element_size) {
    void *array = calloc(element_count, element_size);
    if (!array) err(1, "allocate %zu elements", element_count);
    return array;
}

/* Key k, from 0, has a weight of 1 / (k + 1). */
static double *compute_cumulative_weights(void) {
    double *weights = allocate_array(options.key_count, sizeof *weights), total = 0;
    for (uint64_t key = 0; key < options.key_count; key++) weights[key] = total += 1.0 / (key + 1);
    return weights;
}

static uint64_t draw_key(const double *cumulative_weights) {
    uint64_t low = 0, high = options.key_count - 1;
    double target = (draw_random() >> 11) * 0x1p-53 * cumulative_weights[high];
    while (low < high) {
        uint64_t middle = (low + high) / 2;
        if (cumulative_weights[middle] < target) low = middle + 1;
        else high = middle;
    }
    return low;
}

static struct sockaddr_in get_loopback_address(uint16_t port) {
    return (struct sockaddr_in){.sin_family = AF_INET, .sin_port = htons(port), .sin_addr.s_addr = htonl(INADDR_LOOPBACK)};
}

static int connect_to_port(uint16_t port) {
    struct sockaddr_in address = get_loopback_address(port);
    int connection = socket(AF_INET, SOCK_STREAM, 0), is_enabled = 1;
    if (connect(connection, (struct sockaddr *)&address, sizeof address) != 0) err(1, "connect to port %u", port);
    setsockopt(connection, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
    return connection;
}

static void send_bytes(int connection, const void *bytes, size_t size, int flags) {
    if (send(connection, bytes, size, MSG_NOSIGNAL | flags) != (ssize_t)size) err(1, "send %zu bytes", size);
}

/* Sends one RESP command; value may be NULL. No value contains a line break. */
static void write_command(int connection, const char *command, const char *key, const char *value, int flags) {
    char text[TEXT_SIZE];
    int size = sprintf(text, "*%d\r\n$%zu\r\n%s\r\n$%zu\r\n%s\r\n", value ? 3 : 2, strlen(command), command, strlen(key), key);
    if (value) size += sprintf(text + size, "$%zu\r\n%s\r\n", strlen(value), value);
    send_bytes(connection, text, size, flags);
}

/* Returns the text of one reply in a static buffer, or NULL for a null reply. If another reply may follow,
 * minimum_size is a lower bound on the size of this one, and no byte beyond its end is read. Otherwise it is 0. */
static const char *read_reply(int connection, const char *key, int minimum_size) {
    static char text[TEXT_SIZE];
    char *line = text, *line_end;
    int size = 0;
    for (text[0] = 0;;) {
        if (!(line_end = strstr(line, "\r\n"))) {
            int limit = TEXT_SIZE - 1 - size;
            if (minimum_size) limit = size < minimum_size ? minimum_size - size : text[size - 1] == '\r' ? 1 : 2;
            if (size + limit >= TEXT_SIZE) errx(1, "%s: the reply exceeds %d bytes", key, size);
            ssize_t received_size = recv(connection, text + size, limit, 0);
            if (received_size <= 0) err(1, "%s: recv returned %zd", key, received_size);
            text[size += received_size] = 0;
        } else if (line == text && text[0] == '$' && text[1] != '-') {
            line = line_end + 2;
        } else {
            break;
        }
    }
    for (int offset = 0; offset < size; offset++) reply_checksum = reply_checksum * 31 + text[offset];
    *line_end = 0;
    if (text[0] == '-') errx(1, "%s: %s", key, text);
    if (line != text) return line;
    return text[0] == '$' ? NULL : text + 1;
}

static const char *send_command(int connection, const char *command, const char *key, const char *value) {
    write_command(connection, command, key, value, 0);
    return read_reply(connection, key, 0);
}

static uint64_t wait_until_at_least(int coordinator, const char *key, uint64_t minimum) {
    for (;; usleep(DISCOVERY_INTERVAL_US)) {
        const char *reply = send_command(coordinator, "GET", key, NULL);
        if (reply && strtoull(reply, NULL, 10) >= minimum) return strtoull(reply, NULL, 10);
    }
}

/* The scripts form a ring. A message is one byte: its position in the stream, modulo 256. */
static struct {
    int next, previous;
    uint64_t sent_count, received_count;
} ring;

static void join_ring(int coordinator) {
    struct sockaddr_in address = get_loopback_address(0);
    socklen_t address_size = sizeof address;
    int listener = socket(AF_INET, SOCK_STREAM, 0);
    if (bind(listener, (struct sockaddr *)&address, address_size) != 0 || listen(listener, 1) != 0 ||
        getsockname(listener, (struct sockaddr *)&address, &address_size) != 0)
        err(1, "listen");
    char key[32], port[8];
    sprintf(key, "port:%" PRIu64, options.index);
    sprintf(port, "%u", ntohs(address.sin_port));
    send_command(coordinator, "SET", key, port);
    sprintf(key, "port:%" PRIu64, (options.index + 1) % options.process_count);
    ring.next = connect_to_port(wait_until_at_least(coordinator, key, 1));
    if ((ring.previous = accept(listener, NULL, NULL)) < 0) err(1, "accept");
    close(listener);
}

/* Returns false at end of file. */
static bool receive_messages(int flags) {
    uint8_t messages[TEXT_SIZE];
    ssize_t size = recv(ring.previous, messages, sizeof messages, flags);
    if (size < 0 && errno != EAGAIN) err(1, "recv from the previous script");
    for (ssize_t offset = 0; offset < size; offset++, ring.received_count++)
        if (messages[offset] != (uint8_t)ring.received_count)
            errx(1, "message %" PRIu64 " is %u", ring.received_count, messages[offset]);
    return size != 0;
}

static void exchange_messages(void) {
    uint8_t message = ring.sent_count++;
    send_bytes(ring.next, &message, 1, 0);
    receive_messages(MSG_DONTWAIT);
}

static void leave_ring(void) {
    close(ring.next);
    while (receive_messages(0)) continue;
    if (ring.received_count != ring.sent_count)
        errx(1, "received %" PRIu64 " messages, expected %" PRIu64, ring.received_count, ring.sent_count);
}

/* A value is a nonce, then a hash of the nonce and the key, so any reader can check it. */
static void format_value(char *value, uint64_t key_index, uint64_t nonce) {
    sprintf(value, "%016" PRIx64 " mtu=9000 state=up check=%016" PRIx64, nonce, mix_bits(nonce + key_index));
}

struct request {
    enum { REQUEST_INCREMENT, REQUEST_SET, REQUEST_GET } kind;
    uint64_t key_index;
    char key[32];
};

static void send_request(int store, struct request *request, int flags) {
    uint64_t percentile = draw_random() % 100;
    char value[80];
    request->kind = percentile < 10 ? REQUEST_INCREMENT : percentile < 30 ? REQUEST_SET : REQUEST_GET;
    sprintf(request->key, request->kind == REQUEST_INCREMENT ? "counter:%" PRIu64 : "config:%" PRIu64, request->key_index);
    if (request->kind == REQUEST_SET) {
        format_value(value, request->key_index, draw_random());
        write_command(store, "SET", request->key, value, flags);
    } else {
        write_command(store, request->kind == REQUEST_GET ? "GET" : "INCR", request->key, NULL, flags);
    }
}

/* With a pipeline every key has a value, so the size of each reply is known or bounded from below. */
static int get_minimum_reply_size(const struct request *request, uint64_t highest_counter) {
    if (options.pipeline_depth == 1) return 0;
    if (request->kind == REQUEST_INCREMENT) return snprintf(NULL, 0, ":%" PRIu64 "\r\n", highest_counter + 1);
    return strlen(request->kind == REQUEST_SET ? "+OK\r\n" : "$57\r\n0123456789abcdef mtu=9000 state=up check=0123456789abcdef\r\n");
}

static void check_reply(int store, const struct request *request, uint64_t *highest_counter) {
    const char *key = request->key, *reply = read_reply(store, key, get_minimum_reply_size(request, *highest_counter));
    if (request->kind == REQUEST_INCREMENT) {
        uint64_t counter = reply ? strtoull(reply, NULL, 10) : 0;
        if (counter <= *highest_counter) errx(1, "INCR %s returned %" PRIu64 " after %" PRIu64, key, counter, *highest_counter);
        *highest_counter = counter;
        increment_count++;
    } else if (request->kind == REQUEST_SET) {
        if (!reply || strcmp(reply, "OK") != 0) errx(1, "SET %s did not return OK", key);
    } else if (reply) {
        char value[80];
        format_value(value, request->key_index, strtoull(reply, NULL, 16));
        if (strcmp(reply, value) != 0) errx(1, "GET %s returned \"%s\", expected \"%s\"", key, reply, value);
    }
}

static void populate_store(uint16_t port, uint64_t key_count) {
    int store = connect_to_port(port);
    for (uint64_t first = 0; first < key_count; first += MAX_PIPELINE_DEPTH) {
        uint64_t end = first + MAX_PIPELINE_DEPTH < key_count ? first + MAX_PIPELINE_DEPTH : key_count;
        for (uint64_t key_index = first; key_index < end; key_index++) {
            char key[32], value[80];
            sprintf(key, "config:%" PRIu64, key_index);
            format_value(value, key_index, draw_random());
            write_command(store, "SET", key, value, key_index + 1 < end ? MSG_MORE : 0);
        }
        for (uint64_t key_index = first; key_index < end; key_index++) read_reply(store, "config", strlen("+OK\r\n"));
    }
}

/* Reads the clock for every request, as a client with a timeout does, but sleeps only between pipelines. */
static void pace_request(uint64_t deadline_ns, bool may_sleep) {
    uint64_t now_ns = get_time_ns();
    if (may_sleep && deadline_ns >= now_ns + MINIMUM_SLEEP_NS) usleep((deadline_ns - now_ns) / 1000);
}

static void run_load(void) {
    double *cumulative_weights = compute_cumulative_weights();
    uint64_t *highest_counters = allocate_array(options.key_count, sizeof *highest_counters);
    int coordinator = connect_to_port(options.coordinator_port), store = connect_to_port(options.store_port);
    if (options.peer_interval) join_ring(coordinator);
    send_command(coordinator, "INCR", "ready_count", NULL);
    wait_until_at_least(coordinator, "ready_count", options.process_count);

    uint64_t start_ns = get_time_ns();
    struct request pipeline[MAX_PIPELINE_DEPTH];
    uint64_t pipeline_size = 0, reply_index = 0;
    for (uint64_t request = 1; request <= options.request_count; request++) {
        if (reply_index == pipeline_size) {
            uint64_t remaining_count = options.request_count - request + 1;
            pipeline_size = remaining_count < options.pipeline_depth ? remaining_count : options.pipeline_depth;
            reply_index = 0;
            for (uint64_t index = 0; index < pipeline_size; index++) {
                pipeline[index].key_index = draw_key(cumulative_weights);
                send_request(store, &pipeline[index], index + 1 < pipeline_size ? MSG_MORE : 0);
            }
        }
        const struct request *sent = &pipeline[reply_index++];
        check_reply(store, sent, &highest_counters[sent->key_index]);
        consume_cpu(2 * options.work_iteration_count);
        if (options.peer_interval && request % options.peer_interval == 0) exchange_messages();
        if (options.index == 1 && request == options.lease_request) send_command(coordinator, "SET", "lease", "1");
        if (options.request_interval_ns) pace_request(start_ns + request * options.request_interval_ns, reply_index == pipeline_size);
    }
    uint64_t end_ns = get_time_ns();
    if (options.peer_interval) leave_ring();
    printf("%" PRIu64 " %" PRIu64 " %016" PRIx64 " %" PRIu64 "\n", end_ns - start_ns, increment_count, reply_checksum, call_count);
    if (options.index == 0 && options.lease_request) errx(1, "script %" PRIu64 " took the lease", wait_until_at_least(coordinator, "lease", 1));
}

static void print_iterations_per_second(void) {
    const uint64_t iteration_count = 20000000, start_ns = read_clock_ns(CLOCK_THREAD_CPUTIME_ID);
    consume_cpu(iteration_count);
    printf("%" PRIu64 "\n", iteration_count * 1000000000 / (read_clock_ns(CLOCK_THREAD_CPUTIME_ID) - start_ns));
}

int main(int argument_count, char **arguments) {
    if (argument_count == 2 && strcmp(arguments[1], "calibrate") == 0) {
        print_iterations_per_second();
        return 0;
    }
    if (getrandom(&random_state, sizeof random_state, 0) != sizeof random_state) err(1, "getrandom");
    if (argument_count == 4 && strcmp(arguments[1], "populate") == 0) {
        populate_store(atoi(arguments[2]), strtoull(arguments[3], NULL, 10));
        return 0;
    }
    uint64_t *const fields[] = {&options.index, &options.process_count, &options.request_count,
                                &options.key_count, &options.request_interval_ns, &options.work_iteration_count,
                                &options.peer_interval, &options.coordinator_port, &options.store_port,
                                &options.lease_request, &options.pipeline_depth};
    const int field_count = sizeof fields / sizeof *fields;
    if (argument_count != 1 + field_count) errx(2, "got %d arguments, expected %d", argument_count - 1, field_count);
    for (int index = 0; index < field_count; index++) *fields[index] = strtoull(arguments[1 + index], NULL, 10);
    run_load();
    return 0;
}
