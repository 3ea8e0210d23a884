package org.tallynet.keyboard;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Everything that the fleet has elected, and what the next round's probes depend on. */
final class LabelTable {
    private static final float VOTES_PER_MINIMUM = 7f / 6;

    private static final class Entry {
        final long context;
        final float count;

        Entry(long context, float count) {
            this.context = context;
            this.count = count;
        }
    }

    final NgramTable[] tables = new NgramTable[Schedule.MAXIMUM_ORDER + 1]; // by order, from 1
    final Map<String, Float> spellingVotes = new LinkedHashMap<>();
    int lastRound;
    private final KeyboardTask task;
    // For each entry of tables, the context that its key has hashed; see packContext.
    private final long[][] contexts = new long[Schedule.MAXIMUM_ORDER + 1][0];
    private String lastTaskDigest; // that of lastRound; null if it is unknown
    // The trie after lastRound. It is empty unless this table has learned that round.
    private List<String> prefixes = new ArrayList<>();
    private List<Probes.Label> parents = Collections.emptyList(); // static labels of lastRound

    LabelTable(KeyboardTask task) {
        this.task = task;
        lastTaskDigest = task.getDigest();
        Arrays.fill(tables, new NgramTable(new long[0], new float[0]));
    }

    /** Without the labels of the round before, only the static probes are known. */
    Probes selectProbes(int round) {
        return task.schedule.selectProbes(
                round, round == lastRound + 1 ? parents : Collections.emptyList());
    }

    /**
     * Returns a copy of the trie of {@code round}, which is empty if it depends on missing labels.
     */
    List<String> selectTrie(int round) {
        boolean isOtherTask = lastTaskDigest != null && !lastTaskDigest.equals(task.getDigest());
        boolean beginsTask = round == lastRound + 1 && isOtherTask;
        if (beginsTask || round % Spelling.EPOCH_ROUND_COUNT == 1)
            return new ArrayList<>(Collections.singleton(""));
        return round == lastRound + 1 ? new ArrayList<>(prefixes) : new ArrayList<>();
    }

    void addRound(int round, int[] labels, byte[] exponents, WordSegmenter segmenter) {
        List<Probes.Label> decoded =
                selectProbes(round).decodeLabels(task.contextProbes, labels, exponents);
        prefixes = selectTrie(round);
        for (int order = 1; order <= Schedule.MAXIMUM_ORDER; order++) mergeLabels(order, decoded);
        task.spelling.extendTrie(round, prefixes, task.spellingProbes, labels, exponents)
                .forEach((word, exponent) -> {
                    if (Words.isPlainWord(word, segmenter)) {
                        spellingVotes.putIfAbsent(word, estimateVotes(exponent));
                    }
                });
        parents = task.schedule.selectStaticProbes(round).decodeLabels(
                task.contextProbes, labels, exponents);
        lastRound = round;
        lastTaskDigest = task.getDigest();
    }

    /** Passes over {@code round}, which had the task {@code taskDigest}. */
    void skipRound(int round, String taskDigest) {
        lastRound = round;
        lastTaskDigest = taskDigest;
        prefixes = new ArrayList<>();
        parents = Collections.emptyList();
    }

    /** Returns the elected words, and the labels whose word and context {@code next} has. */
    LabelTable convertToTask(KeyboardTask next) {
        Map<String, Integer> classes = new HashMap<>();
        for (String word : next.words) classes.put(word, classes.size());
        int[] mapping = task.words.stream().mapToInt(w -> classes.getOrDefault(w, -1)).toArray();
        LabelTable converted = new LabelTable(next);
        for (int order = 1; order <= Schedule.MAXIMUM_ORDER; order++) {
            TreeMap<Long, Entry> entries = new TreeMap<>();
            for (int index = 0; index < contexts[order].length; index++) {
                int[] context = unpackContext(contexts[order][index]);
                int word = mapping[tables[order].getWord(index)];
                boolean isKept = word >= 0;
                for (int column = context.length - order; column < context.length; column++) {
                    context[column] = mapping[context[column]];
                    isKept &= context[column] >= 0;
                }
                if (isKept) addEntry(entries, context, word, tables[order].counts[index]);
            }
            converted.mergeEntries(order, entries);
        }
        converted.spellingVotes.putAll(spellingVotes);
        converted.skipRound(lastRound, lastTaskDigest);
        return converted;
    }

