// While the directory in HANGING_RENAME exists, each rename of a file below nodes/ that contains the text in
// HANGING_TEXT creates `waiting` in that directory and does not return.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int rename(const char *source, const char *destination) {
    char contents[16384], path[4096];
    const char *text = getenv("HANGING_TEXT");
    int descriptor = strstr(source, "/nodes/") ? open(source, O_RDONLY) : -1;
    if (descriptor >= 0) {
        ssize_t length = read(descriptor, contents, sizeof contents);
        close(descriptor);
        if (length > 0 && memmem(contents, length, text, strlen(text))) {
            snprintf(path, sizeof path, "%s/waiting", getenv("HANGING_RENAME"));
            mkdir(path, 0700);
            while (access(path, F_OK) == 0) usleep(1000);
        }
    }
    return renameat(AT_FDCWD, source, AT_FDCWD, destination);
}
