package org.tallynet.keyboard;

import static org.tallynet.keyboard.Probes.PROBE_SIZE;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Derives the contexts of each round from the task and the previous round's labels. */
final class Schedule {
    static final int MAXIMUM_ORDER = 3;
    private static final int STATIC_PERCENT = 83;
    private static final int POOL_ROUND_COUNT = 19;
    private static final int MINIMUM_SHARED_CLASS_COUNT = 4000;
    private static final int[] EXTENSION_SIZES = {2, 8, 16, 32, 64, 112, 208, 352, 608, 1056, 1856};
    private static final int SIZE_BITS = 8;

    private final int[] tokens;
    private final int[] positions;
    private final int[] orders;
    private final int[] sizes;
    private final int classCount;
    private final int probeCount;
    private final List<Integer> boundaries = new ArrayList<>();
    private final long[] poolEntries; // sorted: the hash of a context, then its size, at most 255

    Schedule(int[] tokens, int[] positions, int[] orders, int[] sizes, int classCount,
            int probeCount) {
        this.tokens = tokens;
        this.positions = positions;
        this.orders = orders;
        this.sizes = sizes;
        this.classCount = classCount;
        this.probeCount = probeCount;
        long roundSize = ((long) probeCount * STATIC_PERCENT + 99) / 100 * PROBE_SIZE;
        int row = 0;
        boundaries.add(row);
        while (boundaries.size() <= POOL_ROUND_COUNT && row < sizes.length) {
            for (long total = 0; row < sizes.length && (total += sizes[row]) <= roundSize;) row++;
            boundaries.add(row);
        }
        poolEntries = new long[row];
        Arrays.setAll(poolEntries,
                index
                -> NgramTable.hashContext(getPoolContext(index)) << SIZE_BITS
                        | Math.min(sizes[index], (1 << SIZE_BITS) - 1));
        Arrays.sort(poolEntries);
    }

    Probes selectStaticProbes(int round) {
        return selectProbes(round, Collections.emptyList());
    }

    /** {@code parents} are the labels of the previous round's static probes. */
    Probes selectProbes(int round, List<Probes.Label> parents) {
        int partCount = boundaries.size() - 1;
        int part = (round - 2) % partCount;
        int start = round == 1 ? 0 : boundaries.get(part);
        int stop = round == 1 ? Math.min(probeCount, sizes.length) : boundaries.get(part + 1);
        List<Probes.Context> group = new ArrayList<>();
        for (int row = start; row < stop; row++) {
            group.add(
                    new Probes.Context(getPoolContext(row), round == 1 ? PROBE_SIZE : sizes[row]));
        }
        long freeSize = (probeCount - Probes.countProbes(group)) * PROBE_SIZE;
        int passIndex = Math.max(round - 2, 0) / partCount;
        return new Probes(group, extendLabels(parents, freeSize), classCount, passIndex);
    }

    private List<Probes.Context> extendLabels(List<Probes.Label> parents, long freeSize) {
        List<Probes.Label> candidates = new ArrayList<>();
        for (boolean isPair : new boolean[] {false, true}) {
            for (Probes.Label parent : parents) {
                int first = isPair ? NgramTable.ABSENT : parent.context[1];
                int[] context = {first, parent.context[2], parent.word};
                candidates.add(new Probes.Label(context, parent.word, parent.exponent));
            }
        }
        candidates.sort(Comparator.<Probes.Label>comparingInt(label -> - label.exponent)
                        .thenComparingInt(
                                label -> label.context[0] + label.context[1] + label.context[2]));
        List<Probes.Context> group = new ArrayList<>();
        Set<Long> hashes = new HashSet<>();
        for (Probes.Label candidate : candidates) {
            long hash = NgramTable.hashContext(candidate.context);
            int size = EXTENSION_SIZES[Math.min(candidate.exponent, EXTENSION_SIZES.length - 1)];
            if (classCount < MINIMUM_SHARED_CLASS_COUNT) size = Math.max(size, PROBE_SIZE);
            if (hashes.add(hash) && 2 * findPoolSize(hash) <= Math.min(size, PROBE_SIZE)) {
                if ((freeSize -= size) < 0) break;
                group.add(new Probes.Context(candidate.context, size));
            }
        }
        return group;
    }

    private long findPoolSize(long hash) {
        int index = NgramTable.countLowerValues(poolEntries, hash << SIZE_BITS);
        boolean isFound = index < poolEntries.length && poolEntries[index] >>> SIZE_BITS == hash;
        return isFound ? poolEntries[index] - (hash << SIZE_BITS) : 0;
    }

    private int[] getPoolContext(int row) {
        return NgramTable.selectContext(tokens, positions[row], orders[row], MAXIMUM_ORDER);
    }
}
