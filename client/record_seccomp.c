// Lets the script confine itself with seccomp, which would kill the process at the shim's own
// calls, and with Landlock.
#include "record.h"

uint32_t denials, persistent_denials;

static const struct sock_filter suffix[] = FILTER_SUFFIX;
enum { SUFFIX_LENGTH = sizeof suffix / sizeof *suffix, MAX_SUFFIX_COUNT = 4 };

// Makes the fatal returns of filter jump to a copy of FILTER_SUFFIX for each action. Returns the
// new count of instructions.
static int redirect_fatal_returns(struct sock_filter *filter, int count) {
  int end = count;
  for (int index = 0; index < count; index++) {
    int target = count;
    while (target < end && filter[target + SUFFIX_LENGTH - 1].k != filter[index].k)
      target += SUFFIX_LENGTH;
    if (filter[index].code != (BPF_RET | BPF_K) || (int)filter[index].k >= (int)SECCOMP_RET_ERRNO ||
        target == count + MAX_SUFFIX_COUNT * SUFFIX_LENGTH)
      continue;
    end = MAX(end, target + SUFFIX_LENGTH);
    memcpy(&filter[target], suffix, sizeof suffix);
    filter[target + SUFFIX_LENGTH - 1] = filter[index];
    filter[index] = (struct sock_filter)BPF_STMT(BPF_JMP | BPF_JA, target - index - 1);
  }
  return end;
}

// FILTER_PREFIX precedes the script's filter.
OUT_OF_LINE long install_filter(struct record_thread *thread, struct call *call) {
  static const struct sock_filter prefix[] = FILTER_PREFIX;
  struct sock_fprog program;
  if (copy_checked(&program, (void *)call->arguments[2], sizeof program) < 0)
    return invoke_call(thread); // libseccomp probes flags with a null pointer
  size_t size = program.len * sizeof *prefix;
  if (!program.len || program.len > BPF_MAXINSNS || !program.filter)
    return -EINVAL;
  if (!reserve_scratch(thread, sizeof prefix + size + MAX_SUFFIX_COUNT * sizeof suffix))
    return -ENOMEM;
  if (copy_checked(thread->scratch + sizeof prefix, program.filter, size) < 0)
    return -EFAULT;
  program.len = redirect_fatal_returns((void *)thread->scratch + sizeof prefix, program.len) +
                sizeof prefix / sizeof *prefix;
  program.filter = memcpy(thread->scratch, prefix, sizeof prefix);
  if (IS_PERMITTED(LIMITS) && !get_shim_path()) // the filter may keep an exec from copying the shim
    keep_descriptors(thread->process);
  stub_count = MAX_STUB_COUNT; // patching needs mprotect
  denials = FILTERED_CAPABILITIES;
  persistent_denials |= PERSISTENTLY_FILTERED_CAPABILITIES;
  return INVOKE(call->number, call->arguments[0], call->arguments[1], &program);
}

// A filter confines the shim instead, and the shim the script.
OUT_OF_LINE long enter_strict_mode(struct record_thread *thread, UNUSED struct call *call) {
  struct sock_filter filter[] = STRICT_FILTER(thread->id);
  struct sock_fprog program = {sizeof filter / sizeof *filter, filter};
  struct call replacement = {.number = SYS_prctl,
                             .arguments = {PR_SET_SECCOMP, SECCOMP_MODE_FILTER, (long)&program}};
  if (INVOKE(SYS_prctl, PR_GET_SECCOMP))
    return -EINVAL;
  INVOKE(SYS_prctl, PR_SET_NO_NEW_PRIVS, 1);
  long result = install_filter(thread, &replacement);
  thread->is_strict = !result;
  return result;
}

// The kernel kills only the thread that makes another call.
OUT_OF_LINE void kill_strict_thread(struct record_thread *thread) {
  if (thread->process->thread_count > 1)
    exit_thread(thread, 0);
  INVOKE(SYS_tkill, thread->id, SIGKILL);
}

// The rules may forbid opening the ring, but do not apply to a descriptor that is already open.
void prepare_landlock_rules(struct record_thread *thread, UNUSED struct call *call) {
  keep_descriptors(thread->process);
  if (!IS_PERMITTED(EXEC_CHECK))
    persistent_denials |= CAPABILITY_RECORDED_EXEC;
}
