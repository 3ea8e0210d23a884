package org.tallynet.keyboard;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The context probes of one round. A cell is {@code probe * classCount + class}. */
final class Probes {
    static final int PROBE_SIZE = 16;
    private static final Comparator<Context> PROBE_ORDER =
            Comparator.<Context, Boolean>comparing(context -> context.size < PROBE_SIZE)
                    .thenComparingInt(context -> context.tokens[2])
                    .thenComparingInt(context -> context.tokens[1])
                    .thenComparingInt(context -> context.tokens[0]);

    static final class Context {
        final int[] tokens;
        final int size; // in sixteenths of a probe

        Context(int[] tokens, int size) {
            this.tokens = tokens;
            this.size = size;
        }
    }

    static final class Label {
        final int[] context;
        final int word;
        final int exponent;

        Label(int[] context, int word, int exponent) {
            this.context = context;
            this.word = word;
            this.exponent = exponent;
        }
    }

    final List<Context> contexts = new ArrayList<>();
    private final long[] firstCells;
    private final long classCount;
    private final long passIndex;

    Probes(List<Context> staticGroup, List<Context> extendedGroup, int classCount, int passIndex) {
        this.classCount = classCount;
        this.passIndex = passIndex;
        firstCells = new long[staticGroup.size() + extendedGroup.size()];
        addGroup(staticGroup, 0);
        addGroup(extendedGroup, countProbes(staticGroup) * classCount);
    }

    static long countProbes(List<Context> group) {
        return (group.stream().mapToLong(context -> context.size).sum() + PROBE_SIZE - 1)
                / PROBE_SIZE;
    }

    /**
     * Returns the cell of {@code word} after the context at {@code index}, or -1 if it has none.
     */
    long findCell(int index, int word) {
        long size = contexts.get(index).size;
        long bucketCount = Math.max(size / PROBE_SIZE, 1);
        long bucket = (word + passIndex * (word / bucketCount)) % bucketCount;
        boolean isAccepted = word < size * classCount / PROBE_SIZE;
        return isAccepted ? firstCells[index] + bucket * classCount + word : -1;
    }

    /** {@code probes} maps each context probe to its index in {@code labels}. */
    List<Label> decodeLabels(int[] probes, int[] labels, byte[] exponents) {
        List<Label> decoded = new ArrayList<>();
        for (int probe = 0; probe < probes.length; probe++) {
            if (labels[probes[probe]] == KeyboardTask.ABSTAIN) continue;
            long cell = probe * classCount + labels[probes[probe]];
            int index = NgramTable.countLowerValues(firstCells, cell + 1) - 1;
            int word = (int) ((cell - firstCells[index]) % classCount);
            if (Math.floorDiv(findCell(index, word), classCount) == probe) {
                decoded.add(new Label(contexts.get(index).tokens, word, exponents[probes[probe]]));
            }
        }
        return decoded;
    }

    private void addGroup(List<Context> group, long firstCell) {
        List<Context> sorted = new ArrayList<>(group);
        sorted.sort(PROBE_ORDER);
        long totalSize = 0;
        for (Context context : sorted) {
            firstCells[contexts.size()] = firstCell + totalSize * classCount / PROBE_SIZE;
            contexts.add(context);
            totalSize += context.size;
        }
    }
}
