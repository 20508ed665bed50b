// Preloaded into a node. Each sync first sleeps for the seconds in the file $SYNC_DELAY, if that exists.
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static void delay(void) {
    FILE *file = fopen(getenv("SYNC_DELAY"), "r");
    double seconds = 0;
    if (!file) return;
    if (fscanf(file, "%lf", &seconds) == 1) usleep(seconds * 1e6);
    fclose(file);
}

int fsync(int fd) {
    delay();
    return syscall(SYS_fsync, fd);
}

int fdatasync(int fd) {
    delay();
    return syscall(SYS_fdatasync, fd);
}
