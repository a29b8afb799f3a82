/* Preloaded, this fails reads of single pages, which strace can't. The file $BAD_PAGES lists each as "inode offset". */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

static int is_bad(int fd, off64_t start, off64_t end) {
    FILE *list = fopen(getenv("BAD_PAGES"), "r");
    struct stat file;
    unsigned long inode;
    long page;
    int found = 0;
    if (!list) return 0;
    while (!found && !fstat(fd, &file) && fscanf(list, "%lu %ld", &inode, &page) == 2)
        found = inode == file.st_ino && start < page + 4096 && page < end;
    fclose(list);
    return found;
}

ssize_t pread64(int fd, void *buffer, size_t length, off64_t offset) {
    ssize_t (*real)(int, void *, size_t, off64_t) = dlsym(RTLD_NEXT, "pread64");
    if (!is_bad(fd, offset, offset + length)) return real(fd, buffer, length, offset);
    errno = EIO;
    return -1;
}
