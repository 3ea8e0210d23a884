/* Packet-level access link emulator. Started and configured by emulator.py.
 *
 * Usage: link_emulator STATE_FD PEER_COUNT TUN_FD...
 *
 * Path of a packet: sender's uplink queue -> both access delays, random loss and the partition
 * filter -> receiver's downlink queue -> TUN write.
 *
 * There is one worker thread for each queue of a multi-queue TUN device. The kernel assigns each
 * flow to one queue, which keeps its packets in order and spreads a busy peer over all workers.
 * Link queues are virtual: a link is one atomic timestamp, the time at which it becomes idle, and
 * the packets wait in their worker's min-heap.
 *
 * STATE_FD is shared memory that holds PEER_COUNT `struct peer`, then one `struct worker_stats`
 * for each worker. The process exits on end-of-file on its standard input.
 */
#define _GNU_SOURCE
#include <errno.h>
#include <poll.h>
#include <pthread.h>
#include <sched.h>
#include <stdatomic.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

#define MTU 1500
#define IPV4_HEADER_BYTES 20
#define HOSTS_PER_SUBNET 250
#define MIN_QUEUE_BYTES 65536
#define MIN_QUEUE_NS 500000000LL
#define BATCH_SIZE 256
#define BUSY_INTERVAL_NS 200000LL  /* sleep between batches while packets are arriving */
#define IDLE_INTERVAL_NS 2000000LL /* longest poll timeout; the resolution of the read lag */
#define LATE_THRESHOLD_NS 10000000LL

/* Both layouts must match PEER_DTYPE and WORKER_DTYPE in emulator.py. */
struct peer {
    int64_t uplink_kbps, downlink_kbps, delay_ns;
    double loss_rate;
    _Atomic int64_t group;
    _Atomic int64_t one_way_mask; /* bit i: the peer is a source of one-way partition i */
    _Atomic int64_t uplink_idle_ns, downlink_idle_ns;
    _Atomic int64_t sent_bytes, received_bytes, sent_packets, received_packets, dropped_packets;
    int64_t padding[3];
};

struct worker_stats {
    _Atomic int64_t forwarded_packets, late_packets, total_lag_ns, max_lag_ns;
    _Atomic int64_t write_errors, unknown_address_packets, lost_packets, partitioned_packets;
};

_Static_assert(sizeof(struct peer) == 128, "struct peer must match PEER_DTYPE");
_Static_assert(sizeof(struct worker_stats) == 64, "struct worker_stats must match WORKER_DTYPE");

struct packet {
    struct peer *sender, *receiver;
    int64_t read_lag_ns; /* upper bound of the time spent in the kernel's TUN queue */
    int length;
    bool passed_downlink;
    uint8_t data[];
};

struct event {
    int64_t due_ns;
    struct packet *packet;
};

struct worker {
    int tun_fd;
    unsigned short random_state[3];
    struct worker_stats *stats;
    struct event *heap;
    size_t heap_size, heap_capacity;
    int64_t last_drained_ns;
};

static struct peer *peers;
static int peer_count;

static _Noreturn void exit_with_error(const char *operation) {
    fprintf(stderr, "link_emulator: %s failed: %s\n", operation, strerror(errno));
    _exit(1);
}

static int64_t get_time_ns(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1000000000LL + now.tv_nsec;
}

static int64_t get_maximum(int64_t left, int64_t right) { return left > right ? left : right; }

static void add_count(_Atomic int64_t *counter, int64_t amount) {
    atomic_fetch_add_explicit(counter, amount, memory_order_relaxed);
}

static void push_event(struct worker *worker, int64_t due_ns, struct packet *packet) {
    if (worker->heap_size == worker->heap_capacity) {
        worker->heap_capacity = worker->heap_capacity ? 2 * worker->heap_capacity : 4096;
        worker->heap = realloc(worker->heap, worker->heap_capacity * sizeof(struct event));
        if (!worker->heap) exit_with_error("realloc");
    }
    size_t index = worker->heap_size++;
    while (index > 0 && worker->heap[(index - 1) / 2].due_ns > due_ns) {
        worker->heap[index] = worker->heap[(index - 1) / 2];
        index = (index - 1) / 2;
    }
    worker->heap[index] = (struct event){due_ns, packet};
}

