/* A preloaded library. While the file $STALL_FLAG exists, fdatasync blocks, as on a disk that has stopped responding. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    const char *flag_path = getenv("STALL_FLAG");
    while (flag_path && access(flag_path, F_OK) == 0) usleep(20000);
    return syscall(SYS_fdatasync, descriptor);
}
