// Mappings whose content changes by other means than the process's stores.
#include "cases.h"
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <sys/mman.h>
#if __has_include(<sys/rseq.h>)
#include <sys/rseq.h>
#endif

enum { PAGE = 4096, LARGE_SIZE = 2 << 20, READ_WRITE = PROT_READ | PROT_WRITE, MAP_TYPE_DROPPABLE = 8, ADVICE_DONTNEED_LOCKED = 24 };

static int file;

static char *map_anonymous(size_t size, int type) { return mmap(NULL, size, READ_WRITE, type | MAP_ANONYMOUS, -1, 0); }

// Maps size bytes of a new file that has file_size bytes and starts with "file".
static char *map_file(size_t file_size, size_t size, int protection, int type) {
  file = fileno(tmpfile());
  write(file, "file", 4);
  ftruncate(file, file_size);
  return mmap(NULL, size, protection, type, file, 0);
}

static void run_in_child(char *target, const char *text) {
  if (!fork()) {
    strcpy(target, text);
    _exit(0);
  }
  wait(NULL);
}

CASE(own_write_reaches_mapping) {
  for (int type = MAP_SHARED; type <= MAP_PRIVATE; type++) {
    char *pages = map_file(PAGE, PAGE, PROT_READ, type);
    puts(pages);
    write(file, " write", 6);
    puts(pages);
    pwrite(file, "F", 1, 0);
    puts(pages);
  }
}

CASE(own_write_reaches_large_mapping) {
  char *pages = map_file(LARGE_SIZE, LARGE_SIZE, PROT_READ, MAP_SHARED);
  write(file, " write", 6);
  pwrite(file, "last bytes", 10, LARGE_SIZE - 4);
  printf("%s %.4s\n", pages, pages + LARGE_SIZE - 4);
}

CASE(file_grows_and_shrinks_under_mapping) {
  char *pages = map_file(4, 64 << 20, PROT_READ, MAP_SHARED);
  pwrite(file, "later", 5, 3 * PAGE);
  puts(pages + 3 * PAGE);
  ftruncate(file, 2);
  puts(pages);
}

CASE(second_mapping_of_file) {
  char *reader = map_file(8 * PAGE, 8 * PAGE, PROT_READ, MAP_SHARED), *writer = mmap(NULL, 8 * PAGE, READ_WRITE, MAP_SHARED, file, 0);
  strcpy(writer, "stored");
  msync(writer, PAGE, MS_SYNC);
  puts(reader);
}

CASE(other_process_writes_and_undoes_store) {
  char *pages = map_anonymous(32 * PAGE, MAP_SHARED) + 20 * PAGE;
  run_in_child(pages, "child");
  puts(pages);
  strcpy(pages, "owner");
  run_in_child(pages, "child");
  puts(pages);
}

CASE(dontneed_keeps_shared_memory) {
  char *mappings[] = {map_anonymous(PAGE, MAP_SHARED), map_anonymous(LARGE_SIZE, MAP_SHARED), map_file(PAGE, PAGE, READ_WRITE, MAP_SHARED)};
  for (int index = 0; index < 3; index++) {
    strcpy(mappings[index], "kept");
    madvise(mappings[index], PAGE, MADV_DONTNEED);
    puts(mappings[index]);
  }
}

CASE(dontneed_reverts_to_file) {
  char *mappings[] = {map_file(PAGE, PAGE, READ_WRITE, MAP_PRIVATE), map_file(LARGE_SIZE, LARGE_SIZE, READ_WRITE, MAP_PRIVATE),
                      mmap(NULL, PAGE, READ_WRITE, MAP_PRIVATE, open("/etc/passwd", O_RDONLY), 0)};
  for (int index = 0; index < 3; index++) {
    strcpy(mappings[index], "lost");
    mprotect(mappings[index], PAGE, PROT_READ);
    madvise(mappings[index], PAGE, MADV_DONTNEED);
    printf("%.4s\n", mappings[index]);
  }
}

CASE(remove_clears_shared_memory) {
  for (size_t size = PAGE; size <= LARGE_SIZE; size *= LARGE_SIZE / PAGE) {
    char *pages = strcpy(map_anonymous(size, MAP_SHARED), "lost");
    madvise(pages, PAGE, MADV_REMOVE);
    printf("[%s]\n", pages);
  }
}

CASE(failed_dontneed_has_partial_effect) {
  char *pages = memset(map_anonymous(3 * PAGE, MAP_PRIVATE), 1, 3 * PAGE);
  mlock(pages + PAGE, PAGE);
  int result = madvise(pages, 3 * PAGE, MADV_DONTNEED);
  printf("%d %d %d %d\n", result, pages[0], pages[PAGE], pages[2 * PAGE]);
  result = madvise(pages + PAGE, PAGE, ADVICE_DONTNEED_LOCKED);
  printf("%d %d\n", result, pages[PAGE]);
  pages[0] = 1;
  munmap(pages + PAGE, PAGE);
  result = madvise(pages, 3 * PAGE, MADV_DONTNEED);
  printf("%d %d %d\n", result, pages[0], pages[2 * PAGE]);
}

