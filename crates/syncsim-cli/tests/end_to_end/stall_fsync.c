/* A preloaded library. While the file $STALL_FLAG exists, fdatasync blocks, as on a disk that has stopped responding.
   While the file $FAILURE_FLAG exists, it fails, and while `slow-disks` does, it takes 2 s.
   While the file $CREATION_FLAG exists, the creation of a file
   blocks, as on a frozen file system. The path of each synced file is appended to `synced-files`, if that exists. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int has_flag(const char *variable) {
    const char *flag_path = getenv(variable);
    return flag_path && access(flag_path, F_OK) == 0;
}

static void wait_for_removal(const char *variable) {
    while (has_flag(variable)) usleep(20000);
}

int open64(const char *path, int flags, ...) {
    va_list arguments;
    va_start(arguments, flags);
    int mode = va_arg(arguments, int);
    va_end(arguments);
    if (flags & O_CREAT) wait_for_removal("CREATION_FLAG");
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}

static void record_path(int descriptor) {
    int log = syscall(SYS_openat, AT_FDCWD, "synced-files", O_WRONLY | O_APPEND);
    if (log < 0) return;
    char link[64];
    char path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(log, "%s\n", path);
    close(log);
}

int fdatasync(int descriptor) {
    record_path(descriptor);
    wait_for_removal("STALL_FLAG");
    if (has_flag("FAILURE_FLAG")) {
        errno = EIO;
        return -1;
    }
    if (access("slow-disks", F_OK) == 0) sleep(2);
    return syscall(SYS_fdatasync, descriptor);
}
