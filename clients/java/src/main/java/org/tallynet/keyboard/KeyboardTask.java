package org.tallynet.keyboard;

import java.math.BigInteger;
import java.nio.BufferUnderflowException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The output of {@code tallynet learn build}. It is immutable. */
public final class KeyboardTask {
    static final int UNKNOWN_CLASS = 0;
    static final int START_CLASS = 1;
    static final int MARKER_COUNT = 2;
    static final int ABSTAIN = -1;
    private static final String TOKENIZER_NAME = "unicode words";

    final List<String> words = new ArrayList<>();
    final Map<?, ?> forms;
    final int classCount;
    final int minimumLabelVotes;
    final int accuracyProbeCount;
    final int[] contextProbes;
    final int[] spellingProbes;
    final Schedule schedule;
    final Spelling spelling;
    final NgramTable[] publicTables = new NgramTable[Schedule.MAXIMUM_ORDER + 1];
    final double[] wordFrequencies;
    final byte[] encodedFile;
    private final String digest;

    /** @throws IllegalArgumentException if {@code file} is damaged, or of another format */
    public static KeyboardTask decodeFile(byte[] file) {
        try {
            return new KeyboardTask(file.clone());
        } catch (BufferUnderflowException | ClassCastException error) {
            throw new IllegalArgumentException("file is not a keyboard task", error);
        }
    }

    private KeyboardTask(byte[] encodedFile) {
        this.encodedFile = encodedFile;
        Map<?, ?> file = MessagePackReader.decodeMap(encodedFile);
        if (!Long.valueOf(3).equals(file.get("format_version"))) {
            throw new IllegalArgumentException(
                    "the task has format " + file.get("format_version") + "; expected 3");
        }
        Map<?, ?> content = decodeSection(file, "content", "digest");
        forms = decodeSection(file, "forms", "forms_digest");
        digest = (String) file.get("digest");
        if (!TOKENIZER_NAME.equals(content.get("tokenizer_name"))) {
            throw new IllegalArgumentException("the task has the tokenizer "
                    + content.get("tokenizer_name") + "; expected " + TOKENIZER_NAME);
        }
        for (Object word : (List<?>) content.get("words")) words.add((String) word);
        classCount = words.size();
        minimumLabelVotes = getCount(content, "minimum_label_votes");
        accuracyProbeCount = getCount(content, "accuracy_probe_count");
        contextProbes = new int[getCount(content, "context_probe_count")];
        spellingProbes = new int[getCount(content, "spelling_probe_count")];
        assignProbes();

        int[] tokens = decodeArray(content.get("public_tokens"));
        List<?> pool = (List<?>) content.get("pool");
        schedule = new Schedule(tokens, decodeArray(pool.get(0)), decodeArray(pool.get(1)),
                decodeArray(pool.get(2)), classCount, contextProbes.length);
        spelling = new Spelling(
                classCount, spellingProbes.length, (String) content.get("spelling_alphabet"));
        for (int order = 1; order <= Schedule.MAXIMUM_ORDER; order++) {
            publicTables[order] = NgramTable.countTokens(order, tokens, Predictor.COUNT_DISCOUNT);
        }
        wordFrequencies = new double[classCount];
        Arrays.fill(wordFrequencies, 0.5);
        for (int token : tokens) wordFrequencies[token] += token == START_CLASS ? 0 : 1;
        double total = Arrays.stream(wordFrequencies).sum();
        for (int word = 0; word < classCount; word++) wordFrequencies[word] /= total;
    }

    /** Returns the value of {@code cluster init --task-digest}. */
    public String getDigest() {
        return digest;
    }

    /** Returns the number of probes, without those of a bridge, which follow them. */
    public int getProbeCount() {
        return contextProbes.length + spellingProbes.length + accuracyProbeCount;
    }

    public int getClassCount() {
        return classCount;
    }

    int maskPrivateWord(int token) {
        return token < classCount ? token : UNKNOWN_CLASS;
    }

    static MessageDigest createSha256() {
        try {
            return MessageDigest.getInstance("SHA-256");
        } catch (NoSuchAlgorithmException error) {
            throw new AssertionError("every Java platform has SHA-256", error);
        }
    }

    private void assignProbes() {
        int probeCount = contextProbes.length + spellingProbes.length;
        for (int index = 0; index < spellingProbes.length; index++) {
            spellingProbes[index] = (int) ((index + 1L) * probeCount / spellingProbes.length) - 1;
        }
        for (int probe = 0, index = 0; probe < probeCount; probe++) {
            if (Arrays.binarySearch(spellingProbes, probe) < 0) contextProbes[index++] = probe;
        }
    }

    private static Map<?, ?> decodeSection(Map<?, ?> file, String name, String digestName) {
        byte[] data = (byte[]) file.get(name);
        if (data == null
                || !String.format("%064x", new BigInteger(1, createSha256().digest(data)))
                        .equals(file.get(digestName))) {
            throw new IllegalArgumentException("the task's " + name + " does not match its digest");
        }
        return MessagePackReader.decodeMap(data);
    }

    /** An absent field is 0. */
    private static int getCount(Map<?, ?> content, String name) {
        return content.containsKey(name) ? Math.toIntExact((Long) content.get(name)) : 0;
    }

    private static int[] decodeArray(Object value) {
        int width = ((String) ((Map<?, ?>) value).get("dtype")).charAt(2) - '0';
        byte[] data = (byte[]) ((Map<?, ?>) value).get("data");
        int[] values = new int[data.length / width];
        for (int index = 0; index < data.length; index++) {
            values[index / width] |= (data[index] & 0xff) << 8 * (index % width);
        }
        return values;
    }
}
