// For LD_PRELOAD: delays each fdatasync by the microseconds in the file
// $SYNC_DELAY_DIRECTORY/sync_delay_PID, if that exists.
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
  char path[4096];
  snprintf(path, sizeof path, "%s/sync_delay_%d", getenv("SYNC_DELAY_DIRECTORY"), getpid());
  FILE* file = fopen(path, "r");
  unsigned microseconds = 0;
  if (file && fscanf(file, "%u", &microseconds) == 1) usleep(microseconds);
  if (file) fclose(file);
  return (int)syscall(SYS_fdatasync, descriptor);
}
