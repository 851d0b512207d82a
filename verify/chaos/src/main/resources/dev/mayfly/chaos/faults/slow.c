/* Loaded into a scheduler by LD_PRELOAD. While the file $SLOW_FOLDER/PID-disk exists, each sync of
 * that process is late by the milliseconds that the file holds. PID-out and PID-in do the same to
 * what it sends and receives on connections to or from the members' ports, which $SLOW_PORTS lists
 * between commas. */
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

#define NEXT(name) ((__typeof__(&name))dlsym(RTLD_NEXT, #name))

static void delay(const char *fault) {
  char path[4096];
  int millis = 0;
  snprintf(path, sizeof path, "%s/%d-%s", getenv("SLOW_FOLDER"), getpid(), fault);
  FILE *file = fopen(path, "r");
  if (file) {
    if (fscanf(file, "%d", &millis) == 1) usleep(1000 * millis);
    fclose(file);
  }
}

static int is_listed(int fd, __typeof__(&getsockname) end) {
  struct sockaddr_in6 address; /* IPv4 has its port at the same place. */
  socklen_t length = sizeof address;
  char port[16];
  if (end(fd, (struct sockaddr *)&address, &length)) return 0;
  snprintf(port, sizeof port, ",%d,", ntohs(address.sin6_port));
  return strstr(getenv("SLOW_PORTS"), port) != NULL;
}

static void delay_link(int fd, const char *fault) {
  int error = errno;
  if (is_listed(fd, getsockname) || is_listed(fd, getpeername)) delay(fault);
  errno = error;
}

int fsync(int fd) {
  delay("disk");
  return NEXT(fsync)(fd);
}

int fdatasync(int fd) {
  delay("disk");
  return NEXT(fdatasync)(fd);
}

ssize_t write(int fd, const void *bytes, size_t count) {
  delay_link(fd, "out");
  return NEXT(write)(fd, bytes, count);
}

ssize_t read(int fd, void *bytes, size_t count) {
  ssize_t got = NEXT(read)(fd, bytes, count);
  if (got > 0) delay_link(fd, "in");
  return got;
}
