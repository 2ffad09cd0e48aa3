/* Preloaded into a mount, this hides what Yama hides from one that does not run as root. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <string.h>

int open64(const char *path, int flags, ...) {
    if (strncmp(path, "/proc/", 6) == 0 && strstr(path, "/syscall")) {
        errno = EPERM;
        return -1;
    }
    va_list rest;
    va_start(rest, flags);
    int mode = va_arg(rest, int);
    va_end(rest);
    return openat(AT_FDCWD, path, flags, mode);
}
