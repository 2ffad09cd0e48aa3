/* Preloaded into a mount, this makes the kernel's FUSE_INIT request offer only what Linux 5.4 does. */
#include <linux/fuse.h>
#include <sys/syscall.h>
#include <unistd.h>

struct init_request {
    struct fuse_in_header header;
    struct fuse_init_in offer;
};

ssize_t read(int descriptor, void *bytes, size_t room) {
    ssize_t length = syscall(SYS_read, descriptor, bytes, room);
    struct init_request *request = bytes;
    if (length == sizeof *request && request->header.len == length && request->header.opcode == FUSE_INIT) {
        request->offer.flags &= (FUSE_MAP_ALIGNMENT << 1) - 1;
        request->offer.flags2 = 0;
    }
    return length;
}