static struct event pop_event(struct worker *worker) {
    struct event *heap = worker->heap;
    struct event first = heap[0], last = heap[--worker->heap_size];
    size_t index = 0;
    for (size_t child = 1; child < worker->heap_size; child = 2 * index + 1) {
        if (child + 1 < worker->heap_size && heap[child + 1].due_ns < heap[child].due_ns) child++;
        if (heap[child].due_ns >= last.due_ns) break;
        heap[index] = heap[child];
        index = child;
    }
    heap[index] = last;
    return first;
}

/* Return the peer that owns the 4-byte IPv4 `address`, or NULL. */
static struct peer *find_peer(const uint8_t *address) {
    if (address[0] != 10 || address[1] != 200) return NULL;
    if (address[3] < 1 || address[3] > HOSTS_PER_SUBNET) return NULL;
    int index = address[2] * HOSTS_PER_SUBNET + address[3] - 1;
    return index < peer_count ? &peers[index] : NULL;
}

/* Append `length` bytes to a drop-tail queue. Return the departure time, or -1 if it is full. */
static int64_t enqueue_on_link(_Atomic int64_t *idle_ns, int64_t rate_kbps, int length,
                               int64_t arrival_ns) {
    int64_t transmit_ns = get_maximum(1, length * 8000000LL / rate_kbps);
    int64_t limit_ns = get_maximum(MIN_QUEUE_NS, MIN_QUEUE_BYTES * 8000000LL / rate_kbps);
    int64_t previous_ns = atomic_load(idle_ns), departure_ns;
    do {
        departure_ns = get_maximum(previous_ns, arrival_ns) + transmit_ns;
        if (departure_ns - arrival_ns > limit_ns) return -1;
    } while (!atomic_compare_exchange_weak(idle_ns, &previous_ns, departure_ns));
    return departure_ns;
}

static bool sample_loss(struct worker *worker, const struct peer *peer) {
    return peer->loss_rate > 0 && erand48(worker->random_state) < peer->loss_rate;
}

static void write_packet(struct worker *worker, const uint8_t *data, int length) {
    if (write(worker->tun_fd, data, length) != length) add_count(&worker->stats->write_errors, 1);
}

static void admit_packet(struct worker *worker, const uint8_t *data, int length) {
    if (length < IPV4_HEADER_BYTES || data[0] >> 4 != 4) return; /* IPv6 autoconfiguration */
    struct peer *sender = find_peer(data + 12), *receiver = find_peer(data + 16);
    if (!sender || !receiver) {
        add_count(&worker->stats->unknown_address_packets, 1);
        return;
    }
    if (sender == receiver) { /* a peer's traffic to itself does not use its link */
        write_packet(worker, data, length);
        return;
    }
    int64_t now_ns = get_time_ns();
    int64_t departure_ns =
        enqueue_on_link(&sender->uplink_idle_ns, sender->uplink_kbps, length, now_ns);
    if (departure_ns < 0) {
        add_count(&sender->dropped_packets, 1);
        return;
    }
    add_count(&sender->sent_bytes, length);
    add_count(&sender->sent_packets, 1);
    if (sample_loss(worker, sender) || sample_loss(worker, receiver)) {
        add_count(&worker->stats->lost_packets, 1);
        return;
    }
    struct packet *packet = malloc(sizeof(struct packet) + length);
    if (!packet) exit_with_error("malloc");
    *packet = (struct packet){sender, receiver, now_ns - worker->last_drained_ns, length, false};
    memcpy(packet->data, data, length);
    push_event(worker, departure_ns + sender->delay_ns + receiver->delay_ns, packet);
}

static void deliver_packet(struct worker *worker, const struct packet *packet, int64_t due_ns) {
    struct worker_stats *stats = worker->stats;
    int64_t lag_ns = packet->read_lag_ns + get_time_ns() - due_ns;
    add_count(&stats->forwarded_packets, 1);
    add_count(&stats->total_lag_ns, lag_ns);
    if (lag_ns > LATE_THRESHOLD_NS) add_count(&stats->late_packets, 1);
    if (lag_ns > stats->max_lag_ns) stats->max_lag_ns = lag_ns;
    add_count(&packet->receiver->received_bytes, packet->length);
    add_count(&packet->receiver->received_packets, 1);
    write_packet(worker, packet->data, packet->length);
}

