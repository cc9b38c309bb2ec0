// Each case prints something else when it is recorded or replayed, on a host that has the feature.
#include "cases.h"
#include <fcntl.h>

CASE(device_splice_to_output_is_refused) {
  printf("%ld\n", syscall(SYS_splice, open("/dev/zero", O_RDONLY), NULL, 1, NULL, 1L, 0L));
}
