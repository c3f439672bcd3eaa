/*
 * An LD_PRELOAD library that delays fsync, shifts the wall clock and records unsynced writes, without privileges.
 * It shares the file named by FAULT_SHIM_CONTROL with FaultShim.java, which depends on the layout of struct control.
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define SLOT_COUNT 65536
/* A deadline above this value belongs to the wall clock: the monotonic clock counts from boot. */
#define MIN_WALL_CLOCK_SECONDS 1000000000

struct unsynced_file {
    int64_t inode; /* 0 if the slot is unused. */
    int64_t synced_size;
    int64_t start_offset;
    int64_t end_offset;
};

struct control {
    volatile int64_t sync_delay_micros;
    volatile int64_t clock_offset_seconds;
    volatile int64_t tracks_writes;
    struct unsynced_file files[SLOT_COUNT];
};

static struct control *control;
static pthread_mutex_t files_mutex = PTHREAD_MUTEX_INITIALIZER;

__attribute__((constructor)) static void map_control_file(void) {
    const char *path = getenv("FAULT_SHIM_CONTROL");
    int descriptor = path == NULL ? -1 : open(path, O_RDWR);
    void *mapping = mmap(NULL, sizeof(struct control), PROT_READ | PROT_WRITE, MAP_SHARED, descriptor, 0);
    if (mapping == MAP_FAILED) {
        perror("Cannot map the file named by FAULT_SHIM_CONTROL");
        exit(EXIT_FAILURE);
    }
    close(descriptor);
    control = mapping;
}

/* Files whose inodes collide displace each other, so a power loss can drop too little but never too much. */
static void record_write(int descriptor, off64_t offset, size_t length) {
    struct stat status;
    if (control == NULL || !control->tracks_writes || fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) {
        return;
    }
    int flags = fcntl(descriptor, F_GETFL);
    if (flags & O_DSYNC) {
        return;
    }
    if (offset < 0) {
        offset = (flags & O_APPEND) ? status.st_size : lseek(descriptor, 0, SEEK_CUR);
    }
    int64_t end_offset = offset + (int64_t)length;
    pthread_mutex_lock(&files_mutex);
    struct unsynced_file *file = &control->files[status.st_ino % SLOT_COUNT];
    if (file->inode != (int64_t)status.st_ino) {
        /* The process can be killed at any instruction, so the slot becomes valid last. */
        __atomic_store_n(&file->inode, 0, __ATOMIC_SEQ_CST);
        file->synced_size = status.st_size;
        file->start_offset = offset;
        file->end_offset = end_offset;
        __atomic_store_n(&file->inode, (int64_t)status.st_ino, __ATOMIC_SEQ_CST);
    } else if (offset == file->end_offset) {
        file->end_offset = end_offset;
    }
    pthread_mutex_unlock(&files_mutex);
}

ssize_t write(int descriptor, const void *buffer, size_t length) {
    record_write(descriptor, -1, length);
    return syscall(SYS_write, descriptor, buffer, length);
}

ssize_t pwrite64(int descriptor, const void *buffer, size_t length, off64_t offset) {
    record_write(descriptor, offset, length);
    return syscall(SYS_pwrite64, descriptor, buffer, length, offset);
}

ssize_t pwrite(int descriptor, const void *buffer, size_t length, off_t offset) {
    return pwrite64(descriptor, buffer, length, offset);
}

static int sync_file(long system_call, int descriptor) {
    struct stat status;
    if (control != NULL && control->sync_delay_micros > 0) {
        usleep((useconds_t)control->sync_delay_micros);
    }
    int result = (int)syscall(system_call, descriptor);
    if (result == 0 && control != NULL && control->tracks_writes && fstat(descriptor, &status) == 0) {
        pthread_mutex_lock(&files_mutex);
        control->files[status.st_ino % SLOT_COUNT].inode = 0;
        pthread_mutex_unlock(&files_mutex);
    }
    return result;
}

int fsync(int descriptor) { return sync_file(SYS_fsync, descriptor); }

int fdatasync(int descriptor) { return sync_file(SYS_fdatasync, descriptor); }

static int64_t get_clock_offset(void) { return control == NULL ? 0 : control->clock_offset_seconds; }

int clock_gettime(clockid_t clock, struct timespec *result) {
    static int (*next)(clockid_t, struct timespec *);
    if (next == NULL) {
        next = dlsym(RTLD_NEXT, "clock_gettime");
    }
    int status = next(clock, result);
    if (status == 0 && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) {
        result->tv_sec += get_clock_offset();
    }
    return status;
}

int gettimeofday(struct timeval *restrict result, __attribute__((unused)) void *restrict zone) {
    struct timespec now;
    int status = clock_gettime(CLOCK_REALTIME, &now);
    TIMESPEC_TO_TIMEVAL(result, &now);
    return status;
}

/* The kernel compares absolute deadlines with its own, unshifted clock. */
static struct timespec remove_clock_offset(struct timespec deadline) {
    if (deadline.tv_sec - get_clock_offset() > MIN_WALL_CLOCK_SECONDS) {
        deadline.tv_sec -= get_clock_offset();
    }
    return deadline;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *deadline) {
    static int (*next)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);
    if (next == NULL) {
        /* On x86-64, dlsym can return an older version with another pthread_cond_t layout. */
        void *versioned = dlvsym(RTLD_NEXT, "pthread_cond_timedwait", "GLIBC_2.3.2");
        next = versioned != NULL ? versioned : dlsym(RTLD_NEXT, "pthread_cond_timedwait");
    }
    struct timespec kernel_deadline = remove_clock_offset(*deadline);
    return next(condition, mutex, &kernel_deadline);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *deadline) {
    static int (*next)(sem_t *, const struct timespec *);
    if (next == NULL) {
        next = dlsym(RTLD_NEXT, "sem_timedwait");
    }
    struct timespec kernel_deadline = remove_clock_offset(*deadline);
    return next(semaphore, &kernel_deadline);
}
