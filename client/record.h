// State and functions of the recording shim.
#pragma once

#include "shim.h"

#define SIGNAL_BIT(number) (1ul << ((number)-1))
#define FOR_EACH_SIGNAL(number, set)                                                               \
  for (uint64_t rest = (set), number; (number = __builtin_ffsl(rest)); rest &= rest - 1)
#define NANOSECONDS 1000000000l
#define TO_NANOSECONDS(time) ((time).tv_sec * NANOSECONDS + (time).tv_nsec)
#define TIMESPEC(nanoseconds)                                                                      \
  ((struct timespec){(nanoseconds) / NANOSECONDS, (nanoseconds) % NANOSECONDS})
#define RING_MAPPING_SIZE (RING_HEADER_SIZE + (size_t)mapped_chunk_count * CHUNK_SIZE)
// The processor can also read such pages, but /proc/PID/maps does not say so. A script that tests
// or scans its readable memory therefore omits that of the shim, which a replay lacks.
#define OWN_PROTECTION PROT_WRITE
#define SELF_EXECUTABLE "/proc/self/exe"
#define MAPPED_FILES "/proc/self/map_files/"

enum { KEPT_RING, KEPT_SHIM, KEPT_TABLE, KEPT_AGENT, KEPT_COUNT }; // offsets from kept_descriptor

struct woken_futex {
  uint64_t address;
  int64_t wake_time, handoff_time;
};

// A vfork child shares memory with its parent, so nothing that differs between
// processes is a global variable.
struct process {
  struct output output;
  struct chunk_header *chunk;
  struct chunk_header private_chunk; // the chunk of a process that is not recorded
  int64_t event_stall, window_stall, window_start;
  int64_t transfer_second;
  size_t transfer_quota; // the bytes of sendfile that may still be recorded in that second
  uint64_t sent_sources[SENT_SOURCE_COUNT];

  uint32_t run_lock, acquire_count; // see record_run_lock.c
  struct record_thread *running_thread;
  uint32_t queue_lock; // a futex, which protects the fields up to position_budget_time
  uint32_t waiter_count;
  struct record_thread *first_waiter, *yielding_thread; // the latter was asked for a handoff
  int64_t turn_time, rotation_time; // when a waiter last took over; see enqueue_waiter
  int64_t request_cpu_time;         // of yielding_thread, when it was asked
  int64_t step_budget_time, position_budget_time; // see spend_budget
  int64_t contention_time; // when a returning thread last found the run lock taken
  struct woken_futex woken_futexes[TRACKED_FUTEX_COUNT];
  uint32_t thread_count, last_thread_number;
  int64_t vfork_time; // when the holder of the run lock began to wait for its child, or 0
  int64_t query_time; // when it began a file query, or 0

  uint16_t deferred_counts[SIGNAL_COUNT]; // of the threads with each pending_signal
  int signal_timers[SIGNAL_COUNT];        // IDs plus 1; see queue_signal
  uint32_t remote_call_count;             // in progress; see record_files.c
  uint16_t writer_counts[64]; // of the writes in progress, by the low bits of their descriptor

  // A child inherits the remaining fields.
  uint64_t handled_signals;
  struct action actions[SIGNAL_COUNT]; // as the script set them
  int kept_descriptor;                 // the first of them, or 0; see record_isolation.c
  bool catches_termination; // whether the shim handles the TERMINATION_SIGNALS that kill the script
  bool has_changed_directory;
  bool has_unshared_descriptors; // its threads may have different ones, which are not cached
  bool shares_descriptors;       // with another process; see check_shared_streams
  uint32_t stream_change_count;  // the changes of shared streams that its events account for
  bool is_excluded;              // see check_opened_script
  int changed_descriptor_limit;  // exceeds each descriptor with DESCRIPTOR_CHANGED
  uint16_t descriptor_flags[CACHED_DESCRIPTOR_COUNT];
};

// A call or step at which a signal stayed deferred; see skip_boundary.
struct boundary {
  uint32_t hash, cpu_time;
};

// The source of a sendfile, splice or tee; see record_transfers.c.
struct transfer {
  enum { TRANSFER_NONE, TRANSFER_FILE, TRANSFER_PIPE } kind;
  bool is_uncertain;
  long end, change_time; // of a file: the offset after the call, and the time before it
};

