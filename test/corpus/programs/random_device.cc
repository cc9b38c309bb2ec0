// Prints what std::random_device and the time-stamp counter return, neither of which makes a system call.
#include <cstdio>
#include <random>
#include <x86intrin.h>

int main() {
  std::random_device device;
  unsigned core;
  std::printf("%08x %08x %llu %llu\n", device(), device(), __rdtsc(), __rdtscp(&core));
}
