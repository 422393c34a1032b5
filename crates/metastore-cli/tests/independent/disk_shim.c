/* An LD_PRELOAD library that delays or fails a node's disk operations, and keeps an undo record for
 * each write that is not yet synced. After SIGKILL, nemesis/disk.rs applies the undo records, which
 * simulates a power loss. Directory entries are not tracked. */
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/un.h>
#include <unistd.h>

/* The file `control`, which the test writes. nemesis/disk.rs has the same layout. */
struct control {
    uint32_t is_active;
    uint32_t sync_delay_ms;
    uint32_t should_fail_writes;
    uint32_t should_fail_syncs;
    uint32_t should_defer_metadata_syncs;
    uint32_t should_fail_segment_reads;
    uint32_t should_fail_metadata_reads;
};

struct unsynced_write {
    struct unsynced_write *next;
    ino_t inode;
    uint64_t sequence;
    char undo_path[];
};

static volatile struct control *control;
static char node_directory[PATH_MAX / 2], shim_directory[PATH_MAX / 2];
/* Oldest first. A sync does not hold the mutex while it waits for the disk. */
static struct unsynced_write *unsynced_writes;
static uint64_t next_sequence;
static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

static void require_success(int is_success, const char *operation) {
    if (!is_success) {
        fprintf(stderr, "disk_shim: %s failed: %s\n", operation, strerror(errno));
        abort();
    }
}

/* `pavane cluster` also loads this library, but has no `--node` argument. */
__attribute__((constructor)) static void map_control_file(int argument_count, char **arguments) {
    const char *root = getenv("DISK_SHIM_ROOT");
    for (int index = 1; root && index + 1 < argument_count; index++) {
        if (strcmp(arguments[index], "--node") != 0) continue;
        char path[PATH_MAX];
        snprintf(node_directory, sizeof node_directory, "%s/nodes/%s/", root, arguments[index + 1]);
        snprintf(shim_directory, sizeof shim_directory, "%s/disks/%s", root, arguments[index + 1]);
        snprintf(path, sizeof path, "%s/control", shim_directory);
        int descriptor = open(path, O_RDONLY | O_CLOEXEC);
        control = mmap(NULL, sizeof *control, PROT_READ, MAP_SHARED, descriptor, 0);
        require_success(control != MAP_FAILED, "mapping the control file");
        close(descriptor);
    }
}

/* Returns whether a fault is active and `descriptor` is a regular file of this node, whose path ends with `suffix`. */
static int is_intercepted(int descriptor, struct stat *status, const char *suffix) {
    if (!control || !control->is_active) return 0;
    if (fstat(descriptor, status) != 0 || !S_ISREG(status->st_mode)) return 0;
    char link_path[32], path[PATH_MAX] = {0};
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    return readlink(link_path, path, sizeof path - 1) > 0 &&
           strncmp(path, node_directory, strlen(node_directory)) == 0 &&
           strcmp(path + strlen(path) - strlen(suffix), suffix) == 0;
}

/* Saves the bytes that a write replaces as `undo/SEQUENCE_INODE_OFFSET_FILELENGTH`. The hard link
 * `undo/INODE` finds the file after a rename, and prevents the reuse of its inode number. */
static void save_undo_record(int descriptor, const struct stat *status, size_t length, off_t offset) {
    char link_path[32], path[PATH_MAX];
    snprintf(link_path, sizeof link_path, "/proc/self/fd/%d", descriptor);
    snprintf(path, sizeof path, "%s/undo/%lu", shim_directory, status->st_ino);
    require_success(linkat(AT_FDCWD, link_path, AT_FDCWD, path, AT_SYMLINK_FOLLOW) == 0 || errno == EEXIST, "link");

    /* `descriptor` may be write-only, or require aligned buffers. */
    char *bytes = calloc(length + 1, 1);
    int source = open(link_path, O_RDONLY | O_CLOEXEC);
    require_success(bytes && source >= 0 && syscall(SYS_pread64, source, bytes, length, offset) >= 0, "reading the replaced bytes");
    close(source);

    struct unsynced_write *entry = calloc(1, sizeof *entry + PATH_MAX);
    require_success(entry != NULL, "calloc");
    entry->inode = status->st_ino;
    entry->sequence = next_sequence++;
    snprintf(entry->undo_path, PATH_MAX, "%s/undo/%lu_%lu_%ld_%ld", shim_directory, entry->sequence,
             entry->inode, offset, status->st_size);
    int undo = open(entry->undo_path, O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0644);
    require_success(undo >= 0 && syscall(SYS_write, undo, bytes, length) == (long)length, "writing the undo record");
    close(undo);
    free(bytes);
    struct unsynced_write **tail = &unsynced_writes;
    while (*tail) tail = &(*tail)->next;
    *tail = entry;
}

