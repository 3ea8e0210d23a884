package org.tallynet.voter;

import java.io.InterruptedIOException;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.tallynet.voter.ServerList.Server;

/** Chooses the servers of one visit, backs off between passes, and keeps the visit's deadline. */
final class Failover {
    private static final long MAX_BACKOFF_MILLIS = 60_000;
    // So many such answers end a pass: the other servers are then busy too.
    private static final int MAX_OVERLOADED_COUNT = 2;
    // The first servers of a visit get time for one lost SYN: a zone that is cut off answers none,
    // and a visit often meets two of its servers in a row. Later ones get more, for a slow link.
    private static final int QUICK_CONNECT_COUNT = 2;
    private static final int QUICK_CONNECT_TIMEOUT_MILLIS = 1_500;
    private static final int CONNECT_TIMEOUT_MILLIS = 10_000;
    private static final List<String> LINK_FAILURE_CODES =
            Arrays.asList("interrupted", "no_answer", "timeout");

    private final Random random = new SecureRandom();
    private final long deadlineMillis;
    private final Map<String, Long> retryTimesByUrl;
    private final Map<String, Integer> passFailureCountsByUrl = new HashMap<>();
    private final Map<String, Integer> uploadedPartCountsByUrl = new HashMap<>();
    private final Set<String> overloadedUrls = new HashSet<>();
    private final Map<String, String> refusingUrlsByCode = new HashMap<>();
    private String advancedUrl; // an upload has advanced there since its selection
    private int passCount;
    private int failureCount;
    private int fallbackIndex = -1;

    /** {@code retryTimesByUrl} outlives the visit. */
    Failover(long timeoutMillis, Map<String, Long> retryTimesByUrl) {
        deadlineMillis = readClockMillis() + Math.min(timeoutMillis, Long.MAX_VALUE / 2);
        this.retryTimesByUrl = retryTimesByUrl;
    }

    long getRemainingMillis() {
        return deadlineMillis - readClockMillis();
    }

    /** Each visit begins at a random one, since its deadline may not allow for all. */
    int selectFallbackIndex(int count) {
        fallbackIndex = fallbackIndex < 0 ? random.nextInt(count) : fallbackIndex + 1;
        return fallbackIndex % count;
    }

    int getConnectTimeoutMillis() {
        return failureCount < QUICK_CONNECT_COUNT
                ? QUICK_CONNECT_TIMEOUT_MILLIS
                : CONNECT_TIMEOUT_MILLIS;
    }

    /** Returns a random server that has not failed in this pass, or null at the deadline. */
    Server selectServer(List<Server> servers) throws InterruptedIOException {
        String resumedUrl = advancedUrl;
        advancedUrl = null;
        while (getRemainingMillis() > 0) {
            Server selected = null;
            int candidateCount = 0;
            long delayMillis = Long.MAX_VALUE;
            boolean isOverloaded = overloadedUrls.size() >= MAX_OVERLOADED_COUNT;
            for (Server server : servers) {
                if (server.url.equals(resumedUrl)) {
                    return server;
                }
                if (isOverloaded && !overloadedUrls.contains(server.url)) {
                    continue;
                }
                delayMillis = Math.min(delayMillis, getRetryDelayMillis(server));
                if (passFailureCountsByUrl.getOrDefault(server.url, 0) < countServers(server, servers)
                        && getRetryDelayMillis(server) == 0
                        && random.nextInt(++candidateCount) == 0) {
                    selected = server;
                }
            }
            if (delayMillis == Long.MAX_VALUE) {
                delayMillis = 0; // a new list has dropped the overloaded servers
            }
            if (selected != null) {
                return selected;
            }
            passCount++;
            // The jitter follows Retry-After, or all refused phones would return at one instant.
            long limitMillis = Math.min(MAX_BACKOFF_MILLIS, 1000L << Math.min(passCount, 6));
            delayMillis += (long) (random.nextDouble() * limitMillis);
            if (delayMillis >= getRemainingMillis()) {
                return null;
            }
            sleepMillis(delayMillis);
            passFailureCountsByUrl.clear();
            overloadedUrls.clear();
        }
        return null;
    }

    long getRetryDelayMillis(Server server) {
        Long retryTime = retryTimesByUrl.get(server.url);
        return retryTime == null ? 0 : Math.max(0, retryTime - readClockMillis());
    }

    void recordRetryAfter(Server server, ServerFailure failure) {
        if (failure.retryAfterSeconds > 0) {
            retryTimesByUrl.put(server.url, readClockMillis() + 1000L * failure.retryAfterSeconds);
        }
    }

    /** The server has {@code partCount} parts of the vote, which no other server can use. */
    void recordUpload(Server server, int partCount) {
        if (partCount > uploadedPartCountsByUrl.getOrDefault(server.url, 0)) {
            uploadedPartCountsByUrl.put(server.url, partCount);
            advancedUrl = server.url;
        }
    }

    /** Returns whether the phone leaves the server. It stays while its upload advances there. */
    boolean recordFailure(Server server, ServerFailure failure, List<Server> servers)
            throws RefusedException {
        failureCount++;
        if (server.url.equals(advancedUrl) && LINK_FAILURE_CODES.contains(failure.code)) {
            return false;
        }
        advancedUrl = null;
        uploadedPartCountsByUrl.remove(server.url);
        passFailureCountsByUrl.merge(server.url, 1, Integer::sum);
        if ("overloaded".equals(failure.code)) {
            overloadedUrls.add(server.url);
        }
        if (failure.isPermanent()) {
            String otherUrl = refusingUrlsByCode.put(failure.code, server.url);
            boolean isShared = countServers(server, servers) > 1;
            if (servers.size() == 1
                    || otherUrl != null && (isShared || !otherUrl.equals(server.url))) {
                throw new RefusedException(failure);
            }
        }
        return true;
    }

    /** Servers behind a load balancer share a URL. */
    private static long countServers(Server server, List<Server> servers) {
        return servers.stream().filter(other -> other.url.equals(server.url)).count();
    }

    private static long readClockMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private static void sleepMillis(long millis) throws InterruptedIOException {
        try {
            Thread.sleep(millis);
        } catch (InterruptedException error) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the visit's thread was interrupted");
        }
    }
}