struct record_thread {
  struct thread base;
  struct process *process;
  uint32_t number;
  int id;
  uint32_t *exit_futex;                           // cleared when the thread exits
  uint32_t *start_id;                             // receives the thread ID when the thread starts
  volatile uint64_t mask;                         // as the script set it
  stack_t alternate_stack;                        // as the script set it
  uint64_t start_arguments[START_ARGUMENT_COUNT]; // of the process that is being created
  siginfo_t pending_info;

  // A child clears the fields from access to next.
  uint64_t access;             // the number of the access in progress
  int descriptor_flags;        // of argument 0 of the call in progress; a path counts as remote
  uint32_t child_number;       // of the process that the access in progress created
  int64_t output_interval[2];  // of the write in progress, if it is to a standard stream
  struct transfer transfer;    // the call in progress, if its bytes are recorded
  uint64_t robust_list;        // the address of its head
  uint64_t mask_change;        // what the temporary mask of the interrupted call inverted
  volatile int pending_signal; // deferred until the next call boundary
  volatile bool is_sending;    // a fatal signal is deferred, so that the Exit says what was sent
  volatile bool has_caught_signal, is_in_script_call;
  uint64_t postponed_signals, exposed_signals; // see postpone_signal
  bool has_dropped_record;                     // of the call in progress
  bool has_filled_bulk_chunk;                  // since its last pace_thread
  bool has_released_run_lock;                  // for that call
  bool is_at_barrier;                          // see observe_mutex
  bool has_overrun;                            // it has had a PREEMPT_SIGNAL since its last call
  bool was_preemption_requested;               // at any time
  bool is_parallel;                            // it executes the script without the run lock
  bool is_strict;                              // in seccomp's strict mode
  int preempt_timer; // its ID plus 1 while a signal is deferred or a view is polled
  uint64_t
      interrupting_signals; // if deferred, they interrupt the current call and do not precede it
  volatile bool was_call_interrupted; // by the deferred signal, in the kernel
  bool is_probing;                    // see record_probe.c
  int probed_page_count;
  bool is_ring_refused;              // see the handlers of io_uring_setup
  struct record_thread *next_waiter; // for the run lock
  uint32_t is_asleep;                // a futex, on which it waits for that
  bool is_interactive;               // as a waiter
  int64_t wake_time, arrival_time;   // when its last blocking call returned, and it began to wait
  volatile int64_t sample_age;       // if not 0, a waiter has requested an early preemption
  int sample_timer;                  // its ID plus 1; it expires after sample_age
  bool has_prompted;                 // see is_first_prompt
  int skipped_count;                 // the valid elements of skipped_boundaries

  struct record_thread *next;
  volatile uint32_t is_in_use; // the kernel clears it when the thread no longer runs in this memory
  struct boundary skipped_boundaries[MAX_SKIPPED_BOUNDARY_COUNT];
  siginfo_t postponed_infos[__builtin_popcountl(RESERVED_SIGNALS)];
  char *scratch;
  size_t scratch_size;
  struct process own_process; // used by the first thread of a process
  struct recorded_thread saved __attribute__((aligned(16))); // see record_checkpoint.c
};

// The shim leaves these registers as the script had them.
static inline void save_floating_point(struct record_thread *thread, struct process *process) {
  __asm__ volatile("fxsave64 %0" : "=m"(thread->saved.context.floating_point));
  thread->saved.process = process->chunk->process;
}

// Sets the sign bit with a store that cannot change the count. The thread's own increment may undo
// it.
#define REQUEST_STEP_PREEMPTION(thread) STORE(((uint8_t *)&(thread)->base.step_count)[7], 0x80)

extern struct ring_header *ring;
extern uint32_t mapped_chunk_count;
extern char executable_path[MAX_PATH_SIZE], *auxiliary_start, *auxiliary_end;

typedef long call_handler(struct record_thread *thread, struct call *call);
CALL_HANDLERS

// record.c
long record_own_call(struct record_thread *thread, uint64_t number, const uint64_t *arguments);
void write_event(struct record_thread *thread, int kind, int call, int argument_count,
                 const uint64_t *arguments, long result);
_Noreturn void run_script(struct record_thread *thread);