/* The partition filter runs before and after the downlink queue, so it covers queued packets. */
static void process_event(struct worker *worker, struct event event) {
    struct packet *packet = event.packet;
    struct peer *receiver = packet->receiver;
    if (packet->sender->group != receiver->group ||
        (packet->sender->one_way_mask & ~receiver->one_way_mask)) {
        add_count(&worker->stats->partitioned_packets, 1);
    } else if (packet->passed_downlink) {
        deliver_packet(worker, packet, event.due_ns);
    } else {
        int64_t departure_ns = enqueue_on_link(&receiver->downlink_idle_ns, receiver->downlink_kbps,
                                               packet->length, event.due_ns);
        if (departure_ns >= 0) {
            packet->passed_downlink = true;
            push_event(worker, departure_ns, packet);
            return;
        }
        add_count(&receiver->dropped_packets, 1);
    }
    free(packet);
}

/* Read at most BATCH_SIZE packets and return their count. */
static int read_packets(struct worker *worker) {
    uint8_t buffer[MTU];
    for (int read_count = 0; read_count < BATCH_SIZE; read_count++) {
        ssize_t length = read(worker->tun_fd, buffer, sizeof buffer);
        if (length < 0) {
            if (errno != EAGAIN) exit_with_error("TUN read");
            worker->last_drained_ns = get_time_ns();
            return read_count;
        }
        admit_packet(worker, buffer, (int)length);
    }
    return BATCH_SIZE;
}

/* Process at most BATCH_SIZE due events and return their count. */
static int process_due_events(struct worker *worker) {
    int64_t now_ns = get_time_ns();
    int event_count = 0;
    while (event_count < BATCH_SIZE && worker->heap_size && worker->heap[0].due_ns <= now_ns) {
        process_event(worker, pop_event(worker));
        event_count++;
    }
    return event_count;
}

/* While packets arrive, sleep without polling: a wakeup for each packet costs more than its I/O. */
static void wait_for_work(struct worker *worker, bool is_busy) {
    int64_t timeout_ns = is_busy ? BUSY_INTERVAL_NS : IDLE_INTERVAL_NS;
    if (!is_busy && worker->heap_size) {
        int64_t remaining_ns = worker->heap[0].due_ns - get_time_ns();
        if (remaining_ns < timeout_ns) timeout_ns = get_maximum(remaining_ns, BUSY_INTERVAL_NS);
    }
    struct pollfd descriptor = {.fd = worker->tun_fd, .events = POLLIN};
    ppoll(&descriptor, is_busy ? 0 : 1, &(struct timespec){.tv_nsec = timeout_ns}, NULL);
}

static void *run_worker(void *argument) {
    struct worker *worker = argument;
    worker->last_drained_ns = get_time_ns();
    for (;;) {
        int event_count = process_due_events(worker);
        int read_count = read_packets(worker);
        if (event_count < BATCH_SIZE && read_count < BATCH_SIZE)
            wait_for_work(worker, read_count > 0);
    }
    return NULL;
}

/* Best effort: the emulator must preempt the peers. If it cannot, the lag counters show it. */
static void raise_priority(void) {
    prctl(PR_SET_TIMERSLACK, 1000UL);
    if (sched_setscheduler(0, SCHED_FIFO, &(struct sched_param){.sched_priority = 1}) != 0)
        setpriority(PRIO_PROCESS, 0, -20);
}

int main(int argc, char **argv) {
    if (argc < 4) {
        fprintf(stderr, "usage: link_emulator STATE_FD PEER_COUNT TUN_FD...\n");
        return 2;
    }
    peer_count = atoi(argv[2]);
    int worker_count = argc - 3;
    size_t state_bytes =
        peer_count * sizeof(struct peer) + worker_count * sizeof(struct worker_stats);
    peers = mmap(NULL, state_bytes, PROT_READ | PROT_WRITE, MAP_SHARED, atoi(argv[1]), 0);
    if (peers == MAP_FAILED) exit_with_error("mmap of STATE_FD");
    struct worker_stats *stats = (struct worker_stats *)(peers + peer_count);

    raise_priority();
    for (int index = 0; index < worker_count; index++) {
        struct worker *worker = malloc(sizeof(struct worker));
        if (!worker) exit_with_error("malloc");
        *worker = (struct worker){.tun_fd = atoi(argv[3 + index]),
                                  .random_state = {1, 2, index},
                                  .stats = &stats[index]};
        pthread_t thread;
        errno = pthread_create(&thread, NULL, run_worker, worker);
        if (errno) exit_with_error("pthread_create");
    }
    puts("ready");
    fflush(stdout);
    while (getchar() != EOF) {
    }
    return 0;
}
