// Checks that vector registers and the rounding mode survive calls that always trap, and that
// no restarted read loses or repeats a byte, while a timer interrupts about every 100 microseconds.
#include <fenv.h>
#include <signal.h>
#include <stdint.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <unistd.h>

enum { BYTE_COUNT = 20000 };

static void handle_signal(int number) {}

int main(void) {
  int ends[2];
  if (pipe(ends)) return 1;
  if (!fork()) {
    for (int index = 0; index < BYTE_COUNT; index++) write(ends[1], &index, 1);
    return 0;
  }
  sigaction(SIGALRM, &(struct sigaction){.sa_handler = handle_signal, .sa_flags = SA_RESTART}, 0);
  setitimer(ITIMER_REAL, &(struct itimerval){{0, 100}, {0, 100}}, 0);
  fesetround(FE_UPWARD);
  for (int index = 0; index < BYTE_COUNT; index++) {
    uint8_t byte;
    long result = SYS_read;
    register double value __asm__("xmm7") = index;
    __asm__ volatile("nop; syscall; nop" : "+a"(result), "+x"(value) : "D"(ends[0]), "S"(&byte), "d"(1) : "rcx", "r11", "memory");
    if (result != 1 || byte != (uint8_t)index || value != index || fegetround() != FE_UPWARD) return 2;
  }
}