    void writeState(DataOutputStream output) throws IOException {
        output.writeInt(lastRound);
        for (NgramTable table : tables) {
            output.writeInt(table.keys.length);
            for (long key : table.keys) output.writeLong(key);
            for (float count : table.counts) output.writeFloat(count);
        }
        for (long[] column : contexts) {
            for (long context : column) output.writeLong(context);
        }
        output.writeInt(spellingVotes.size());
        for (Map.Entry<String, Float> entry : spellingVotes.entrySet()) {
            output.writeUTF(entry.getKey());
            output.writeFloat(entry.getValue());
        }
        output.writeInt(prefixes.size());
        for (String prefix : prefixes) output.writeUTF(prefix);
        output.writeInt(parents.size());
        for (Probes.Label label : parents) {
            for (int token : label.context) output.writeInt(token);
            output.writeInt(label.word);
            output.writeByte(label.exponent);
        }
        if (lastTaskDigest != null) output.writeUTF(lastTaskDigest);
    }

    void readState(DataInputStream input) throws IOException {
        lastRound = input.readInt();
        for (int order = 0; order < tables.length; order++) {
            int size = input.readInt();
            tables[order] = new NgramTable(new long[size], new float[size]);
            for (int index = 0; index < size; index++) tables[order].keys[index] = input.readLong();
            for (int index = 0; index < size; index++)
                tables[order].counts[index] = input.readFloat();
        }
        for (int order = 0; order < tables.length; order++) {
            contexts[order] = new long[tables[order].keys.length];
            for (int index = 0; index < contexts[order].length; index++)
                contexts[order][index] = input.readLong();
        }
        for (int count = input.readInt(); count > 0; count--) {
            spellingVotes.put(input.readUTF(), input.readFloat());
        }
        for (int count = input.readInt(); count > 0; count--) prefixes.add(input.readUTF());
        parents = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            int[] context = {input.readInt(), input.readInt(), input.readInt()};
            parents.add(new Probes.Label(context, input.readInt(), input.readByte()));
        }
        if (input.available() > 0) { // 0.3.0 has not stored it
            lastTaskDigest = input.readUTF();
        } else if (lastRound > 0 && prefixes.size() <= 1 && parents.isEmpty()) {
            skipRound(lastRound, null); // 0.3.0 has stored the root trie after any skipped round
        }
    }

    private float estimateVotes(int exponent) {
        return Math.scalb(VOTES_PER_MINIMUM * task.minimumLabelVotes, exponent);
    }

    private void mergeLabels(int order, List<Probes.Label> labels) {
        TreeMap<Long, Entry> added = new TreeMap<>();
        for (Probes.Label label : labels) {
            if (NgramTable.countContextWords(label.context) != order) continue;
            addEntry(added, label.context, label.word, estimateVotes(label.exponent));
        }
        mergeEntries(order, added);
    }

    private static void addEntry(Map<Long, Entry> entries, int[] context, int word, float count) {
        long key = NgramTable.hashContext(context) << NgramTable.WORD_BITS | word;
        entries.merge(key, new Entry(packContext(context), count),
                (left, right) -> left.count >= right.count ? left : right);
    }

    /** A label that is elected again keeps its highest count. */
    private void mergeEntries(int order, TreeMap<Long, Entry> added) {
        NgramTable old = tables[order];
        long[] keys = new long[old.keys.length + added.size()];
        long[] merged = new long[keys.length];
        float[] counts = new float[keys.length];
        int size = 0;
        for (int index = 0; index < old.keys.length || !added.isEmpty(); size++) {
            long oldKey = index < old.keys.length ? old.keys[index] : Long.MAX_VALUE;
            long newKey = added.isEmpty() ? Long.MAX_VALUE : added.firstKey();
            keys[size] = Math.min(oldKey, newKey);
            if (oldKey <= newKey) {
                merged[size] = contexts[order][index];
                counts[size] = old.counts[index++];
            }
            if (newKey <= oldKey) {
                Entry entry = added.pollFirstEntry().getValue();
                merged[size] = entry.context;
                counts[size] = Math.max(counts[size], entry.count);
            }
        }
        tables[order] = new NgramTable(Arrays.copyOf(keys, size), Arrays.copyOf(counts, size));
        contexts[order] = Arrays.copyOf(merged, size);
    }

    /** Each token takes {@code WORD_BITS} bits, in which {@code ABSENT} is 0. */
    private static long packContext(int[] context) {
        long packed = 0;
        for (int token : context)
            packed = packed << NgramTable.WORD_BITS | token - NgramTable.ABSENT;
        return packed;
    }

    private static int[] unpackContext(long packed) {
        int[] context = new int[Schedule.MAXIMUM_ORDER];
        for (int column = context.length - 1; column >= 0; column--) {
            context[column] = (int) (packed & NgramTable.WORD_MASK) + NgramTable.ABSENT;
            packed >>>= NgramTable.WORD_BITS;
        }
        return context;
    }
}
