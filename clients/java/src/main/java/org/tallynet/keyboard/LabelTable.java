package org.tallynet.keyboard;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Everything that the fleet has elected, and what the next round's probes depend on. */
final class LabelTable {
    private static final float VOTES_PER_MINIMUM = 7f / 6;

    final NgramTable[] tables = new NgramTable[Schedule.MAXIMUM_ORDER + 1]; // by order, from 1
    final Map<String, Float> spellingVotes = new LinkedHashMap<>();
    int lastRound;
    private final KeyboardTask task;
    private List<String> prefixes = new ArrayList<>(); // the trie after lastRound
    private List<Probes.Label> parents = Collections.emptyList(); // static labels of lastRound

    LabelTable(KeyboardTask task) {
        this.task = task;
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
        if (round % Spelling.EPOCH_ROUND_COUNT == 1)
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
    }

    void writeState(DataOutputStream output) throws IOException {
        output.writeInt(lastRound);
        for (NgramTable table : tables) {
            output.writeInt(table.keys.length);
            for (long key : table.keys) output.writeLong(key);
            for (float count : table.counts) output.writeFloat(count);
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
        for (int count = input.readInt(); count > 0; count--) {
            spellingVotes.put(input.readUTF(), input.readFloat());
        }
        for (int count = input.readInt(); count > 0; count--) prefixes.add(input.readUTF());
        parents = new ArrayList<>();
        for (int count = input.readInt(); count > 0; count--) {
            int[] context = {input.readInt(), input.readInt(), input.readInt()};
            parents.add(new Probes.Label(context, input.readInt(), input.readByte()));
        }
    }

    private float estimateVotes(int exponent) {
        return Math.scalb(VOTES_PER_MINIMUM * task.minimumLabelVotes, exponent);
    }

    /** A label that is elected again keeps its highest count. */
    private void mergeLabels(int order, List<Probes.Label> labels) {
        TreeMap<Long, Float> added = new TreeMap<>();
        for (Probes.Label label : labels) {
            if (NgramTable.countContextWords(label.context) != order) continue;
            long key = NgramTable.hashContext(label.context) << NgramTable.WORD_BITS | label.word;
            added.merge(key, estimateVotes(label.exponent), Math::max);
        }
        NgramTable old = tables[order];
        long[] keys = new long[old.keys.length + added.size()];
        float[] counts = new float[keys.length];
        int size = 0;
        for (int index = 0; index < old.keys.length || !added.isEmpty(); size++) {
            long oldKey = index < old.keys.length ? old.keys[index] : Long.MAX_VALUE;
            long newKey = added.isEmpty() ? Long.MAX_VALUE : added.firstKey();
            keys[size] = Math.min(oldKey, newKey);
            if (oldKey <= newKey) counts[size] = old.counts[index++];
            if (newKey <= oldKey)
                counts[size] = Math.max(counts[size], added.pollFirstEntry().getValue());
        }
        tables[order] = new NgramTable(Arrays.copyOf(keys, size), Arrays.copyOf(counts, size));
    }
}