CASE(lazy_free) {
  char *pages = strcpy(map_anonymous(PAGE, MAP_PRIVATE), "lost");
  madvise(pages, PAGE, MADV_FREE);
  // Either content is valid, and replay must have the recorded one to make the same call.
  write(open("/dev/null", O_WRONLY), pages, 4);
}

CASE(mremap_keeps_source) {
  char *mappings[] = {map_anonymous(PAGE, MAP_PRIVATE), map_file(PAGE, PAGE, READ_WRITE, MAP_PRIVATE), map_anonymous(PAGE, MAP_SHARED)};
  for (int index = 0; index < 3; index++) {
    char *target = mremap(strcpy(mappings[index], "moved"), PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_DONTUNMAP, NULL);
    printf("[%s] [%s]\n", mappings[index], target == MAP_FAILED ? "failed" : target);
  }
}

CASE(mremap_extends_file_mapping) {
  char *pages = map_file(100 * PAGE, PAGE, PROT_READ, MAP_SHARED);
  pwrite(file, "far", 3, 90 * PAGE);
  pages = mremap(pages, PAGE, 100 * PAGE, MREMAP_MAYMOVE);
  printf("%s %s\n", pages, pages + 90 * PAGE);
  pages = mremap(pages, 100 * PAGE, PAGE, MREMAP_MAYMOVE | MREMAP_FIXED, map_anonymous(PAGE, MAP_PRIVATE));
  pwrite(file, "F", 1, 0);
  puts(pages);
}

CASE(partial_unmap_keeps_rest_current) {
  char *pages = map_file(5 * PAGE, 5 * PAGE, PROT_READ, MAP_SHARED);
  munmap(pages, PAGE);
  munmap(pages + 2 * PAGE, PAGE);
  pwrite(file, "one", 3, PAGE);
  pwrite(file, "four", 4, 4 * PAGE);
  printf("%s %s\n", pages + PAGE, pages + 4 * PAGE);
}

CASE(droppable_is_cleared_in_child) {
  char *pages = map_anonymous(PAGE, MAP_TYPE_DROPPABLE);
  if (pages == MAP_FAILED) return; // before Linux 6.11
  pages[0] = 1;
  if (fork()) wait(NULL);
  else printf("%d\n", pages[0]);
}

static void extend_file(int number) {
  puts("SIGBUS");
  pwrite(file, "extended", 8, 2 * PAGE);
}

CASE(access_beyond_end_of_file) {
  signal(SIGBUS, extend_file);
  volatile char *pages = map_file(4, 3 * PAGE, PROT_READ, MAP_SHARED);
  printf("%c\n", pages[2 * PAGE]);
}

CASE(library_of_hooked_function) {
  Dl_info info = {0};
  dladdr(dlsym(RTLD_DEFAULT, "getenv"), &info);
  puts(info.dli_fname ?: "none");
}

// The kernel reads the thread's rseq area at each preemption, and sends SIGSEGV if that is invalid.
static char *find_rseq_area(void) {
#ifdef RSEQ_SIG
  return (char *)__builtin_thread_pointer() + __rseq_offset;
#else
  return NULL;
#endif
}

// As the crash report of redis-server does, inverts every word of each readable and writable anonymous mapping twice.
static void test_anonymous_memory(void) {
  unsigned long ranges[256][2], count = 0;
  enum { RSEQ_AREA_SIZE = 32 };
  char line[4096], *rseq_area = find_rseq_area();
  for (FILE *list = fopen("/proc/self/maps", "r"); fgets(line, sizeof line, list) && count < 256;)
    if (strstr(line, " rw") && strstr(line, " 00:00 ") && !strstr(line, "[stack]"))
      sscanf(line, "%lx-%lx", &ranges[count][0], &ranges[count][1]), count++;
  for (unsigned long index = 0; index < count; index++)
    for (int pass = 0; pass < 2; pass++)
      for (volatile long *word = (long *)ranges[index][0]; word < (long *)ranges[index][1]; word++)
        if ((size_t)((char *)word - rseq_area) >= RSEQ_AREA_SIZE) *word = ~*word;
}

static void *return_at_once(void *unused) { return NULL; }

CASE(test_of_all_anonymous_memory) {
  pthread_t thread;
  pthread_create(&thread, NULL, return_at_once, NULL);
  pthread_join(thread, NULL);
  map_file(PAGE, PAGE, PROT_READ, MAP_SHARED);
  test_anonymous_memory();
  puts("passed");
}
