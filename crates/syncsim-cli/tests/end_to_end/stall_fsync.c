/* A preloaded library. While the file $STALL_FLAG exists, fdatasync blocks, as on a disk that has stopped responding.
   While the file `slow-disks` exists, it takes 2 s. */
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int descriptor) {
    const char *flag_path = getenv("STALL_FLAG");
    while (flag_path && access(flag_path, F_OK) == 0) usleep(20000);
    if (access("slow-disks", F_OK) == 0) sleep(2);
    return syscall(SYS_fdatasync, descriptor);
}
