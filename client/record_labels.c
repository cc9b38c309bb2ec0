// Predicts whether an exec changes the AppArmor profile or the SELinux context. The kernel decides
// that by the file that it executes, so it must execute such a program itself, and not the shim.
#include "record.h"

#define ATTRIBUTES "/proc/thread-self/attr/"
#define SELINUX "/sys/fs/selinux/"

enum { MAX_LABEL_SIZE = 1024 };

// Appends the content of a file to the text that ends at end, and returns its new end.
static char *append_file(char *end, const char *path) {
  long descriptor = INVOKE(SYS_open, path, O_RDONLY | O_CLOEXEC);
  long size = INVOKE(SYS_read, descriptor, end, MAX_LABEL_SIZE - 1);
  INVOKE(SYS_close, descriptor);
  end[size < 0 ? 0 : size] = 0;
  return end + measure_string(end);
}

// The agent lists the paths to which a profile attaches; see internal/capture/agent/apparmor.go.
static OUT_OF_LINE bool has_profile(int program) {
  char path[MAX_PATH_SIZE];
  long descriptor = INVOKE(SYS_open, own_paths[PATH_PROFILES], O_RDONLY | O_CLOEXEC);
  long size = INVOKE(SYS_lseek, descriptor, 0, SEEK_END);
  const struct automaton_state *states =
      (void *)INVOKE(SYS_mmap, 0, size, PROT_READ, MAP_PRIVATE, descriptor, 0);
  INVOKE(SYS_close, descriptor);
  if (is_error((long)states))
    return false;
  bool is_match = read_descriptor_path(program, path) > 0 &&
                  run_automaton(states, size / sizeof *states, QUERY_FILE, path, 0);
  INVOKE(SYS_munmap, states, size);
  return is_match;
}

// Does what security_compute_create(3) does. A query that fails counts as a transition.
static OUT_OF_LINE bool has_other_context(int program, int server) {
  char query[3 * MAX_LABEL_SIZE], context[MAX_LABEL_SIZE] = "";
  char *end = append_file(query, ATTRIBUTES "current"), *separator = end;
  *end++ = ' ';
  long size = INVOKE(SYS_fgetxattr, program, "security.selinux", end, MAX_LABEL_SIZE - 2);
  end[size < 0 ? 0 : size] = 0;
  end = append_file(append_string(end + measure_string(end), " "), SELINUX "class/process/index");
  if (INVOKE(SYS_write, server, query, end - query) < 0 ||
      INVOKE(SYS_read, server, context, sizeof context - 1) <= 0)
    return true;
  *separator = 0;
  return !is_equal(context, query);
}

OUT_OF_LINE bool changes_label(int program) {
  char requested[MAX_LABEL_SIZE]; // by setexeccon or aa_change_onexec
  long server = INVOKE(SYS_open, SELINUX "create", O_RDWR | O_CLOEXEC);
  bool has_selinux = server >= 0 || server == -EACCES, has_apparmor = *own_paths[PATH_PROFILES];
  // Without a policy no file has a label. A sandbox may deny the open where there is no SELinux.
  has_selinux = has_selinux && INVOKE(SYS_fgetxattr, program, "security.selinux", 0, 0) > 0;
  bool is_changed =
      ((has_selinux || has_apparmor) && append_file(requested, ATTRIBUTES "exec") != requested) ||
      (has_selinux && has_other_context(program, server)) || (has_apparmor && has_profile(program));
  if (server >= 0)
    INVOKE(SYS_close, server);
  return is_changed;
}