static int sync_file(int descriptor, long system_call) {
    struct stat status;
    if (!is_intercepted(descriptor, &status, "")) return syscall(system_call, descriptor);
    /* The node opens a metadata file read-only for a sync in the background, and for writing to sync its header. */
    if (control->should_defer_metadata_syncs && (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY &&
        is_intercepted(descriptor, &status, ".meta")) return 0;
    /* A sync covers only the writes that ended before it began. */
    pthread_mutex_lock(&mutex);
    uint64_t end_sequence = next_sequence;
    pthread_mutex_unlock(&mutex);
    usleep(control->sync_delay_ms * 1000);
    if (control->should_fail_syncs) {
        errno = EIO;
        return -1;
    }
    if (syscall(system_call, descriptor) != 0) return -1;
    pthread_mutex_lock(&mutex);
    for (struct unsynced_write **link = &unsynced_writes; *link;) {
        struct unsynced_write *entry = *link;
        if (entry->inode == status.st_ino && entry->sequence < end_sequence) {
            unlink(entry->undo_path);
            *link = entry->next;
            free(entry);
        } else {
            link = &entry->next;
        }
    }
    pthread_mutex_unlock(&mutex);
    return 0;
}

/* A negative `offset` stands for the position of the descriptor. */
static ssize_t write_file(int descriptor, const void *bytes, size_t length, off_t offset) {
    long system_call = offset < 0 ? SYS_write : SYS_pwrite64;
    struct stat status;
    if (!is_intercepted(descriptor, &status, "")) return syscall(system_call, descriptor, bytes, length, offset);
    if (control->should_fail_writes) {
        errno = ENOSPC;
        return -1;
    }
    pthread_mutex_lock(&mutex);
    save_undo_record(descriptor, &status, length, offset < 0 ? lseek(descriptor, 0, SEEK_CUR) : offset);
    ssize_t result = syscall(system_call, descriptor, bytes, length, offset);
    pthread_mutex_unlock(&mutex);
    if (result >= 0 && (fcntl(descriptor, F_GETFL) & O_DSYNC) && sync_file(descriptor, SYS_fdatasync) != 0) return -1;
    return result;
}

/* Returns whether a read of `descriptor` fails, and then creates `undo/failed-read`. */
static int fail_read(int descriptor) {
    struct stat status;
    if (!control || !((control->should_fail_segment_reads && is_intercepted(descriptor, &status, ".wal")) ||
                      (control->should_fail_metadata_reads && is_intercepted(descriptor, &status, ".meta")))) return 0;
    char path[PATH_MAX];
    snprintf(path, sizeof path, "%s/undo/failed-read", shim_directory);
    close(open(path, O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
    errno = EIO;
    return 1;
}

ssize_t read(int descriptor, void *bytes, size_t length) {
    return fail_read(descriptor) ? -1 : syscall(SYS_read, descriptor, bytes, length);
}

ssize_t pread64(int descriptor, void *bytes, size_t length, off64_t offset) {
    return fail_read(descriptor) ? -1 : syscall(SYS_pread64, descriptor, bytes, length, offset);
}

/* With `DISK_SHIM_HAS_OTHER_ADDRESS`, the node listens on 127.0.0.2 and on another Unix socket, like a second machine. */
int bind(int descriptor, const struct sockaddr *address, socklen_t length) {
    union { struct sockaddr_storage any; struct sockaddr_in internet; struct sockaddr_un local; } copy;
    memcpy(&copy, address, length);
    if (getenv("DISK_SHIM_HAS_OTHER_ADDRESS")) {
        if (address->sa_family == AF_INET) copy.internet.sin_addr.s_addr = htonl(INADDR_LOOPBACK + 1);
        if (address->sa_family == AF_UNIX) copy.local.sun_path[1] = '~';
    }
    return syscall(SYS_bind, descriptor, &copy, length);
}

ssize_t write(int descriptor, const void *bytes, size_t length) {
    return write_file(descriptor, bytes, length, -1);
}

ssize_t pwrite(int descriptor, const void *bytes, size_t length, off_t offset) {
    return write_file(descriptor, bytes, length, offset);
}

ssize_t pwrite64(int descriptor, const void *bytes, size_t length, off64_t offset) {
    return write_file(descriptor, bytes, length, offset);
}

int fdatasync(int descriptor) { return sync_file(descriptor, SYS_fdatasync); }

int fsync(int descriptor) { return sync_file(descriptor, SYS_fsync); }