// record_loader.c
extern struct parameters shim_parameters;
extern const char *own_paths[PATH_COUNT]; // in private memory; see shim.Parameters
extern uint64_t *initial_stack;           // the argument count, followed by argv
_Noreturn void start_program(int descriptor, const char *path);

// record_execute.c
void find_clocks(char *vdso);
int64_t read_clock(clockid_t clock);
int64_t read_agent_clock(void);
long invoke_for_script(struct record_thread *thread, long number, const uint64_t *arguments);
long invoke_call(struct record_thread *thread);
long execute_call(struct record_thread *thread, struct call *call);

// record_files.c
int identify_descriptor(int descriptor, struct stat *status);
int get_descriptor_flags(struct process *process, int descriptor);
void add_descriptor_flag(struct process *process, int descriptor, int flag);
void classify_call(struct record_thread *thread, const struct call *call);
long execute_classified_call(struct record_thread *thread, struct call *call);

// record_descriptors.c
void mark_descriptor(struct process *process, int descriptor, int flags);
const int *get_created_pair(const struct call *call);
void check_shared_streams(struct record_thread *thread, const struct call *call);
void check_unshared_descriptors(struct process *process, const struct call *call);
void mark_low_descriptors(struct process *process);
void note_dropped_call(struct process *process, const struct call *call);
void describe_changed_descriptors(struct record_thread *thread);

// record_output.c
long write_output(struct record_thread *thread, struct call *call, call_handler *execute);

// record_transfers.c
int get_target(const struct call *call); // the descriptor that a send or a transfer writes
void check_transfer(struct record_thread *thread, const struct call *call);
void add_transfer(struct record_thread *thread, const struct call *call);

// record_file_ranges.c
bool add_file_range(struct record_thread *thread, const struct call *call);

// record_annotate.c
char *format_descriptor_link(char *link, int descriptor);
long read_descriptor_path(int descriptor, char *path);
socklen_t add_socket_address(struct thread *thread, int role, int descriptor);
void remember_file(int descriptor, const char *path);
void annotate_call(struct record_thread *thread, const struct call *call);

// record_probe.c
void add_probed_writes(struct record_thread *thread);

// record_position.c
extern uint64_t program_variables; // the start of its uninitialized data
bool sample_memory(struct record_thread *thread, const uint64_t *registers);
void add_position(struct record_thread *thread);

// record_checkpoint.c
void serve_checkpoint_request(struct record_thread *thread);

// record_requests.c
long connect_to_agent(void);
long ask_agent(const int *descriptors, size_t count, void *request, size_t size, int64_t limit);
long request_scan(int descriptor);
long open_path_handle(int descriptor);
void wait_for_sent_files(void);
bool send_to_agent(int descriptor, char request, bool was_sent);

// record_sites.c
void map_site_table(int kept_descriptor);
const struct table_entry *request_entry(int descriptor, const struct stat *status);
void add_sites(struct thread *thread, const struct call *call, const struct stat *status);

// record_removal.c
void add_reference(const struct stat *status);
bool send_mapped_file(struct process *process, int descriptor, struct stat status, bool is_data);

// record_mappings.c
extern int mapping_count;
extern bool has_polled_view, has_sqlite_lock;
void record_added_pages(struct record_thread *thread, const struct call *call);
void protect_shadows(int protection);
void count_wal_open(const char *path);
bool request_view_refresh(void);
void refresh_polled_views(struct record_thread *thread, const struct call *call);
bool is_in_shared_mapping(uint64_t address);
bool watch_mapping(struct thread *thread, const struct call *call, const struct stat *status,
                   size_t size, int actions);
void record_file_write(struct record_thread *thread, const struct call *call);
void update_mappings(const struct call *call);
void record_changes(struct record_thread *thread, const struct call *call, bool is_after_call);
bool create_view(const struct call *call, const struct stat *status, const char *path);

// record_exclusion.c
long map_exclusion(int ring_descriptor);
bool run_automaton(const struct automaton_state *states, uint16_t state_count, int query,
                   const char *string, uint64_t rest);
bool is_exec_excluded(const char *path, uint64_t argv);
void check_privileged_arguments(uint64_t argv);
void check_piped_script(struct record_thread *thread, const struct call *call);
void check_opened_script(struct record_thread *thread, const struct call *call);

// record_labels.c
bool changes_label(int program);

