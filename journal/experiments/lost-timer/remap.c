// The first process of a guest with two processors: see README.md.
#define _GNU_SOURCE
#include <fcntl.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/mount.h>
#include <sys/prctl.h>
#include <sys/reboot.h>
#include <sys/stat.h>
#include <time.h>
#include <unistd.h>

enum { kCommandRegister = 4, kMemoryIsMapped = 2 };

int main(void) {
  volatile long* wakes = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  const int is_sleeper = fork() == 0;
  cpu_set_t own;
  CPU_ZERO(&own);
  CPU_SET(is_sleeper, &own);
  sched_setaffinity(0, sizeof own, &own);
  prctl(PR_SET_TIMERSLACK, 1);
  for (; is_sleeper; ++*wakes) usleep(20);

  mkdir("/sys", 0755);
  mount("sysfs", "/sys", "sysfs", 0, 0);
  const int device = open("/sys/bus/pci/devices/0000:01:00.0/config", O_RDWR);
  unsigned short on = 0;
  pread(device, &on, 2, kCommandRegister);
  const unsigned short off = on & ~kMemoryIsMapped;
  const time_t began = time(0);
  time_t last_wake = began;
  for (long seen = 0; time(0) - began < 50 && time(0) - last_wake <= 6;) {
    if (!getenv("control")) {
      pwrite(device, &off, 2, kCommandRegister);
      pwrite(device, &on, 2, kCommandRegister);
    }
    if (*wakes != seen) last_wake = time(0);
    seen = *wakes;
  }
  puts(time(0) - last_wake > 6 ? "the second processor's timer stopped" : "its timer kept firing");
  reboot(RB_POWER_OFF);
}
