/* Preloaded into sqlite3, this stops it as it looks for a journal, while the file $PAUSE exists. */
#define _GNU_SOURCE
#include <fcntl.h>
#include <signal.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int stat64(const char *path, struct stat64 *found) {
    if (strstr(path, "-journal") && unlink(getenv("PAUSE")) == 0) {
        raise(SIGSTOP);
    }
    return fstatat64(AT_FDCWD, path, found, 0);
}
