// Durable appends in the fleet's shape, with one process for each log: 192 logs at INTERVAL_MS, 128 at
// 100 ms, and 3 that append one block every 1.5 ms. The results are in journal/disk-syncs.md.
//
// usage: append_designs DIRECTORY FLAGS INTERVAL_MS MB_PER_SECOND SECONDS [RETAINED_SEGMENT_COUNT]
// Without flags ("-"), each log writes directly to reserved 8 MiB segments and calls fdatasync.
//   r  overwrite one prewritten file        h  buffers on huge pages
//   i  no two logs share an inode block     a  logs append in groups, on a 1 ms grid
//   f  sync a clean file instead (flush)    n  no sync
//   s  five shared logs with group commit   j  with s: also write each log in pieces of 1 MiB
//   b  write through the page cache         t  print MB/s, p50 and p99 of every second
//   c  recycle the oldest segment instead of deleting it
//   u  pad to 512 bytes instead of 4,096    d  double INTERVAL_MS
// Sets of the flags d, f, n, s and u that are separated by commas alternate every second.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>
enum { LOG_COUNT = 323, DOMAIN_COUNT = 5, MIB = 1 << 20, BUCKET_COUNT = 40000, MAX_SECONDS = 200 };
struct log { int index, file, clean_file; long offset, sequence, segment_bytes; };
struct domain { pthread_mutex_t mutex; pthread_cond_t pending, synced[2]; long length, batch, synced_count; char buffers[2][65 * MIB] __attribute__((aligned(4096))); };
static struct { pthread_barrier_t barrier; double start_time; long cpu_us, append_count, bytes[MAX_SECONDS]; int histograms[MAX_SECONDS + 1][BUCKET_COUNT]; struct domain domains[DOMAIN_COUNT]; } *shared;
static const char *directory, *flags;
static int duration, retained_count = 1000;
static int has_flag(char flag) { return strchr(flags, flag) != 0; }
static double read_clock(int clock) { struct timespec t; clock_gettime(clock, &t); return t.tv_sec + t.tv_nsec / 1e9; }
static double get_time(void) { return read_clock(CLOCK_MONOTONIC); }
static int has_current_flag(char flag) {
  const char *set = flags;
  for (int second = get_time() - shared->start_time; second > 0; second--) set = strchr(set, ',') ? strchr(set, ',') + 1 : flags;
  return memchr(set, flag, strcspn(set, ",")) != 0;
}
static void check_result(int is_ok, const char *operation) { if (!is_ok) { perror(operation); exit(1); } }
static char *allocate_buffer(void) {
  unsigned long *buffer = aligned_alloc(2 * MIB, 2 * MIB), state = getpid();
  if (has_flag('h')) madvise(buffer, 2 * MIB, MADV_HUGEPAGE);
  // Descending order scatters the pages, as in a process that has run for a while.
  for (long i = MIB / 8; i--;) buffer[i] = state = state * 6364136223846793005UL + 1442695040888963407UL;
  return (char *)buffer;
}
static char *get_path(struct log *log, long sequence) { static char path[512]; sprintf(path, "%s/%d-%ld", directory, log->index, sequence); return path; }
static void open_segment(struct log *log) {
  if (log->file) close(log->file);
  if (has_flag('c')) log->sequence %= retained_count;
  if (log->sequence >= retained_count) unlink(get_path(log, log->sequence - retained_count));
  log->file = open(get_path(log, log->sequence++), O_CREAT | O_WRONLY | (has_flag('b') ? 0 : O_DIRECT), 0600);
  check_result(log->file > 0 && !fallocate(log->file, 0, 0, log->segment_bytes), "allocate");
}
static struct log open_log(int index, long segment_bytes, int is_recycled, char *buffer) {
  struct log log = {.index = index, .segment_bytes = segment_bytes}, clean = {.index = -1};
  log.clean_file = open(get_path(&clean, 20), O_WRONLY);
  open_segment(&log);
  for (long offset = 0; is_recycled && offset < segment_bytes; offset += MIB) check_result(pwrite(log.file, buffer, MIB, offset) == MIB, "prewrite");
  fsync(log.file);
  log.offset = segment_bytes / 4096 * (index % LOG_COUNT) / LOG_COUNT * 4096;
  return log;
}
static void append_bytes(struct log *log, int is_recycled, char *buffer, long length) {
  if (log->offset + length > log->segment_bytes) { if (!is_recycled) open_segment(log); log->offset = 0; }
  check_result(pwrite(log->file, buffer, length, log->offset) == length, "write");
  check_result(has_current_flag('n') || !fdatasync(has_current_flag('f') ? log->clean_file : log->file), "sync");
  log->offset += length;
}
static void run_domain(int index) {
  struct domain *domain = &shared->domains[index];
  struct log log = open_log(LOG_COUNT + index, 64 * MIB, has_flag('r'), allocate_buffer());
  pthread_barrier_wait(&shared->barrier); pthread_barrier_wait(&shared->barrier);
  for (;;) {
    double cpu_start = read_clock(CLOCK_PROCESS_CPUTIME_ID);
    pthread_mutex_lock(&domain->mutex);
    while (!domain->length) pthread_cond_wait(&domain->pending, &domain->mutex);
    long length = domain->length, batch = domain->batch++;
    if (length < 0) exit(0);
    domain->length = 0;
    pthread_mutex_unlock(&domain->mutex);
    append_bytes(&log, has_flag('r'), domain->buffers[batch % 2], length);
    pthread_mutex_lock(&domain->mutex); domain->synced_count++; pthread_mutex_unlock(&domain->mutex);
    pthread_cond_broadcast(&domain->synced[batch % 2]);
    __sync_fetch_and_add(&shared->cpu_us, (long)((read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu_start) * 1e6));
  }
}
static void append_shared(struct domain *domain, char *buffer, long length) {
  pthread_mutex_lock(&domain->mutex);
  long batch = domain->batch;
  memcpy(domain->buffers[batch % 2] + domain->length, buffer, length);
  domain->length += length;
  pthread_cond_signal(&domain->pending);
  while (domain->synced_count <= batch) pthread_cond_wait(&domain->synced[batch % 2], &domain->mutex);
  pthread_mutex_unlock(&domain->mutex);
}
static void run_log(int index, double interval, double bytes_per_second) {
  interval = index < 192 ? interval : index < 320 ? 0.1 : 0.0015;
  long unwritten_bytes = MIB / LOG_COUNT * index;
  int is_recycled = has_flag('r') && !has_flag('s');
  char *buffer = allocate_buffer();
  srand48(index);
  struct log log = open_log(index, (is_recycled ? 4 : 8) * MIB, is_recycled, buffer);
  pthread_barrier_wait(&shared->barrier); pthread_barrier_wait(&shared->barrier);
  double start = shared->start_time, cpu_start = read_clock(CLOCK_PROCESS_CPUTIME_ID), phase = interval * (index < 192 ? index / 192.0 : (index - 192) / 131.0);
  for (double previous_begin = start, due = start + (has_flag('a') ? (int)(phase * 1e3) / 1e3 : phase); due < start + duration;) {
    double delay = due - get_time();
    if (delay > 0) usleep(delay * 1e6);
    double begin = get_time();
    // A batch holds what arrived since the previous one, so that a delay does not lower the offered rate.
    long unit = has_current_flag('u') ? 512 : 4096, payload = index < 320 ? bytes_per_second / 320 * (begin - previous_begin) * (0.5 + drand48()) : 0;
    long length = payload < MIB ? payload / unit * unit + unit : MIB;
    previous_begin = begin;
    if (has_current_flag('s')) append_shared(&shared->domains[index % DOMAIN_COUNT], buffer, length); else append_bytes(&log, is_recycled, buffer, length);
    double end = get_time();
    int second = end - start, bucket = end - begin < 3.9 ? (end - begin) * 1e4 : BUCKET_COUNT - 1;
    __sync_fetch_and_add(&shared->histograms[second][bucket], 1); __sync_fetch_and_add(&shared->histograms[MAX_SECONDS][bucket], 1);
    __sync_fetch_and_add(&shared->bytes[second], length); __sync_fetch_and_add(&shared->append_count, 1);
    if (has_flag('j') && (unwritten_bytes += length) >= MIB) { append_bytes(&log, 0, buffer, MIB); unwritten_bytes -= MIB; }
    do due += index < 192 && has_current_flag('d') ? 2 * interval : interval; while (due < end - interval);
  }
  __sync_fetch_and_add(&shared->cpu_us, (long)((read_clock(CLOCK_PROCESS_CPUTIME_ID) - cpu_start) * 1e6));
  exit(0);
}
static double get_quantile_ms(int *histogram, double quantile) {
  long total = 0, sum = 0; int bucket = 0;
  for (int i = 0; i < BUCKET_COUNT; i++) total += histogram[i];
  while (total && (sum += histogram[bucket]) < total * quantile) bucket++;
  return (bucket + 1) / 10.0;
}
static void read_device_counters(long *counters) {
  struct stat status; char path[64];
  stat(directory, &status);
  sprintf(path, "/sys/dev/block/%ld:%ld/stat", status.st_dev >> 8, status.st_dev & 255);
  FILE *file = fopen(path, "r");
  for (int i = 0; i < 17; i++) check_result(file && fscanf(file, "%ld", &counters[i]) == 1, path);
}
int main(int count, char **arguments) {
  if (count < 6) return 2;
  directory = arguments[1]; flags = arguments[2]; duration = atoi(arguments[5]);
  if (count > 6) retained_count = atoi(arguments[6]);
  mkdir(directory, 0700);
  shared = mmap(0, sizeof *shared, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
  for (struct log log = {.index = -1}; log.index < (has_flag('i') ? LOG_COUNT + DOMAIN_COUNT : 0); log.index++)
    for (int sequence = 0; sequence < (log.index < 0 ? 40 : 24); sequence++) close(creat(get_path(&log, sequence), 0600));
  int domain_count = has_flag('s') ? DOMAIN_COUNT : 0;
  pthread_barrierattr_t barrier; pthread_barrierattr_init(&barrier); pthread_barrierattr_setpshared(&barrier, 1);
  pthread_mutexattr_t mutex; pthread_mutexattr_init(&mutex); pthread_mutexattr_setpshared(&mutex, 1);
  pthread_condattr_t condition; pthread_condattr_init(&condition); pthread_condattr_setpshared(&condition, 1);
  pthread_barrier_init(&shared->barrier, &barrier, LOG_COUNT + domain_count + 1);
  for (int i = 0; i < domain_count; i++) {
    struct domain *domain = &shared->domains[i];
    pthread_mutex_init(&domain->mutex, &mutex); pthread_cond_init(&domain->pending, &condition);
    pthread_cond_init(&domain->synced[0], &condition); pthread_cond_init(&domain->synced[1], &condition);
    if (!fork()) run_domain(i);
  }
  for (int i = 0; i < LOG_COUNT; i++) if (!fork()) run_log(i, atof(arguments[3]) / 1e3, atof(arguments[4]) * 1e6);
  long before[17], after[17], bytes = 0;
  pthread_barrier_wait(&shared->barrier);
  shared->start_time = get_time() + 0.2; read_device_counters(before);
  pthread_barrier_wait(&shared->barrier);
  for (int i = 0; i < LOG_COUNT; i++) wait(0);
  read_device_counters(after);
  for (struct domain *domain = shared->domains; domain < shared->domains + domain_count; domain++) {
    pthread_mutex_lock(&domain->mutex); domain->length = -1; pthread_cond_signal(&domain->pending); pthread_mutex_unlock(&domain->mutex); wait(0);
  }
  for (int second = 0; second < duration; second++) bytes += shared->bytes[second];
  int *total = shared->histograms[MAX_SECONDS]; double append_count = shared->append_count;
  printf("%-4s %s ms: %.0f/s %ld MB/s p50 %.1f p99 %.1f max %.0f; each: %.2f writes %.2f flushes %.0f us\n", flags, arguments[3], append_count / duration, bytes / duration / 1000000,
         get_quantile_ms(total, 0.5), get_quantile_ms(total, 0.99), get_quantile_ms(total, 1), (after[4] - before[4]) / append_count, (after[15] - before[15]) / append_count, shared->cpu_us / append_count);
  for (int second = 0; has_flag('t') && second < duration; second++) printf("%ld:%.0f/%.0f%c", shared->bytes[second] / 1000000, get_quantile_ms(shared->histograms[second], 0.5), get_quantile_ms(shared->histograms[second], 0.99), second + 1 < duration ? ' ' : '\n');
}
