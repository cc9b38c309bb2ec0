// Each case prints something else when it is recorded or replayed, on a host that has the feature.
#include "cases.h"
#include <sys/socket.h>

CASE(asynchronous_io_is_refused) { printf("%ld\n", syscall(SYS_io_setup, 1, &(long){0})); }

CASE(socket_splice_to_output_is_refused) {
  int ends[2];
  socketpair(AF_UNIX, SOCK_STREAM, 0, ends);
  write(ends[1], "x", 1);
  printf("%ld\n", syscall(SYS_splice, ends[0], NULL, 1, NULL, 1L, 0L));
}