// record_seccomp.c
extern uint32_t denials, persistent_denials; // shim.Capabilities; an exec keeps only the latter
#define HAS_CAPABILITIES(mask) (!((denials | persistent_denials) & (mask)))
#define IS_PERMITTED(capability) HAS_CAPABILITIES(CAPABILITY_##capability)
void kill_strict_thread(struct record_thread *thread);

// record_identity.c
extern bool is_link_replaced;
bool is_executable_path_current(void);
void protect_program(int program);
const char *get_shim_path(void);
long open_shim(void);
void protect_segment(uint64_t address, size_t size, int protection);
void protect_variables(int protection);
void initialize_identity(int program, uint64_t *stack, const char *parameters);
void replace_auxiliary_vector(void);
bool has_new_pid_namespace(void);
bool has_argument_suffix(const char *suffix);

// record_isolation.c
extern bool has_foreign_root, has_hidden_files;
void check_root(void);
extern int64_t clock_offset;
extern bool has_pending_time_namespace;
int64_t read_clock_origin(void);
void update_clock_offset(int64_t previous_origin);
void keep_descriptors(struct process *process);
void set_kept_descriptor_flags(const struct process *process, int flags);

// record_ring.c
struct chunk_header *get_chunk(uint32_t index);
struct chunk_header *map_pages(struct chunk_header *chunk);
uint32_t get_chunk_index(const struct chunk_header *chunk);
size_t get_ring_size(void);
bool has_ring_room(const struct process *process, size_t size, int max_percent);
struct chunk_header *wait_for_chunk(struct process *process);
bool has_open_chunk(uint32_t pid, uint32_t init_pid);
void pace_thread(struct record_thread *thread, size_t size);
void attach_chunk(struct process *process, struct chunk_header *chunk);
void begin_record(struct record_thread *thread, int kind, int call, int argument_count,
                  const uint64_t *arguments, long result, bool is_timed);
void end_record(struct record_thread *thread);

// record_signals.c
void initialize_signals(struct record_thread *thread);
void catch_termination_signals(struct process *process, bool are_caught);
long invoke_exec(struct record_thread *thread, long number, const uint64_t *arguments);
long set_signal_mask(struct record_thread *thread, uint64_t mask);
void deliver_signal(struct record_thread *thread, bool is_after_call);
bool start_preempt_timer(struct record_thread *thread, int64_t delay);
void expose_postponed_signals(struct record_thread *thread);
bool needs_early_preemption(const struct record_thread *thread);
bool should_restart_call(const struct record_thread *thread);
bool skip_boundary(struct record_thread *thread, uint32_t number);
long invoke_interrupted(struct record_thread *thread, long number, const uint64_t *arguments);
void set_pending_signal(struct record_thread *thread, int number);
void request_preemption(struct record_thread *thread);
void stop_recording(struct record_thread *thread);

// record_run_lock.c
void acquire_run_lock(struct record_thread *thread);
void release_run_lock(struct process *process);
void yield_run_lock(struct record_thread *thread);
void yield_to_woken_thread(struct record_thread *thread, uint64_t address, long woken_count);
void begin_parallel(struct record_thread *thread, bool is_function);
void end_parallel(struct record_thread *thread);

// record_clone.c
extern struct record_thread *allocated_threads;
void initialize_process(struct record_thread *thread, struct process *process,
                        struct chunk_header *chunk);
void run_helper(long flags, struct thread *helper, void (*start)(struct thread *));
_Noreturn void exit_process(struct record_thread *thread, uint64_t status);

// record_exec.c
struct program {
  Elf64_Ehdr header;
  Elf64_Phdr segments[32];
  char interpreter[256];
};
#define FOR_EACH_SEGMENT(segment, program, type)                                                   \
  for (const Elf64_Phdr *segment = (program)->segments;                                            \
       segment < (program)->segments + (program)->header.e_phnum; segment++)                       \
    if (segment->p_type == (type))
extern bool is_carrier;
long open_ring(void);
bool read_program(int descriptor, struct program *program);
int find_obstacle(int descriptor, struct program *program);
bool reserve_scratch(struct record_thread *thread, size_t size);
long invoke_unrecorded_exec(struct record_thread *thread, long number, const uint64_t *arguments);
long execute_exec(struct record_thread *thread, const struct call *call);
