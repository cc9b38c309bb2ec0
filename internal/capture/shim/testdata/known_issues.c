// Each case prints something else when it is recorded or replayed, on a host that has the feature.
#include "cases.h"
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>

CASE(device_splice_to_output_is_refused) {
  printf("%ld\n", syscall(SYS_splice, open("/dev/zero", O_RDONLY), NULL, 1, NULL, 1L, 0L));
}

static volatile int is_replaced;

static void *replace_descriptor(void *descriptor) {
  dup2(0, (long)descriptor);
  is_replaced = 1;
  return NULL;
}

CASE(lingering_dup2_stops_other_threads) {
  struct sockaddr_in address = {AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
  int server = socket(AF_INET, SOCK_STREAM, 0), client = socket(AF_INET, SOCK_STREAM, 0);
  static char block[1 << 16];
  pthread_t thread;
  bind(server, (void *)&address, sizeof address);
  listen(server, 1);
  getsockname(server, (void *)&address, &(socklen_t){sizeof address});
  connect(client, (void *)&address, sizeof address);
  while (send(client, block, sizeof block, MSG_DONTWAIT) > 0)
    continue;
  setsockopt(client, SOL_SOCKET, SO_LINGER, &(struct linger){1, 1}, sizeof(struct linger));
  pthread_create(&thread, NULL, replace_descriptor, (void *)(long)client);
  usleep(200000);
  printf("%d\n", is_replaced);
  pthread_join(thread, NULL);
}
