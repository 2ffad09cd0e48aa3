/* Preloaded into sqlite3, this stops it as it looks for a journal, while the file $PAUSE exists,
   and just before it removes a file with $PAUSE_AT in its name, or just after one with $PAUSE_AFTER. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int stat64(const char *path, struct stat64 *found) {
    if (strstr(path, "-journal") && getenv("PAUSE") && unlink(getenv("PAUSE")) == 0) {
        raise(SIGSTOP);
    }
    return fstatat64(AT_FDCWD, path, found, 0);
}

int unlink(const char *path) {
    if (getenv("PAUSE_AT") && strstr(path, getenv("PAUSE_AT"))) {
        raise(SIGSTOP);
    }
    int result = unlinkat(AT_FDCWD, path, 0);
    if (result == 0 && getenv("PAUSE_AFTER") && strstr(path, getenv("PAUSE_AFTER"))) {
        raise(SIGSTOP);
    }
    return result;
}
